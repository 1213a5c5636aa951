#include "protocol/meta/pages.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>
#include <random>
#include <set>

namespace millpond::meta {
namespace {

struct Reading {
  std::vector<std::string> keys;
  size_t passed = 0;  // by etcd, in its index
  size_t requests = 0;
};

Reading read_in_pages(const std::set<std::string>& keys, Pages pages = Pages()) {
  Reading reading;
  for (; !pages.is_over(); ++reading.requests) {
    const pb::KeyRange range = pages.request().ranges(0);
    EXPECT_LT(range.begin(), range.end());
    pb::RangeResult page;
    for (auto at = keys.lower_bound(range.begin()); at != keys.end() && *at < range.end(); ++at) {
      ++reading.passed;
      page.set_more(std::cmp_equal(page.entries_size(), range.limit()));
      if (!page.more()) page.add_entries()->set_key(reading.keys.emplace_back(*at));
    }
    pages.turn(page);
  }
  return reading;
}

void add_keys(std::set<std::string>& keys, std::string_view prefix, uint32_t count) {
  for (uint32_t i = 0; i < count; ++i) keys.insert(fmt::format("{}{:05}", prefix, i));
}

TEST(Pages, HaveEachKeyOnceWhereverTheyEnd) {
  for (const uint32_t count : {0U, Pages::kKeys - 1, Pages::kKeys, Pages::kKeys + 1}) {
    std::set<std::string> keys{"a/\xff\xff", "a0", "a0/b", "z"};
    for (const char* prefix : {"/", "a", "a/", "a/b/", "a1"}) add_keys(keys, prefix, count);
    EXPECT_EQ(read_in_pages(keys).keys, std::vector(keys.begin(), keys.end())) << count;
  }
}

TEST(Pages, SpareEtcdTheLaterFolders) {
  std::set<std::string> keys;
  for (const char* prefix : {"disk/", "layer/", "name/", "owned/"}) add_keys(keys, prefix, 36'000);
  EXPECT_LE(read_in_pages(keys).passed, 7 * keys.size());  // 18 times, if all run to the end
}

TEST(Pages, CostEtcdAFewTimesTheKeysOfASiteOfAnySize) {
  for (const int disks : {1200, 12'000}) {
    std::mt19937_64 random(disks);
    std::set<std::string> keys;
    add_keys(keys, "name/desk-", disks);
    for (int i = 0; i < disks; ++i) {
      const uint64_t disk = random();
      keys.insert(fmt::format("disk/{:016x}", disk));
      keys.insert(fmt::format("owned/host{}/{:016x}", i / 10, disk));
      add_keys(keys, fmt::format("snapshot/{:016x}/night-", disk), 30);
      for (int j = 0; j <= 30; ++j) keys.insert(fmt::format("layer/{:016x}", random()));
    }
    const Reading reading = read_in_pages(keys);
    EXPECT_EQ(reading.keys.size(), keys.size());
    EXPECT_LE(reading.passed, 7 * keys.size()) << disks;
    EXPECT_LE(reading.requests, 10 + 3 * keys.size() / Pages::kKeys / 2) << disks;
  }
}

// Ids in clumps, at both ends of their range, and among keys that only look like them.
TEST(Pages, HaveEachKeyOfTheirRangeOnceHoweverTheIdsLie) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    std::set<std::string> keys;
    for (int clump = 0; clump < 12; ++clump) {
      const char* stem = std::array{"a/", "a/b/", "a/0/", "a0", "b/"}.at(random() % 5);
      const uint64_t first = std::array<uint64_t, 3>{0, random(), UINT64_MAX - 9}.at(random() % 3);
      const uint64_t shift = random() % 64;
      for (uint64_t count = random() % 60; count > 0; --count) {
        std::string key = fmt::format("{}{:016x}", stem, first + (random() >> shift));
        if (random() % 2 == 0) key += fmt::format("/{}", count);
        if (random() % 9 == 0) key[random() % key.size()] = static_cast<char>(random() % 255);
        keys.insert(key);
      }
    }
    pb::KeyRange all;
    all.set_begin(seed % 2 == 0 ? "a/" : "");
    all.set_end(all.begin() + '\xff');
    all.set_limit(1 + random() % 20);
    const Reading reading = read_in_pages(keys, Pages(all));
    EXPECT_EQ(reading.keys, std::vector(keys.lower_bound(all.begin()), keys.lower_bound(all.end())))
        << seed;
    EXPECT_LE(reading.requests, 20 * (keys.size() / all.limit() + 1)) << seed;
  }
}

}  // namespace
}  // namespace millpond::meta
