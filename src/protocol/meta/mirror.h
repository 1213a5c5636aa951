// Long listings, kept in memory by one thread so that listing again costs what has changed.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/meta/client.h"

namespace millpond::meta {

// All that a range of keys held at one revision.
struct Page {
  pb::KeyRange range;
  std::vector<std::shared_ptr<const pb::Entry>> entries;
};

// Reads a page off the front of `rest`, which is empty when its two ends meet.
Task<Page> read_page(Reader& reader, pb::KeyRange& rest);

// A listing through a Mirror is exactly the store's at the reader's revision: it is no hint, and
// uses no watch. If the store can name the keys that have changed, only those are read.
//
// Otherwise, for each page the store sends the entries that changed and counts the keys. The page
// with those changes holds every key that is there, so if the counts agree it holds no other; if
// they do not, the page is read again.
class Mirror {
 public:
  explicit Mirror(Scheduler& scheduler) : scheduler_(scheduler) {}

  static bool keeps(const std::string& prefix);
  Task<> scan(Reader& reader, std::string prefix,
              const std::function<void(const pb::Entry&)>& visit);
  // As Reader::get_entries, for keys under `prefix`.
  Task<std::vector<std::optional<pb::Entry>>> get(Reader& reader, std::string prefix,
                                                  const Store::Keys& keys);
  // Needed if the store has gone back in time, since its revisions then mean something else.
  void clear();

 private:
  using Pages = std::vector<std::shared_ptr<const Page>>;
  struct Listing {
    Bookmark at;
    Pages pages;
  };

  Task<Pages> pages_of(Reader& reader, std::string prefix);
  Task<Pages> load(Reader& reader, std::string prefix);
  Task<Pages> refresh(Reader& reader, std::string prefix, Listing old);

  Scheduler& scheduler_;
  std::map<std::string, Listing> listings_;
  uint64_t clearings_ = 0;
};

}  // namespace millpond::meta
