#include "storage/pool/read_through.h"

#include "runtime/io/task_group.h"

namespace millpond::pool {

namespace {

constexpr uint32_t kLongReadBlocks = 64;

}  // namespace

// Owned by the callers that wait for it, so it is cancelled when the last of them is.
struct ReadThrough::Load : std::enable_shared_from_this<Load> {
  Load(ReadThrough& from, Address address) : owner(from), first(address), task(from.scheduler_) {
    owner.loads_.emplace(first, this);
    task.spawn(owner.run(*this));
  }
  ~Load() {
    if (!result) owner.loads_.erase(first);
  }

  uint32_t end() const { return first.slot + count; }

  ReadThrough& owner;
  Address first;
  uint32_t count = 1;  // may grow until its creator suspends
  bool worth_caching = true;
  std::optional<Result<SealedBlocks>> result;
  Condition finished;
  TaskGroup task;
};

ReadThrough::ReadThrough(Scheduler& scheduler, uint64_t capacity_bytes, Loader loader)
    : scheduler_(scheduler),
      cache_(capacity_bytes),
      loader_(std::move(loader)),
      remembered_reads_(1 + capacity_bytes / (kLongReadBlocks * kBlockBytes)) {}

bool ReadThrough::starts_scan(Address address, uint32_t count) {
  if (count < kLongReadBlocks || cache_.find(address) != nullptr) return false;
  long_reads_.resize(remembered_reads_);
  const uint64_t hash = hash_of(address);
  const auto fingerprint = static_cast<uint32_t>(hash);
  return std::exchange(long_reads_[(hash >> 32) % long_reads_.size()], fingerprint) != fingerprint;
}

std::shared_ptr<ReadThrough::Load> ReadThrough::load_covering(Address address) const {
  const auto after = loads_.upper_bound(address);
  if (after == loads_.begin()) return nullptr;
  Load& load = *std::prev(after)->second;
  return address < load.first + load.count ? load.shared_from_this() : nullptr;
}

Task<> ReadThrough::run(Load& load) {
  load.result = co_await attempt(loader_(load.first, load.count));
  loads_.erase(load.first);
  if (*load.result && load.worth_caching) {
    Address address = load.first;
    for (const SealedBlock& block : **load.result) {
      if (!block.data.empty()) cache_.insert(address, {block.seal, Bytes::copy(block.data)});
      ++address.slot;
    }
  }
  load.finished.notify_all();
}

Task<SealedBlocks> ReadThrough::read(Address address, uint32_t count) {
  SealedBlocks blocks(count);
  absl::InlinedVector<std::shared_ptr<Load>, 2> awaited;
  const bool scan = starts_scan(address, count);
  if (!scan && count > 1) cache_.anticipate(address, count);
  Load* growing = nullptr;
  for (uint32_t i = 0; i < count; ++i) {
    const Address at = address + i;
    if (const SealedBlock* cached = scan ? nullptr : cache_.find(at)) {
      blocks[i] = *cached;
    } else if (std::shared_ptr<Load> load = load_covering(at)) {
      load->worth_caching = true;
      if (awaited.empty() || awaited.back() != load) awaited.push_back(std::move(load));
    } else if (growing != nullptr && growing->end() == at.slot) {
      ++growing->count;
    } else {
      growing = awaited.emplace_back(std::make_shared<Load>(*this, at)).get();
      growing->worth_caching = !scan;
    }
  }
  for (const std::shared_ptr<Load>& load : awaited) {
    if (!load->result) co_await load->finished.wait();
    if (!*load->result) throw Error(load->result->error());
    const uint32_t end = std::min(load->end(), address.slot + count);
    for (uint32_t slot = std::max(load->first.slot, address.slot); slot < end; ++slot) {
      blocks[slot - address.slot] = (**load->result)[slot - load->first.slot];
    }
  }
  co_return blocks;
}

}  // namespace millpond::pool
