#include "host/disk/reading.h"

#include "host/disk/fresh_view.h"
#include "host/disk/log_data.h"
#include "host/disk/pointer.h"
#include "host/disk/record_data.h"

namespace millpond::disk {
namespace {

constexpr uint64_t kFetchedTogether = kMiB;
constexpr size_t kFetchesAtOnce = 4;
constexpr int kTriesForSecondKey = 10;

// One try at a read that the tail covers in whole or in part. It keeps no record's buffer, which
// may be far larger than the read: each piece is copied out as soon as it can be had.
class MixedRead {
 public:
  MixedRead(const Reading& reading, const LayerView& view, Pieces pieces, Piece range)
      : reading_(reading),
        view_(view),
        pieces_(std::move(pieces)),
        range_(range),
        result_(Bytes::allocate(range.length)) {}

  // False if the tail has moved on, or its memory has, so that it must look again.
  Task<bool> run() {
    std::map<Seq, uint64_t> in_log;
    for (const Piece& piece : pieces_) parts_[piece.seq].pieces.push_back(piece);
    for (auto& [seq, part] : parts_) {
      part.record = reading_.tail.at(seq);
      const Bytes data = std::exchange(part.record.data, {});
      if (part.record.only_in_log() && !take(seq, data)) in_log[seq] = part.record.data_bytes;
    }
    if (!in_log.empty() && !co_await fetch(in_log)) co_return false;
    is_in_gaps_ = true;
    co_await read_gaps();
    is_in_gaps_ = false;
    for (auto& [seq, part] : parts_) {
      if (part.record.zero) {
        for (const Piece& piece : part.pieces) std::memset(place_of(piece), 0, piece.length);
      } else if (part.record.pointed) {
        for (const Piece& piece : part.pieces) {
          co_await read_pointed(reading_.context.pool, part.record, piece, place_of(piece));
        }
      }
    }
    co_return std::ranges::all_of(parts_, [this](const auto& entry) {
      return !entry.second.record.only_in_log() || entry.second.copied == checksum_of(entry.second);
    });
  }

  const Bytes& result() const { return result_; }
  // Whether run() has failed in the layers below the tail.
  bool is_in_gaps() const { return is_in_gaps_; }

 private:
  struct Part {
    TailRecord record;  // without its data
    Pieces pieces;
    std::optional<uint32_t> copied;  // the checksum of the pieces, when they were
  };

  uint8_t* place_of(Piece piece) { return result_.mutable_data() + (piece.offset - range_.offset); }

  uint32_t checksum_of(const Part& part) {
    uint32_t sum = 0;
    for (const Piece& piece : part.pieces) sum = checksum({place_of(piece), piece.length}, sum);
    return sum;
  }

  // False unless `data` is what the guest wrote.
  bool take(Seq seq, const Bytes& data) {
    Part& part = parts_.at(seq);
    if (data.empty() || log::data_checksum_of(data) != part.record.checksum) return false;
    const RecordData blocks(part.record.range, data, part.record.is_packed);
    const packing::Keys keys = reading_.ownership.keys();
    for (const Piece& piece : part.pieces) blocks.copy(keys, piece, place_of(piece));
    part.copied = checksum_of(part);
    return true;
  }

  // The oldest first, since destage is after them. False if it has overtaken one.
  Task<bool> fetch(const std::map<Seq, uint64_t>& sizes) {
    std::vector<Task<>> fetches;
    std::map<Seq, uint64_t> group;
    uint64_t bytes = 0;
    for (const auto& [seq, size] : sizes) {
      group.emplace(seq, size);
      bytes += size;
      if (bytes < kFetchedTogether && seq != sizes.rbegin()->first) continue;
      fetches.push_back(fetch_group(std::exchange(group, {}), std::exchange(bytes, 0)));
    }
    const Result<> fetched =
        co_await attempt(run_all(reading_.context.env, std::move(fetches), kFetchesAtOnce));
    if (!fetched && fetched.error().code() != Code::kStale) throw Error(fetched.error());
    co_return fetched.has_value();
  }

  Task<> fetch_group(std::map<Seq, uint64_t> sizes, uint64_t bytes) {
    const Semaphore::Permit turn = co_await reading_.fetching.acquire(bytes);
    co_await fetch_data(
        reading_.context, reading_.ownership, std::move(sizes),
        [this](Seq seq, const Bytes& data) { take(seq, data); }, &reading_.context.fetching);
  }

  Task<> read_gaps() {
    Pieces gaps;
    for (size_t i = 0; i <= pieces_.size(); ++i) {
      const uint64_t from = i == 0 ? range_.offset : pieces_[i - 1].end();
      const uint64_t to = i == pieces_.size() ? range_.end() : pieces_[i].offset;
      if (from < to) gaps.push_back({from, to - from});
    }
    if (gaps.empty()) co_return;
    const Result<> filled = co_await attempt(fill(gaps));
    if (!filled && filled.error().code() != Code::kDamaged) throw Error(filled.error());
    // The damage may lie under the pieces only.
    for (size_t i = 0; !filled && i < gaps.size(); ++i) co_await fill({&gaps[i], 1});
  }

