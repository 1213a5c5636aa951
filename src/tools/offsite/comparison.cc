#include "tools/offsite/comparison.h"

#include <mutex>

#include "tools/offsite/snapshot_source.h"

namespace millpond::offsite {
namespace {

using Changes = std::vector<bucket::Change>;

uint64_t end_of(const bucket::Change& change) { return change.offset + change.length; }

// The blocks of `present`, which lies at `offset`, that are not those of `former`.
Changes differences(uint64_t offset, std::string_view present, std::string_view former) {
  Changes changes;
  for (uint64_t at = 0; at < present.size();) {
    const std::string_view block = present.substr(at, kBlockBytes - (offset + at) % kBlockBytes);
    if (block != former.substr(at, block.size())) {
      const bool is_zeros = block.find_first_not_of('\0') == std::string_view::npos;
      append(changes, {offset + at, block.size(), is_zeros});
    }
    at += block.size();
  }
  return changes;
}

// The bucket may give a range twice.
Changes sorted_without_overlaps(Changes changes) {
  std::ranges::sort(changes, {}, &bucket::Change::offset);
  Changes joined;
  uint64_t end = 0;
  for (const bucket::Change& change : changes) {
    const uint64_t begin = std::max(end, change.offset);
    end = std::max(end, end_of(change));
    append(joined, {begin, end - begin, change.is_zeros});
  }
  return joined;
}

// Adds the parts of `changes` that lie outside `holes`. Both are sorted.
void add_outside(Changes& to, const Changes& changes, const Changes& holes) {
  auto hole = holes.begin();
  for (const bucket::Change& change : changes) {
    for (uint64_t at = change.offset; at < end_of(change);) {
      while (hole != holes.end() && end_of(*hole) <= at) ++hole;
      const bool is_cut = hole != holes.end() && hole->offset < end_of(change);
      const uint64_t until = is_cut ? hole->offset : end_of(change);
      if (until > at) to.push_back({at, until - at, change.is_zeros});
      at = is_cut ? end_of(*hole) : until;
    }
  }
}

}  // namespace

uint64_t data_bytes_in(const Changes& changes) {
  uint64_t bytes = 0;
  for (const bucket::Change& change : changes) bytes += change.is_zeros ? 0 : change.length;
  return bytes;
}

// Where the point is as the base, the snapshot's changes since that are the answer.
Changes changes_since_point(bucket::Repository& repository, const pb::PointName& point,
                            const std::optional<pb::PointName>& base,
                            const bucket::Source& source) {
  std::mutex mutex;
  Changes compared;
  Changes found;
  const auto compare = [&](uint64_t offset, const Bytes& former) {
    Bytes present = Bytes::allocate(former.size());
    const bucket::Range range{offset, former.size()};
    source.read({&range, 1}, {present.mutable_data(), present.size()});
    const Changes more = differences(offset, present.text(), former.text());
    const std::lock_guard lock(mutex);
    append(compared, {offset, former.size()});
    std::ranges::copy(more, std::back_inserter(found));
  };
  const auto compare_zeros = [&](bucket::Range range) {
    for (uint64_t at = range.offset; at < range.end(); at += kMiB) {
      compare(at, Bytes::zeros(std::min(kMiB, range.end() - at)));
    }
  };
  repository.read(point, base,
                  {.write = compare, .zero = compare_zeros, .threads = source.threads});
  add_outside(found, source.changes, sorted_without_overlaps(std::move(compared)));
  return sorted_without_overlaps(std::move(found));
}

}  // namespace millpond::offsite
