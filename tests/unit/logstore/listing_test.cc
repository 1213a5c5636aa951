#include "protocol/log/listing.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/log/record.h"

namespace millpond::log {
namespace {

std::string headers_of_a_tail() {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::string headers;
  for (Seq seq = 1; seq <= 2500; ++seq) {
    RecordHeader header{.disk = 0x1234'5678'9abc,
                        .epoch = epoch_id(3, 1),
                        .seq = seq,
                        .mark = seq - 1,
                        .offset = random() % kMiB * kBlockBytes,
                        .length = kBlockBytes,
                        .data_checksum = static_cast<uint32_t>(random())};
    seal(header);
    headers.append(reinterpret_cast<const char*>(&header), sizeof header);
  }
  return headers;
}

TEST(Listing, IsPackedOnlyForWhoeverTakesThat) {
  const std::string headers = headers_of_a_tail();
  for (const bool packed : {false, true}) {
    pb::SurveyReply reply;
    set_headers(reply, headers, packed);
    EXPECT_EQ(headers_of(reply).text(), headers);
    EXPECT_EQ(reply.headers().empty(), packed);
    EXPECT_LT(reply.packed_headers().size(), headers.size() / 4);
  }
}

TEST(Listing, ThatIsCutShortIsRefused) {
  pb::SurveyReply reply;
  set_headers(reply, headers_of_a_tail(), true);
  for (const size_t size : {1000, 2}) {
    reply.mutable_packed_headers()->resize(size);
    EXPECT_THROW(headers_of(reply), Error);
  }
}

}  // namespace
}  // namespace millpond::log