  // With one read, from the start of the first to the end of the last.
  Task<> fill(std::span<const Piece> gaps) {
    Context& context = reading_.context;
    uint64_t at = gaps.front().offset;
    auto gap = gaps.begin();
    for (const Bytes& part :
         co_await view_.read(context.env, context.pool, at, gaps.back().end() - at)) {
      const uint64_t end = at + part.size();
      for (; gap != gaps.end() && gap->offset < end; ++gap) {
        const uint64_t from = std::max(at, gap->offset);
        std::copy_n(part.data() + (from - at), std::min(end, gap->end()) - from, place_of({from}));
        if (gap->end() > end) break;
      }
      at = end;
    }
  }

  const Reading& reading_;
  const LayerView& view_;
  const Pieces pieces_;
  const Piece range_;
  std::map<Seq, Part> parts_;
  Bytes result_;
  bool is_in_gaps_ = false;
};

// An earlier owner may have had it, though this host's view, or restored metadata, does not say so.
Task<bool> obtain_second_key(const Reading& reading) {
  const packing::KeyName name = reading.ownership.second_key_name();
  for (int tries = 0; tries < kTriesForSecondKey; ++tries) {
    if (co_await attempt(obtain_keys(reading.context, {name}))) co_return true;
    co_await reading.context.env.sleep(1s);
  }
  co_return false;
}

// To be overtaken by destage is no sign that the chain is stale, and needs no metadata.
Task<Rope> read_mixed(const Reading& reading, Piece range) {
  for (bool asked_for_key = false;;) {
    const std::shared_ptr<const LayerView> view = reading.stack.view();
    MixedRead read(reading, *view, reading.tail.find(range.offset, range.length), range);
    const Result<bool> is_done = co_await attempt(read.run());
    // A layer's keys come with its chain, which the caller loads again.
    if (!is_done && is_done.error().code() == Code::kNoKey && !read.is_in_gaps() &&
        !std::exchange(asked_for_key, true) && co_await obtain_second_key(reading)) {
      continue;
    }
    if (unwrap(is_done)) co_return Rope{read.result()};
    reading.ownership.check();
    if (range.length > kOvertakenPieceBytes) throw Error(Code::kStale, "the tail has moved on");
    if (reading.stack.view() == view) co_await reading.context.env.sleep(1ms);
  }
}

}  // namespace

bool Reading::try_locate(uint64_t offset, uint64_t length) const {
  const LayerView& view = *stack.view();
  const map::BlockRange blocks = blocks_of(offset, length);
  return tail.find(offset, length).empty() && view.try_locate_patches(blocks, scratch) &&
         scratch.empty() && view.try_locate(blocks, scratch);
}

void Reading::note_read(map::BlockRange blocks) const {
  clone.note_read(blocks);
  boots.note_read(blocks);
}

std::optional<pool::Favour> Reading::try_note_miss(map::BlockRange blocks) const {
  if (!misses.is_free()) return std::nullopt;
  const std::optional<pool::Favour> favour = clone.try_note_miss(blocks);
  if (favour) boots.note_miss(blocks);
  return favour;
}

Task<Rope> Reading::read(uint64_t offset, uint64_t length) const {
  note_read(blocks_of(offset, length));
  if (!tail.find(offset, length).empty()) {
    co_return co_await read_missed(offset, length, pool::Favour::kNo);
  }
  std::optional<Rope> cached = stack.view()->try_read(context.pool, offset, length, scratch);
  if (cached) co_return std::move(*cached);
  co_return co_await read_missed(offset, length, std::nullopt);
}

Task<Rope> Reading::read_missed(uint64_t offset, uint64_t length,
                                std::optional<pool::Favour> known) const {
  admission::FairQueue::Place place;
  if (!known) {
    if (!misses.is_free()) place = co_await misses.enter(length);
    boots.note_miss(blocks_of(offset, length));
    known = co_await clone.note_miss(blocks_of(offset, length));
  }
  const pool::Favour favour = *known;
  co_return co_await read_with_fresh_views(
      context.env, stack, offset, length,
      [this, favour](const LayerView& view, uint64_t at, uint64_t bytes) {
        return tail.find(at, bytes).empty()
                   ? view.read(context.env, context.pool, at, bytes, favour)
                   : read_mixed(*this, {at, bytes});
      });
}

Task<std::vector<nbd::Run>> Reading::allocation(uint64_t offset, uint64_t length) const {
  return allocation_of(context.pages, offset, length, [this](Piece window) {
    return with_fresh_view(context.env, stack, [this, window](const LayerView& view) {
      std::vector<Logged> logged;
      for (const Piece& piece : tail.find(window.offset, window.length)) {
        logged.push_back({piece, tail.at(piece.seq).zero});
      }
      return survey_window(view, std::move(logged), window);
    });
  });
}

}  // namespace millpond::disk
