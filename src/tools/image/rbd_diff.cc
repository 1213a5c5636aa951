#include "tools/image/rbd_diff.h"

#include "runtime/base/error.h"
#include "runtime/base/units.h"
#include "tools/image/file.h"

namespace millpond::image {
namespace {

constexpr std::string_view kDiffBanner = "rbd diff v1\n";
constexpr uint64_t kMostSnapshotNameBytes = 4096;
constexpr uint64_t kMostImageBytes = uint64_t{1} << 62;

class DiffCursor {
 public:
  explicit DiffCursor(const File& file) : file_(file) {}

  uint64_t position() const { return position_; }

  void skip(uint64_t length) {
    file_.require(position_, length);
    position_ += length;
  }

  template <class T>
  uint64_t number() {
    return little<T>(text(sizeof(T)), 0);
  }

  std::string name() {
    const uint64_t length = number<uint32_t>();
    if (length == 0 || length > kMostSnapshotNameBytes) {
      throw file_.damaged("a snapshot's name is empty or too long");
    }
    return text(length);
  }

 private:
  std::string text(uint64_t length) {
    skip(length);
    return file_.read(position_ - length, length);
  }

  const File& file_;
  uint64_t position_ = kDiffBanner.size();
};

}  // namespace

bool RbdDiff::starts(const File& file) { return file.peek(0, kDiffBanner.size()) == kDiffBanner; }

RbdDiff::RbdDiff(std::shared_ptr<File> stream) : file(std::move(stream)) {
  DiffCursor cursor(*file);
  uint64_t tag = cursor.number<uint8_t>();
  for (; tag == 'f' || tag == 't' || tag == 's'; tag = cursor.number<uint8_t>()) {
    if (tag == 's') {
      size = cursor.number<uint64_t>();
    } else {
      (tag == 'f' ? from : to) = cursor.name();
    }
  }
  if (size == 0 || size > kMostImageBytes) throw file->damaged("it gives no possible size");

  uint64_t reached = 0;
  const auto pass_to = [&](uint64_t offset) {
    if (from.empty() && offset > reached) extents.push_back({reached, offset - reached, {}});
  };
  for (; tag == 'w' || tag == 'z'; tag = cursor.number<uint8_t>()) {
    Extent extent{.offset = cursor.number<uint64_t>(), .length = cursor.number<uint64_t>()};
    if (extent.offset < reached || extent.offset > size || extent.length > size - extent.offset) {
      throw file->damaged("a change is out of order, or beyond the image's end");
    }
    if (tag == 'w') {
      extent.position = cursor.position();
      cursor.skip(extent.length);
    }
    pass_to(extent.offset);
    reached = extent.offset + extent.length;
    if (extent.length > 0) extents.push_back(extent);
  }
  if (tag != 'e') throw file->damaged("it has a record of an unknown kind");
  if (cursor.position() != file->size()) throw file->damaged("more follows its end");
  size = round_up(size, kSectorBytes);
  pass_to(size);
}

std::string RbdDiff::data(uint64_t position, uint64_t length) const {
  return file->read(position, length);
}

}  // namespace millpond::image
