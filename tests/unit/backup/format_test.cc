#include "tools/backup/format.h"

#include <gtest/gtest.h>

#include <sstream>

namespace millpond::backup {
namespace {

class BackupFormat : public testing::Test {
 protected:
  std::string write() const {
    std::ostringstream out;
    Writer writer(out, label);
    for (const Change& change : changes) writer.add(change);
    writer.finish();
    return out.str();
  }

  std::vector<Change> read(const std::string& file) const {
    std::istringstream in(file);
    Reader reader(in);
    EXPECT_EQ(reader.label(), label);
    std::vector<Change> found;
    while (std::optional<Change> change = reader.next()) found.push_back(*change);
    return found;
  }

  Label label{.size = kTiB,
              .identity = 2,
              .base_identity = 1,
              .snapshot = "b",
              .base = "d@a",
              .created = 1234};
  std::vector<Change> changes{
      {512, 512, Bytes::copy(std::string(512, 'x'))}, {kMiB, 512, {}}, {kGiB, kTiB - kGiB, {}}};
};

TEST_F(BackupFormat, ReadsWhatWasWritten) { EXPECT_EQ(read(write()), changes); }

// Earlier releases write zeros there, and read the base's name only up to its first zero.
TEST_F(BackupFormat, KeepsTheDateBehindTheLongestBase) {
  label.base = std::string(100, 'd') + "@" + std::string(100, 's');
  EXPECT_EQ(read(write()), changes);
  EXPECT_EQ(write().substr(144, 208), label.base + std::string("\0\0\0\xd2\x04\0\0", 7));
}

TEST_F(BackupFormat, RefusesEveryTruncationAndEveryFlippedByte) {
  const std::string file = write();
  for (size_t at = 0; at < file.size(); ++at) {
    EXPECT_THROW(read(file.substr(0, at)), Error) << at;
    std::string flipped = file;
    flipped[at] ^= 1;
    EXPECT_THROW(read(flipped), Error) << at;
  }
}

TEST_F(BackupFormat, RefusesAMissingRecordAndMoreAfterTheEnd) {
  constexpr size_t kRecordBytes = 24;
  std::string file = write();
  EXPECT_THROW(read(file + file), Error);
  EXPECT_THROW(read(file.erase(file.size() - 2 * kRecordBytes, kRecordBytes)), Error);
}

TEST_F(BackupFormat, RefusesRangesThatAreWrongUnderRightChecksums) {
  changes.resize(2);
  for (const Change& wrong : std::vector<Change>{{0, 512, {}},
                                                 {kMiB, 0, {}},
                                                 {kMiB, 100, {}},
                                                 {kTiB, 512, {}},
                                                 {kMiB, ~uint64_t{511}, {}}}) {
    changes.back() = wrong;
    EXPECT_THROW(read(write()), Error);
  }
}

}  // namespace
}  // namespace millpond::backup
