#include "node/role/division.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "node/drive/twins.h"
#include "runtime/base/checksum.h"
#include "runtime/base/wording.h"
#include "runtime/io/blank.h"
#include "runtime/io/part.h"

namespace millpond::node {
namespace {

constexpr uint64_t kLeastPartBytes = 4 * kMiB;
constexpr uint64_t kLogAt = kMiB;
// The spare is written first. No other format keeps its only mark there.
constexpr std::array<uint64_t, 2> kLabelHomes{128 * kKiB + kBlockBytes, 0};

struct Label {
  std::array<char, 16> magic{"millpond drive"};
  uint32_t version = 1;
  uint32_t own_checksum = 0;  // with this field zero
  uint64_t log_bytes = 0;
  uint64_t pool_bytes = 0;

  uint32_t expected_checksum() const {
    Label copy = *this;
    copy.own_checksum = 0;
    return checksum(bytes_of(copy));
  }
  bool is_intact() const { return magic == Label().magic && own_checksum == expected_checksum(); }
  std::array<Part, 2> parts() const {
    return {{{kLogAt, log_bytes}, {kLogAt + log_bytes, pool_bytes}}};
  }
};
static_assert(sizeof(Label) == 40);

Bytes zeroed(size_t size) {
  Bytes bytes = Bytes::allocate_aligned(size);
  std::fill_n(bytes.mutable_data(), size, 0);
  return bytes;
}

Label design(const std::string& path, uint64_t size, uint64_t log_bytes) {
  Label label{.log_bytes = round_up(log_bytes != 0 ? log_bytes : usual_log_bytes(size), kMiB)};
  label.log_bytes = std::max(label.log_bytes, kLeastPartBytes);
  if (label.log_bytes > size || size - label.log_bytes < kLogAt + kLeastPartBytes) {
    throw Error(Code::kInvalid, "{} has {}, which is too little for a log of {} and a pool", path,
                human_size(size), human_size(label.log_bytes));
  }
  label.pool_bytes = size - kLogAt - label.log_bytes;
  label.own_checksum = label.expected_checksum();
  return label;
}

// A device that was erased only at its ends still has an earlier log and pool in between.
Task<> erase_ends_of_parts(File& device, Label label) {
  for (const Part& part : label.parts()) {
    for (const uint64_t at : {part.offset, part.offset + part.size - kBlankBytes}) {
      co_await device.write(at, zeroed(kBlankBytes), File::Durability::kOnReturn);
    }
  }
}

}  // namespace

uint64_t usual_log_bytes(uint64_t drive_bytes) {
  const uint64_t least = std::min(kGiB, drive_bytes / 8);
  return round_down(std::clamp(drive_bytes / 16, least, 64 * kGiB), kMiB);
}

Task<Division> divide(File& device, std::string path, uint64_t log_bytes) {
  if (device.size() < kLogAt) throw Error(Code::kInvalid, "{} is too small for a drive", path);
  const Bytes head = co_await device.read(0, kBlankBytes);
  auto label = load<Label>(head, kLabelHomes[0]);
  if (!label.is_intact()) label = load<Label>(head, kLabelHomes[1]);
  if (!label.is_intact()) {
    const Bytes tail = co_await device.read(device.size() - kBlankBytes, kBlankBytes);
    if (!is_blank(head, tail, kLabelHomes[0])) {
      throw Error(Code::kInvalid,
                  "{} holds something other than a Millpond drive: name another, or erase it",
                  path);
    }
    label = design(path, device.size(), log_bytes);
    co_await erase_ends_of_parts(device, label);
    spdlog::info("dividing {} into a log of {} and a pool of {}", path, human_size(label.log_bytes),
                 human_size(label.pool_bytes));
  }
  if (label.version != Label().version) {
    throw Error(Code::kInvalid, "{} is a drive of format {}: run a newer millpond", path,
                label.version);
  }
  const auto [log, pool] = label.parts();
  const Division division{path_of_part(path, log), path_of_part(path, pool), log.size,
                          drive::block_of(bytes_of(label))};
  co_await audit_label(device, division.label);
  co_return division;
}

Task<uint64_t> audit_label(File& device, Bytes label) {
  return drive::mend_twins(device, kLabelHomes, std::move(label));
}

}  // namespace millpond::node
