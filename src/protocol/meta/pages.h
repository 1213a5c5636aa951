// The ranges in which to read many records, a page at a time.
#pragma once

#include <optional>
#include <string>

#include "protocol/meta/store.pb.h"

namespace millpond::meta {

// etcd goes through its index to the end of a range, whatever the limit, and takes no commit
// meanwhile. So a folder in which a page has ended is finished by itself. And where keys have ids,
// a range ends at the id that the last page suggests, so the whole reading costs etcd only a few
// times the keys.
class Pages {
 public:
  static constexpr uint32_t kKeys = 4000;

  // Of all the records from that key on.
  explicit Pages(std::string first = std::string(1, '\0'));
  // Of that range, which has a limit.
  explicit Pages(pb::KeyRange all) : end_(all.end()), range_(std::move(all)) {}

  bool is_over() const { return range_.begin() >= end_; }
  pb::ReadRequest request() const;
  // Takes the answer to request().
  void turn(const pb::RangeResult& page);

 private:
  // The ids that the next range has.
  struct Window {
    std::string stem;  // what comes before them
    uint64_t first = 0;
    double ids = 0;
  };

  std::optional<Window> window_after(const pb::RangeResult& page) const;
  std::string next_end();

  std::string end_;
  pb::KeyRange range_;
  std::string folder_end_;  // of the last key of a page that was full
  std::optional<Window> window_;
};

}  // namespace millpond::meta
