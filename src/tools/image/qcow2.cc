// qcow2: a header with extensions, and two levels of tables.
#include <zlib.h>
#include <zstd.h>

#include "runtime/base/units.h"
#include "tools/image/formats.h"

namespace millpond::image {
namespace {

// Incompatible features.
constexpr uint64_t kDirty = 1;
constexpr uint64_t kCorrupt = 2;
constexpr uint64_t kHasDataFile = 4;
constexpr uint64_t kUsesZstd = 8;
constexpr uint64_t kHasSubclusters = 16;
// Extensions.
constexpr uint64_t kParentFormat = 0xe2792aca;
constexpr uint64_t kDataFileName = 0x44415441;
// Entries.
constexpr uint64_t kOffsetBits = 0x00ff'ffff'ffff'fe00;
constexpr uint64_t kReadsAsZeros = 1;
constexpr uint64_t kCompressedCluster = uint64_t{1} << 62;

class Qcow2 {
 public:
  explicit Qcow2(const File& file) : file_(file), header_(file.read(0, 104)) {
    bits_ = big<uint32_t>(header_, 20);
    if (bits_ < 9 || bits_ > 21) throw file.damaged("its clusters have an impossible size");
    cluster_ = uint64_t{1} << bits_;
    header_ = file.peek(0, cluster_);
    features_ = is_version_2() ? 0 : big<uint64_t>(header_, 72);
  }

  Layer examine(Relatives& relatives) const {
    if (has(kCorrupt)) throw file_.damaged("QEMU has marked it so. See `qemu-img check`");
    if (big<uint32_t>(header_, 32) != 0) {
      throw Error(Code::kInvalid, "{} is encrypted: decrypt it with `qemu-img convert` first",
                  file_.name());
    }
    Layer layer{.node = {{"driver", "qcow2"}, {"file", bytes_of(file_)}, {"backing", nullptr}},
                .parent_format = extension(kParentFormat)};
    if (const uint64_t name = big<uint64_t>(header_, 8); name != 0) {
      layer.parent = file_.read(name, big<uint32_t>(header_, 16));
    }
    FilePtr data;
    if (has(kHasDataFile)) {
      data = relatives.open(file_, extension(kDataFileName));
      layer.node["data-file"] = bytes_of(*data);
    }
    require_clusters(data ? *data : file_);
    return layer;
  }

  // Where the last cluster with a reference count ends. Zero if that is not known.
  uint64_t counted_end() const {
    if (has(kDirty)) return 0;
    const uint64_t order = is_version_2() ? 4 : std::min<uint64_t>(big<uint32_t>(header_, 96), 6);
    const uint64_t covered = (8 * cluster_ >> order) * cluster_;  // by a block of counts
    const uint64_t blocks =
        std::min(file_.size() / covered + 1, big<uint32_t>(header_, 56) * cluster_ / 8);
    const std::string table = file_.read(big<uint64_t>(header_, 48), 8 * blocks);
    for (uint64_t i = blocks; i-- > 0;) {
      const uint64_t place = big<uint64_t>(table, 8 * i) & kOffsetBits;
      if (place == 0) continue;
      const size_t last = file_.peek(place, cluster_).find_last_not_of('\0');
      if (last != std::string::npos)
        return i * covered + (((8 * last + 7) >> order) + 1) * cluster_;
    }
    return 0;
  }

 private:
  bool is_version_2() const { return big<uint32_t>(header_, 4) == 2; }
  bool has(uint64_t feature) const { return (features_ & feature) != 0; }

  std::string extension(uint64_t wanted) const {
    uint64_t at = is_version_2() ? 72 : big<uint32_t>(header_, 100);
    while (const uint64_t type = big<uint32_t>(header_, at)) {
      const uint64_t length = big<uint32_t>(header_, at + 4);
      if (type == wanted) return file_.read(at + 8, length);
      at += 8 + round_up(length, 8);
    }
    return "";
  }

  void require_clusters(const File& data) const {
    const uint64_t size = big<uint64_t>(header_, 24);
    const uint64_t entry_bytes = has(kHasSubclusters) ? 16 : 8;
    const std::string top = file_.read(big<uint64_t>(header_, 40), 8 * big<uint32_t>(header_, 36));
    for (uint64_t i = 0; i < top.size() / 8; ++i) {
      const uint64_t place = big<uint64_t>(top, 8 * i) & kOffsetBits;
      if (place == 0) continue;
      const std::string table = file_.read(place, cluster_);
      uint64_t start = i * (cluster_ / entry_bytes) * cluster_;
      for (uint64_t at = 0; at < cluster_ && start < size; at += entry_bytes, start += cluster_) {
        const uint64_t entry = big<uint64_t>(table, at);
        if ((entry & kCompressedCluster) != 0) {
          require_compressed(entry);
        } else if (entry != 0) {
          const uint64_t stored = stored_bytes(entry, big<uint32_t>(table, at + 12));
          data.require(entry & kOffsetBits, std::min(stored, size - start));
        }
      }
    }
  }

  uint64_t stored_bytes(uint64_t entry, uint64_t subclusters) const {
    if (has(kHasSubclusters)) return std::bit_width(subclusters) * (cluster_ / 32);
    return (entry & kReadsAsZeros) != 0 ? 0 : cluster_;
  }

  // The entry counts sectors, and a whole file may end within the last of them.
  void require_compressed(uint64_t entry) const {
    const uint64_t offset_bits = 70 - bits_;
    const uint64_t offset = entry & ((uint64_t{1} << offset_bits) - 1);
    const uint64_t sectors = ((entry & (kCompressedCluster - 1)) >> offset_bits) + 1;
    const uint64_t length = sectors * kSectorBytes - offset % kSectorBytes;
    if (offset + length > file_.size() && !is_whole(file_.peek(offset, length))) {
      file_.require(offset, length);
    }
  }

  bool is_whole(std::string packed) const {
    if (has(kUsesZstd)) {
      return ZSTD_isError(ZSTD_findFrameCompressedSize(packed.data(), packed.size())) == 0;
    }
    std::string plain(cluster_, '\0');
    z_stream stream{.next_in = reinterpret_cast<Bytef*>(packed.data()),
                    .avail_in = static_cast<uInt>(packed.size()),
                    .next_out = reinterpret_cast<Bytef*>(plain.data()),
                    .avail_out = static_cast<uInt>(plain.size())};
    CHECK(inflateInit2(&stream, -MAX_WBITS) == Z_OK);
    inflate(&stream, Z_FINISH);
    inflateEnd(&stream);
    return stream.avail_out == 0;
  }

  const File& file_;
  std::string header_;
  uint64_t bits_;
  uint64_t cluster_;
  uint64_t features_;
};

}  // namespace

Layer examine_qcow2(const File& file, Relatives& relatives) {
  return Qcow2(file).examine(relatives);
}

bool is_mostly_outside_its_qcow2(const File& file) {
  const uint64_t end = Qcow2(file).counted_end();
  // A guest's trims leave a free tail too, but of holes.
  return end != 0 && end < file.size() / 2 &&
         first_nonzero_from(file, file.size() / 2) < file.size();
}

}  // namespace millpond::image
