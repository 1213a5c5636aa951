#include "node/history/frames.h"

#include "runtime/base/checksum.h"

namespace millpond::history {
namespace {

using poolstore::Run;

constexpr uint32_t kVersion = 1;
constexpr uint64_t kExtentsAtOnce = 16;
// Long enough for the pool to give its file system some, and shorter than a manager waits.
constexpr Duration kWaitForRoom = 1400ms;

struct Header {
  uint32_t checksum = 0;  // of the rest of the block
  uint32_t version = kVersion;
  uint64_t number = 0;
  uint64_t frame = 0;  // the number of its first block
  uint32_t frame_bytes = 0;
  uint32_t frame_checksum = 0;
};
static_assert(sizeof(Header) == 32);
constexpr size_t kPayloadBytes = kBlockBytes - sizeof(Header);

uint32_t checksum_of(ByteSpan block) { return checksum(block.subspan(sizeof(Header::checksum))); }

std::optional<Header> header_of(ByteSpan block) {
  const auto header = load<Header>(block);
  const bool is_sound = header.version == kVersion && header.checksum == checksum_of(block) &&
                        header.frame <= header.number && header.number < UINT64_MAX / 2;
  return is_sound ? std::optional(header) : std::nullopt;
}

Bytes blocks_for(uint64_t first, ByteSpan frame) {
  const uint64_t count = std::max<uint64_t>(ceil_div(frame.size(), kPayloadBytes), 1);
  Bytes blocks = Bytes::allocate_aligned(count * kBlockBytes);
  std::memset(blocks.mutable_data(), 0, blocks.size());
  Header header{.number = first,
                .frame = first,
                .frame_bytes = static_cast<uint32_t>(frame.size()),
                .frame_checksum = checksum(frame)};
  for (uint64_t i = 0; i < count; ++i, ++header.number) {
    uint8_t* block = blocks.mutable_data() + i * kBlockBytes;
    const ByteSpan part = frame.first(std::min(frame.size(), kPayloadBytes));
    frame = frame.subspan(part.size());
    std::ranges::copy(part, std::ranges::copy(bytes_of(header), block).out);
    const uint32_t sum = checksum_of({block, kBlockBytes});
    std::ranges::copy(bytes_of(sum), block);
  }
  return blocks;
}

// Puts frames together from their blocks.
class Assembler {
 public:
  // Gives the frame that this block ends, if that is whole.
  std::optional<Bytes> add(const Header& header, const Bytes& block) {
    if (header.number == header.frame) parts_.clear();
    const size_t before = parts_.size() * kPayloadBytes;
    if (header.number != header.frame + parts_.size() || before > header.frame_bytes) return {};
    const size_t size = std::min(header.frame_bytes - before, kPayloadBytes);
    parts_.push_back(block.slice(sizeof header, size));
    if (before + size < header.frame_bytes) return {};
    Bytes frame = flatten(std::exchange(parts_, {}));
    if (checksum(frame) != header.frame_checksum) return {};
    return frame;
  }

