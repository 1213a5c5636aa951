#include "node/log/index.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace millpond::logstore {
namespace {

using EntryBySeq = std::map<Seq, Entry>;

bool has_all_since_its_mark(const EntryBySeq& entries, Seq last) {
  if (!entries.contains(last)) return false;
  for (Seq seq = entries.at(last).mark + 1; seq <= last; ++seq) {
    if (!entries.contains(seq) || entries.at(seq).lost) return false;
  }
  return true;
}

TEST(Index, FindsAndShowsWhatAPlainListWould) {
  constexpr Seq kLastSeq = 30;
  constexpr log::EpochId kEpoch = 1;
  const Layout layout{.chunk_bytes = kMiB, .chunks = 8};
  Space space(layout);
  space.add_prepared();
  space.open(0, 1);
  Index index(space);
  std::map<DiskId, EntryBySeq> model;
  std::mt19937_64 random(1);
  int shown = 0;
  for (int step = 0; step < 5000; ++step) {
    const DiskId disk = 1 + random() % 3;
    EntryBySeq& entries = model[disk];
    if (random() % 50 == 0) {
      index.release_all(disk);
      entries.clear();
    } else {
      const Seq seq = 1 + random() % kLastSeq;
      entries[seq] = {.seq = seq,
                      .mark = seq - std::min(seq, random() % 5),
                      .zero = 1,
                      .lost = random() % 10 == 0 ? 1U : 0U,
                      .sector = static_cast<uint32_t>(layout.start_of(0) / kSectorBytes)};
      index.add({disk, kEpoch, entries[seq]});
    }
    ASSERT_EQ(index.find(disk) == nullptr, entries.empty());
    pb::Mark mark;
    mark.set_disk(disk);
    mark.set_epoch(kEpoch);
    for (Seq seq = 1; seq <= kLastSeq + 1; ++seq) {
      mark.set_acknowledged(seq);
      ASSERT_EQ(index.find(disk, kEpoch, seq) != nullptr, entries.contains(seq));
      ASSERT_EQ(index.shows(mark), has_all_since_its_mark(entries, seq)) << step << " " << seq;
      shown += index.shows(mark) ? 1 : 0;
    }
  }
  EXPECT_GT(shown, 5000);
}

}  // namespace
}  // namespace millpond::logstore
