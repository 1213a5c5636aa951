#include "host/cache/cache_file.h"

#include "runtime/base/probe.h"
#include "runtime/io/blank.h"
#include "runtime/io/task_group.h"

namespace millpond::cache {
namespace {

// A zone is a chunk's worth of headers, of which the first is the label's place, and their chunks.
// So where a chunk lies does not depend on the size of the file.
constexpr uint32_t kZoneChunks = kChunkBytes / kBlockBytes - 1;
constexpr uint64_t kZoneBytes = (kZoneChunks + 1) * kChunkBytes;
// A sound drive answers in a fraction of this, and so does a node.
constexpr Duration kGuestPatience = 10ms;

uint32_t chunks_within(uint64_t size) {
  const uint64_t rest = size % kZoneBytes / kChunkBytes;
  return size / kZoneBytes * kZoneChunks + (rest > 0 ? rest - 1 : 0);
}

uint64_t header_offset(uint32_t chunk) {
  return chunk / kZoneChunks * kZoneBytes + (chunk % kZoneChunks + 1) * kBlockBytes;
}

uint64_t data_offset(uint32_t chunk) {
  return chunk / kZoneChunks * kZoneBytes + (chunk % kZoneChunks + 1) * kChunkBytes;
}

bool is_zeros(const Bytes& bytes) { return bytes == Bytes::zeros(bytes.size()); }

}  // namespace

CacheFile::CacheFile(Env& env, std::unique_ptr<File> file, uint64_t size)
    : env_(env),
      file_(std::move(file)),
      chunk_count_(chunks_within(std::min(size, file_->size()))) {}

Task<std::unique_ptr<CacheFile>> CacheFile::open(Env& env, std::string path, uint64_t size) {
  // Not within the `new`, whose memory would leak if the wait were cancelled.
  std::unique_ptr<File> file = co_await env.open(path, size);
  std::unique_ptr<CacheFile> cache(new CacheFile(env, std::move(file), size));
  if (cache->chunk_count_ == 0) throw Error(Code::kInvalid, "{} is smaller than 2 MiB", path);
  co_await cache->claim(path);
  for (uint32_t zone = 0; zone * kZoneChunks < cache->chunk_count_; ++zone) {
    co_await cache->load_zone(zone);
  }
  co_await cache->condemn_beyond_size();
  co_return cache;
}

Task<> CacheFile::claim(const std::string& path) {
  const Bytes head = co_await file_->read(0, kBlankBytes);
  if (is_file_label(head)) co_return;
  const Bytes tail = co_await file_->read(file_->size() - kBlankBytes, kBlankBytes);
  const bool is_unused = is_blank(head, tail, 0) && is_zeros(head.slice(0, kBlockBytes));
  if (!is_unused && !is_cache(head)) {
    throw Error(Code::kInvalid,
                "{} holds something that is no cache. If nothing needs that, remove the file or "
                "zero both ends of the device",
                path);
  }
  co_await file_->write(0, file_label(), File::Durability::kOnReturn);
}

Task<> CacheFile::load_zone(uint32_t zone) {
  const uint32_t first = zone * kZoneChunks;
  const uint32_t count = std::min(kZoneChunks, chunk_count_ - first);
  const Bytes headers = co_await file_->read(header_offset(first), count * kBlockBytes);
  for (uint32_t i = 0; i < count; ++i) {
    const Bytes block = headers.slice(i * kBlockBytes, kBlockBytes);
    if (is_zeros(block)) {
      free_.insert(free_.end(), first + i);
    } else if (std::optional<ChunkHeader> header = ChunkHeader::decode(block)) {
      add(first + i, std::move(*header));
    } else {
      probe("cache.header_damaged");
      condemned_.insert(first + i);
    }
  }
}

// A device is not cut when its size is lowered. Chunks are used from the start, so the search ends
// after a long stretch with none.
Task<> CacheFile::condemn_beyond_size() {
  constexpr uint32_t kLongestGap = 64 * kZoneChunks;
  const uint32_t all = chunks_within(file_->size());
  for (uint32_t first = chunk_count_, last_found = first;
       first < all && first - last_found < kLongestGap;) {
    const uint32_t count = std::min(kZoneChunks - first % kZoneChunks, all - first);
    const Bytes headers = co_await file_->read(header_offset(first), count * kBlockBytes);
    for (uint32_t i = 0; i < count; ++i) {
      if (is_chunk_header(headers.slice(i * kBlockBytes, kBlockBytes))) {
        condemned_.insert(last_found = first + i);
      }
    }
    first += count;
  }
}

void CacheFile::add(uint32_t chunk, ChunkHeader header) {
  held_bytes_ += header.bounds.back();
  ++chunks_by_image_[header.provenance.image];
  const ChunkHeader& kept = (chunks_[chunk] = {std::move(header), ++serials_}).header;
  Place place{.chunk = chunk, .at = 0, .run = 0};
  for (const ChunkHeader::Run& run : kept.runs) {
    // Parts of an old copy of the file can hold the same blocks as the rest.
    const Stretch present = stretch({.segment = run.segment, .slot = run.slot}, run.count);
    if (!present.held && present.count == run.count) {
      index_.emplace(Key{run.segment, run.slot + run.count}, place);
    }
    place.at += run.count;
    ++place.run;
  }
}

void CacheFile::condemn(uint32_t chunk) {
  const ChunkHeader& header = chunks_.at(chunk).header;
  for (const ChunkHeader::Run& run : header.runs) {
    const auto entry = index_.find({run.segment, run.slot + run.count});
    if (entry == index_.end() || entry->second.chunk != chunk) continue;
    index_.erase(entry);
  }
  held_bytes_ -= header.bounds.back();
  const uint64_t image = header.provenance.image;
  if (--chunks_by_image_[image] == 0) chunks_by_image_.erase(image);
  chunks_.erase(chunk);
  condemned_.insert(chunk);
}

void CacheFile::keep_only(absl::FunctionRef<bool(const ChunkHeader&)> holds) {
  std::vector<uint32_t> unwanted;
  for (const auto& [chunk, stored] : chunks_) {
    if (!holds(stored.header)) unwanted.push_back(chunk);
  }
  for (const uint32_t chunk : unwanted) condemn(chunk);
  losses_ += unwanted.size();  // Other images may share their blocks.
}

// The header goes last, so that a restart finds whatever is left.
Task<> CacheFile::erase_condemned() {
  const uint32_t chunk = *condemned_.begin();
  co_await file_->discard(data_offset(chunk), kChunkBytes);
  const Result<Bytes> left = co_await attempt(file_->read(data_offset(chunk), kBlockBytes));
  if (!left || !is_zeros(*left)) {
    co_await file_->write(data_offset(chunk), Bytes::zeros(kChunkBytes),
                          File::Durability::kAtNextSync);
  }
  co_await file_->write(header_offset(chunk), Bytes::zeros(kBlockBytes),
                        File::Durability::kAtNextSync);
  condemned_.erase(chunk);
  if (chunk < chunk_count_) free_.insert(chunk);
  unsynced_ = true;
}

Task<> CacheFile::sync() {
  unsynced_ = false;
  return file_->sync();
}

CacheFile::Index::const_iterator CacheFile::next_run(pool::Address address) const {
  const auto entry = index_.upper_bound({address.segment, address.slot});
  return entry != index_.end() && entry->first.first == address.segment ? entry : index_.end();
}

const ChunkHeader::Run& CacheFile::run_of(const Place& place) const {
  return chunks_.at(place.chunk).header.runs[place.run];
}

CacheFile::Stretch CacheFile::stretch(pool::Address address, uint32_t count) const {
  const auto entry = next_run(address);
  if (entry == index_.end()) return {false, count};
  const uint32_t first = run_of(entry->second).slot;
  const bool held = first <= address.slot;
  return {held, std::min(count, (held ? entry->first.second : first) - address.slot)};
}

bool CacheFile::holds(pool::Address address) const {
  return stretch(address, 1).held && !slowness_.is_avoided(env_.now());
}

Task<pool::SealedRun> CacheFile::read(pool::Address address, uint32_t count) {
  Result<pool::SealedRun> run =
      co_await attempt(with_timeout(env_, kGuestPatience, read_patiently(address, count)));
  if (run) {
    slowness_.note_success(env_.now());
    co_return std::move(*run);
  }
  if (slowness_.impose(env_.now())) probe("cache.file_slow");
  co_return {};
}

Task<pool::SealedRun> CacheFile::read_patiently(pool::Address address, uint32_t count) {
  const Stretch present = stretch(address, count);
  if (!present.held) co_return {};
  const Place place = next_run(address)->second;
  const uint32_t skip = address.slot - run_of(place).slot;
  const uint64_t serial = chunks_.at(place.chunk).serial;

  const uint64_t tag = run_of(place).tag + skip;
  const uint32_t first = place.at + skip;
  const std::vector<uint32_t>& bounds = chunks_.at(place.chunk).header.bounds;
  const uint64_t begin = data_offset(place.chunk) + bounds[first];
  const uint64_t end = data_offset(place.chunk) + bounds[first + present.count];
  const uint64_t aligned = round_down(begin, kBlockBytes);
  const Result<Bytes> data =
      co_await attempt(file_->read(aligned, round_up(end, kBlockBytes) - aligned));

  const auto stored = chunks_.find(place.chunk);
  if (stored == chunks_.end() || stored->second.serial != serial) co_return {};
  if (data) {
    pool::SealedRun run =
        stored->second.header.extract(first, present.count, tag, data->slice(begin - aligned));
    if (is_intact(address, run)) co_return run;
  }
  probe("cache.chunk_damaged");
  ++losses_;
  condemn(place.chunk);
  co_return {};
}

bool CacheFile::give_up_one(absl::FunctionRef<bool(const ChunkHeader&)> may_go) {
  auto next = chunks_.lower_bound(hand_);
  for (size_t left = chunks_.size(); left > 0; --left, ++next) {
    if (next == chunks_.end()) next = chunks_.begin();
    if (!may_go(next->second.header)) continue;
    hand_ = next->first + 1;
    condemn(next->first);
    return true;
  }
  return false;
}

// The header goes first, so that a restart knows of whatever may have been written.
Task<> CacheFile::store(Chunk chunk) {
  CHECK(has_room());
  const uint32_t place = free_.extract(free_.begin()).value();
  condemned_.insert(place);
  co_await file_->write(header_offset(place), chunk.header.encode(), File::Durability::kAtNextSync);
  co_await file_->write(data_offset(place), chunk.data, File::Durability::kAtNextSync);
  condemned_.erase(place);
  unsynced_ = true;
  add(place, std::move(chunk.header));
}

void CacheFile::favour(pool::Address address) {
  if (stretch(address, 1).held) chunks_.at(next_run(address)->second.chunk).header.favoured = true;
}

void CacheFile::favour_none_of(uint64_t image) {
  for (auto& [chunk, stored] : chunks_) {
    if (stored.header.provenance.image == image) stored.header.favoured = false;
  }
}

}  // namespace millpond::cache
