#include "protocol/meta/pages.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

namespace millpond::meta {
namespace {

struct Reading {
  std::vector<std::string> keys;
  size_t passed = 0;  // by etcd, in its index
};

Reading read_in_pages(const std::set<std::string>& keys) {
  Reading reading;
  for (Pages pages; !pages.is_over();) {
    const pb::KeyRange range = pages.request().ranges(0);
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

}  // namespace
}  // namespace millpond::meta
