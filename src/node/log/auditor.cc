#include "node/log/auditor.h"

#include <set>

#include "node/log/reader.h"
#include "runtime/base/probe.h"

namespace millpond::logstore {
namespace {

constexpr uint64_t kAuditStepBytes = 2 * kMiB;
constexpr Duration kAuditRound = 100ms;
constexpr Duration kDestagePatience = 15s;

// The next of a disk's records, from that name up to the number `through` of each epoch.
std::vector<Listing> next_step(const Index& index, const Listing& from, Seq through) {
  std::vector<Listing> step;
  const Index::Disk* disk = index.find(from.disk);
  if (disk == nullptr) return step;
  uint64_t bytes = 0;
  for (const auto& [epoch, entries] : disk->epochs) {
    if (epoch < from.epoch) continue;
    for (auto entry = entries.lower_bound(epoch == from.epoch ? from.entry.seq : 0);
         entry != entries.end() && entry->seq <= through && bytes < kAuditStepBytes; ++entry) {
      bytes += step.emplace_back(Listing{from.disk, epoch, *entry}).stored_bytes();
    }
  }
  return step;
}

}  // namespace

Task<> Auditor::read_disk(DiskId disk, std::vector<Listing>& bad) {
  if (index_.find(disk) == nullptr) co_return;
  const Seq through = index_.find(disk)->last_seq;
  for (Listing from{.disk = disk};; ++from.entry.seq) {
    const std::vector<Listing> step = next_step(index_, from, through);
    if (step.empty()) co_return;
    std::set<std::pair<log::EpochId, Seq>> good;
    const Found found = co_await read_records(env_, device_, index_, step);
    for (const auto& [listing, data] : found.records) {
      if (!listing.entry.lost) good.emplace(listing.epoch, listing.entry.seq);
    }
    for (const Listing& each : step) {
      if (good.contains({each.epoch, each.entry.seq})) continue;
      if (index_.find(disk, each.epoch, each.entry.seq) != nullptr) bad.push_back(each);
    }
    from = step.back();
  }
}

// Up to `end`, or to the batch that closes the chunk.
Task<bool> Auditor::batches_are_intact(ChunkId chunk, Generation generation, uint64_t end) {
  uint64_t at = device_.layout().start_of(chunk);
  if (at == end) co_return true;
  const Result<Window> window = co_await attempt(device_.read(at, end));
  while (window && at < end) {
    const std::optional<Header> header = window->batch_header(at);
    if (!header || header->generation != generation || !window->batch_table(*header)) break;
    at = header->next == kNoChunk ? at + header->bytes : end;
  }
  co_return at >= end;
}

Task<bool> Auditor::mend_head() {
  const auto [chunk, generation, end] = writer_.landed();
  if (co_await batches_are_intact(chunk, generation, end)) co_return false;
  if (writer_.landed().generation != generation) co_return false;
  probe("log.audit_closed_head");
  co_await writer_.close_head();
  if (writer_.landed().generation != generation) co_return true;
  throw Error(Code::kDamaged, "a table in its log is bad, and the log cannot take another");
}

Task<bool> Auditor::has_legible_end(ChunkId chunk) {
  const uint64_t start = device_.layout().start_of(chunk);
  const Result<Window> first = co_await attempt(device_.read(start, start + kBlockBytes));
  if (first && first->batch_header(start)) co_return true;
  const uint64_t end = device_.layout().end_of(chunk);
  const Result<Window> last = co_await attempt(device_.read(end - kBlockBytes, end));
  co_return last.has_value() && last->summary_header().has_value();
}

// A start takes a chunk with no header for lost records. While the log counts as damaged, such a
// chunk may be the only evidence of that.
Task<uint64_t> Auditor::mend_free_chunks() {
  uint64_t mended = 0;
  for (ChunkId chunk = 0; chunk < space_.prepared(); ++chunk) {
    if (!space_.is_forgotten(chunk) || co_await has_legible_end(chunk)) continue;
    if (!space_.is_forgotten(chunk) || writer_.damaged()) continue;
    probe("log.audit_prepared_chunk");
    co_await writer_.prepare_again(chunk);
    ++mended;
  }
  co_return mended;
}

bool Auditor::is_needed(ChunkId chunk, Generation generation) const {
  const Space::Chunk& now = space_.chunk(chunk);
  return now.generation == generation && (now.live_bytes > 0 || now.pins > 0);
}

Task<> Auditor::outlast(std::vector<Listing> records, std::map<ChunkId, Generation> chunks) {
  const Layout& layout = device_.layout();
  for (const auto& [chunk, generation] : chunks) {
    if (!is_needed(chunk, generation)) continue;
    std::ranges::copy(index_.between(layout.start_of(chunk), layout.end_of(chunk)),
                      back_inserter(records));
  }
  Time mend_at = env_.now() + Repairer::kDestageFirst;
  for (const Time deadline = env_.now() + kDestagePatience;; co_await env_.sleep(kAuditRound)) {
    std::erase_if(records, [this](const Listing& each) {
      const Entry* now = index_.find(each.disk, each.epoch, each.entry.seq);
      return now == nullptr || (!now->lost && !index_.holds(each));
    });
    std::erase_if(chunks, [this](const auto& each) { return !is_needed(each.first, each.second); });
    if (records.empty() && chunks.empty()) co_return;
    if (env_.now() >= deadline) {
      throw Error(Code::kDamaged,
                  "its log has bad copies of writes that have yet to reach the pool: see "
                  "`millpond status`, and check again");
    }
    for (const Listing& each : records) reclaimer_.hurry(each.disk);
    if (env_.now() < mend_at) continue;
    co_await repairer_.mend(records);
    mend_at = env_.now() + Repairer::kDestageFirst;
  }
}

Task<uint64_t> Auditor::audit() {
  std::vector<DiskId> disks;
  for (const auto& [id, disk] : index_.disks()) disks.push_back(id);
  std::vector<Listing> records;
  for (const DiskId disk : disks) co_await read_disk(disk, records);

  const bool head_was_bad = co_await mend_head();
  std::map<ChunkId, Generation> chunks;
  for (ChunkId chunk = 0; chunk < space_.prepared(); ++chunk) {
    const Generation generation = space_.chunk(chunk).generation;
    if (generation >= writer_.landed().generation || !is_needed(chunk, generation)) continue;
    if (co_await device_.read_summary(chunk, generation)) continue;
    if (co_await batches_are_intact(chunk, generation, device_.layout().end_of(chunk))) continue;
    if (is_needed(chunk, generation)) chunks.emplace(chunk, generation);
  }
  const uint64_t bad = records.size() + chunks.size() + (head_was_bad ? 1 : 0);
  if (bad > 0) probe("log.audit_found_damage");
  co_await outlast(std::move(records), std::move(chunks));
  co_return bad + co_await mend_free_chunks();
}

}  // namespace millpond::logstore
