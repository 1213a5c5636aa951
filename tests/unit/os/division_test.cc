#include "node/role/division.h"

#include "unit/os/fixture.h"

namespace millpond::os {
namespace {

constexpr auto kDurably = File::Durability::kOnReturn;

LOOP_TEST(Divisions, GiveTwoFilesThatKeepTheirSizesAndContents) {
  const ScratchDirectory directory;
  const std::string path = directory / "drive";
  const auto whole = co_await env.open(path, 64 * kMiB);
  const node::Division first = co_await node::divide(*whole, path, 0);
  const auto log = co_await env.open(first.log_path, 0);
  const auto pool = co_await env.open(first.pool_path, 0);
  EXPECT_EQ(log->size(), 8 * kMiB);
  EXPECT_EQ(pool->size(), 55 * kMiB);
  co_await log->write(0, noise(log->size(), 1), kDurably);
  co_await pool->write(0, noise(kMiB, 2), kDurably);
  co_await pool->discard(0, kBlockBytes);
  EXPECT_FALSE(co_await attempt(log->write(log->size(), noise(kBlockBytes, 3), kDurably)));

  // One of the label's copies is lost, and another size is asked for.
  co_await whole->write(0, noise(kBlockBytes, 4), kDurably);
  const node::Division again = co_await node::divide(*whole, path, 16 * kMiB);
  const auto same_log = co_await env.open_to_read(again.log_path);
  const auto same_pool = co_await env.open_to_read(again.pool_path);
  EXPECT_TRUE(co_await same_log->read(0, same_log->size()) == noise(8 * kMiB, 1));
  EXPECT_TRUE(co_await same_pool->read(kBlockBytes, kMiB - kBlockBytes) ==
              noise(kMiB, 2).slice(kBlockBytes));
}

LOOP_TEST(Divisions, RefuseWhatIsNotBlankAndForgetWhatLiesBetweenErasedEnds) {
  const ScratchDirectory directory;
  const std::string path = directory / "drive";
  const auto whole = co_await env.open(path, 16 * kMiB);
  const Bytes old = noise(whole->size(), 1);
  co_await whole->write(0, old, kDurably);
  EXPECT_EQ((co_await attempt(node::divide(*whole, path, 0))).error().code(), Code::kInvalid);
  EXPECT_TRUE(co_await whole->read(0, old.size()) == old);

  co_await whole->discard(0, kMiB);
  co_await whole->discard(15 * kMiB, kMiB);
  EXPECT_EQ((co_await attempt(node::divide(*whole, path, 15 * kMiB))).error().code(),
            Code::kInvalid);
  const node::Division division = co_await node::divide(*whole, path, 0);
  for (const std::string& part : {division.log_path, division.pool_path}) {
    const auto file = co_await env.open(part, 0);
    EXPECT_TRUE(co_await file->read(0, 256 * kKiB) == Bytes::zeros(256 * kKiB));
  }
}

}  // namespace
}  // namespace millpond::os
