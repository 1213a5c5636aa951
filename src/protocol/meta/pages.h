// The ranges in which to read all records, a page at a time.
#pragma once

#include "protocol/meta/store.pb.h"

namespace millpond::meta {

// etcd goes through its index to the end of a range, whatever the limit, and takes no commit
// meanwhile. So a folder in which a page has ended is finished by itself.
class Pages {
 public:
  static constexpr uint32_t kKeys = 4000;

  explicit Pages(std::string first = std::string(1, '\0')) {
    range_.set_begin(std::move(first));
    range_.set_end(kEnd);
    range_.set_limit(kKeys);
  }

  bool is_over() const { return range_.begin() == kEnd; }
  pb::ReadRequest request() const {
    pb::ReadRequest request;
    *request.add_ranges() = range_;
    return request;
  }

  // Takes the answer to request().
  void turn(const pb::RangeResult& page) {
    if (!page.more() || page.entries().empty()) {
      range_.set_begin(range_.end());
      return range_.set_end(kEnd);
    }
    const std::string& last = page.entries().rbegin()->key();
    range_.set_begin(last + '\0');
    const size_t slash = last.find('/');
    if (slash != std::string::npos) range_.set_end(last.substr(0, slash) + char{'/' + 1});
  }

 private:
  static constexpr const char* kEnd = "\xff";

  pb::KeyRange range_;
};

}  // namespace millpond::meta