 private:
  Rope parts_;
};

}  // namespace

Task<Result<Bytes>> Frames::read_run(Run run) {
  return poolstore::patiently(env_, [this, run] {
    return pool_.drive().read(run.first * kBlockBytes, run.count * kBlockBytes);
  });
}

Task<> Frames::write_run(Run run, Bytes blocks) {
  if (!pool_.failure().empty() ||
      !co_await pool_.drive().try_rewrite(run.first, std::move(blocks), kWaitForRoom)) {
    throw Error(Code::kUnavailable, "its pool cannot be written");
  }
}

Task<Frames::Found> Frames::load(std::function<void(Span, const Bytes&)> visit) {
  Found found{.is_unreadable = !pool_.knows_all_segments()};
  const poolstore::Runs runs = pool_.extents();
  std::vector<Task<Result<Bytes>>> reads;
  for (const Run& run : runs) reads.push_back(read_run({run.first, 1}));
  for (const Result<Bytes>& block : co_await gather(env_, std::move(reads), kExtentsAtOnce)) {
    const std::optional<Header> header = block ? header_of(*block) : std::nullopt;
    found.is_unreadable |= !block;
    used_.push_back({header ? header->number : 0, runs[used_.size()]});
  }
  std::ranges::stable_sort(used_, {}, &Extent::number);
  Assembler assembler;
  for (const Extent& extent : used_) {
    const Result<Bytes> blocks = co_await read_run(extent.run);
    found.is_unreadable |= !blocks;
    for (uint64_t i = 0; blocks && i < extent.run.count; ++i) {
      const Bytes block = blocks->slice(i * kBlockBytes, kBlockBytes);
      const std::optional<Header> header = header_of(block);
      if (!header) continue;
      found.last_begun = std::max(found.last_begun, header->frame);
      found.end = std::max(found.end, header->number + extent.run.count);
      if (header->number != extent.number + i) continue;
      if (const std::optional<Bytes> frame = assembler.add(*header, block)) {
        visit({header->frame, header->number + 1 - header->frame}, *frame);
      }
    }
  }
  co_return found;
}

Task<> Frames::resume(Span live) {
  first_ = live.first;
  end_ = live.end();
  std::vector<Run> torn;
  for (const Extent& extent : std::exchange(used_, {})) {
    if (extent.number != 0 && live.count != 0 && extent.number < end_ &&
        extent.number + extent.run.count > first_) {
      used_.push_back(extent);
    } else {
      free_.push_back(extent.run);
      if (extent.number >= end_) torn.push_back(extent.run);
    }
  }
  // Otherwise two extents could come to have one number.
  for (const Run& run : torn) co_await write_run(run, Bytes::zeros(kBlockBytes));
  // A tool that has copied or moved the pool's file has left holes in place of the zeros.
  std::vector<Run> unwritten = free_;
  if (!used_.empty()) unwritten.push_back(used_.back().run);
  for (const Run& run : unwritten) {
    co_await attempt(pool_.drive().allocate(run.first * kBlockBytes, run.count * kBlockBytes));
  }
}

poolstore::Runs Frames::runs_of(Span span) const {
  const auto end_of = [](const Extent& extent) { return extent.number + extent.run.count; };
  poolstore::Runs runs;
  for (auto at = std::ranges::upper_bound(used_, span.first, {}, end_of); span.count > 0; ++at) {
    if (at == used_.end() || span.first - at->number >= at->run.count) {
      throw Error(Code::kDamaged, "block {} is missing", span.first);
    }
    const uint64_t count = std::min(span.count, end_of(*at) - span.first);
    runs.push_back({at->run.first + span.first - at->number, count});
    span = {span.first + count, span.count - count};
  }
  return runs;
}

Task<Frames::Span> Frames::append(std::string frame) {
  if (!pool_.failure().empty()) throw Error(Code::kUnavailable, "{}", pool_.failure());
  Bytes blocks = blocks_for(end_, bytes_in(frame));
  const Span span{end_, blocks.size() / kBlockBytes};
  uint64_t next = used_.empty() ? end_ : used_.back().number + used_.back().run.count;
  for (; next < span.end(); next += used_.back().run.count) {
    while (free_.empty()) {
      const Result<bool> grown =
          co_await attempt(grow_towards(pool_.extent_blocks() + span.end() - next));
      if (!grown) throw Error(Code::kNoSpace, "{}", grown.error().what());
    }
    used_.push_back({next, free_.back()});
    free_.pop_back();
  }
  for (const Run& run : runs_of(span)) {
    co_await write_run(run, blocks.slice(0, run.count * kBlockBytes));
    blocks = blocks.slice(run.count * kBlockBytes);
  }
  end_ = span.end();
  co_return span;
}

Task<std::vector<Bytes>> Frames::read(Span span) {
  Rope parts;
  if (span.first >= first_) {
    for (const Run& run : runs_of(span)) parts.push_back(unwrap(co_await read_run(run)));
  }
  if (span.first < first_) throw Error(Code::kStale, "the copy has a new checkpoint");
  const Bytes blocks = flatten(parts);
  std::vector<Bytes> frames;
  Assembler assembler;
  uint64_t next = span.first;
  for (uint64_t i = 0; i < span.count; ++i) {
    const Bytes block = blocks.slice(i * kBlockBytes, kBlockBytes);
    const std::optional<Header> header = header_of(block);
    if (!header || header->number != span.first + i || header->frame != next) break;
    if (std::optional<Bytes> frame = assembler.add(*header, block)) {
      frames.push_back(std::move(*frame));
      next = header->number + 1;
    }
  }
  if (next != span.end()) throw Error(Code::kDamaged, "the frame at block {} is damaged", next);
  co_return frames;
}

void Frames::trim(uint64_t first) {
  first_ = first;
  for (; used_.front().number + used_.front().run.count <= first; used_.pop_front()) {
    free_.push_back(used_.front().run);
  }
}

uint64_t Frames::extent_blocks() const {
  return std::clamp<uint64_t>(pool_.drive().size() / kBlockBytes / 4096, 4, 64);
}

Task<bool> Frames::grow_towards(uint64_t blocks) {
  if (pool_.extent_blocks() >= blocks) co_return true;
  const uint64_t lacking = ceil_div(blocks - pool_.extent_blocks(), extent_blocks());
  for (const Run& run :
       co_await pool_.take_extents(std::min(lacking, kExtentsAtOnce), extent_blocks())) {
    free_.push_back(run);
  }
  co_return lacking <= kExtentsAtOnce;
}

void Frames::shrink_to(uint64_t blocks) {
  for (; !free_.empty() && pool_.extent_blocks() > blocks; free_.pop_back()) {
    pool_.give_back_extent(free_.back());
  }
}

}  // namespace millpond::history
