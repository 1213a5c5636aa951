#include "host/disk/fresh_view.h"

#include <gtest/gtest.h>

#include "sim/world/world.h"

namespace millpond::disk {
namespace {

class FreshView : public testing::Test {
 public:
  const std::shared_ptr<const LayerView>& view() const { return view_; }
  Task<> reload(std::shared_ptr<const LayerView> /*stale*/) {
    view_ = std::make_shared<const LayerView>();
    co_return;
  }

 protected:
  // Misses the segment that `missed` gives for a read of that length, if any.
  Result<Rope> read(uint64_t length, std::function<std::optional<int>(uint64_t)> missed) {
    const auto use = [&](const LayerView& /*view*/, uint64_t /*offset*/, uint64_t bytes) {
      return zeros_unless(missed(bytes), bytes);
    };
    return world_.run(process_,
                      attempt(read_with_fresh_views(process_.env(), *this, 0, length, use)));
  }

 private:
  static Task<Rope> zeros_unless(std::optional<int> missed, uint64_t bytes) {
    if (missed) throw Error(Code::kStale, "segment {} is no longer in the pool", *missed);
    co_return Rope{Bytes::zeros(bytes)};
  }

  sim::World world_;
  sim::Process& process_ = world_.process("host");
  std::shared_ptr<const LayerView> view_ = std::make_shared<const LayerView>();
};

TEST_F(FreshView, AReadThatMissesAnotherSegmentEachTimeGoesOn) {
  int tries = 0;
  EXPECT_TRUE(read(kBlockBytes, [&](uint64_t /*bytes*/) {
    return ++tries < 100 ? std::optional(tries) : std::nullopt;
  }));
}

TEST_F(FreshView, AReadThatKeepsMissingTheSameSegmentsHasMetDamage) {
  int tries = 0;
  const Result<Rope> data = read(kMiB, [&](uint64_t /*bytes*/) { return ++tries % 3; });
  ASSERT_FALSE(data);
  EXPECT_EQ(data.error().code(), Code::kDamaged);
}

TEST_F(FreshView, AReadThatIsTooLongEverToOutrunTheCleanerEndsInPieces) {
  int tries = 0;
  const Result<Rope> data = read(32 * kMiB - kSectorBytes, [&](uint64_t bytes) {
    return bytes > kMiB && ++tries < 1000 ? std::optional(tries) : std::nullopt;
  });
  EXPECT_EQ(total_size(data.value()), 32 * kMiB - kSectorBytes);
  EXPECT_EQ(tries, 1);
}

}  // namespace
}  // namespace millpond::disk
