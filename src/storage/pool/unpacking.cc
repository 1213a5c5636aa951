#include "storage/pool/unpacking.h"

#include "protocol/pool/lost_sectors.h"
#include "storage/pool/client_state.h"

namespace millpond::pool {
namespace {

// Fewer are unpacked in about the time that it takes to hand them to another thread and back.
constexpr uint32_t kLeastBlocksForWorkers = 24;
// That also costs two wake-ups. A loop with time to spare saves them, unless others would notice.
constexpr uint32_t kMostBlocksOnCalmLoop = 64;

void add_keys(const SealedRun& run, std::vector<packing::KeyName>& names) {
  for (uint32_t i = 0; i < run.count(); ++i) {
    if (is_packed(run.block(i))) packing::list_keys(run.block(i), names);
  }
}

}  // namespace

Block pack(const Block& plain, const packing::Key& key, packing::Effort effort) {
  const uint64_t block = disk_block_of(plain.tag);
  std::optional<packing::Packed> packed =
      packing::pack(key, block * kBlockBytes, plain.data, plain.checksum.value(), effort);
  if (!packed) throw Error(Code::kDamaged, "block {} has changed in this machine's memory", block);
  return {plain.tag, std::move(packed->pieces), packed->checksum};
}

std::vector<packing::KeyName> keys_for(const SealedRun& run) {
  std::vector<packing::KeyName> names;
  add_keys(run, names);
  return names;
}

SealedRun unpack(const packing::Keys& keys, Address address, const SealedRun& run) {
  SealedRun plain{Bytes::copy(run.seals), Bytes::allocate(run.count() * kBlockBytes)};
  for (uint32_t i = 0; i < run.count(); ++i) {
    uint8_t* to = plain.data.mutable_data() + i * kBlockBytes;
    if (!is_packed(run.block(i))) {
      std::ranges::copy(run.block(i), to);
      continue;
    }
    const uint64_t tag = run.seal(i).tag();
    packing::unpack(keys, disk_block_of(tag), run.block(i), to);
    std::ranges::copy(bytes_of(seal_of(address + i, tag, plain.block(i))),
                      plain.seals.mutable_data() + i * sizeof(Seal));
  }
  return plain;
}

void Unpacking::add(const Step& step, SealedRun run) {
  if (!run.is_plain()) packed_blocks_ += run.count();
  addresses_.push_back(step.address);
  runs_.push_back(std::move(run));
}

std::vector<packing::KeyName> Unpacking::key_names() const {
  std::vector<packing::KeyName> names;
  for (const SealedRun& run : runs_) add_keys(run, names);
  return names;
}

bool Unpacking::try_keys(keys::Ring& ring) {
  for (const packing::KeyName name : key_names()) {
    if (!ring.want(name)) return false;
    keys_.add(*ring.find(name));
  }
  return true;
}

Task<> Unpacking::get_keys(keys::Ring& ring) { keys_ = co_await ring.get(key_names()); }

bool Unpacking::suits_workers(Env& env) const {
  return packed_blocks_ > kMostBlocksOnCalmLoop ||
         (packed_blocks_ >= kLeastBlocksForWorkers && env.is_strained());
}

void Unpacking::run() {
  for (size_t i = 0; i < runs_.size(); ++i) {
    if (!runs_[i].is_plain()) runs_[i] = unpack(keys_, addresses_[i], runs_[i]);
  }
}

Task<> Unpacking::run_on_workers(Env& env) {
  runs_ = co_await compute_urgently(env, [work = std::move(*this)]() mutable {
    work.run();
    return std::move(work.runs_);
  });
}

Task<SealedRun> Client::State::unpack(Address address, SealedRun run) {
  if (run.is_plain()) co_return run;
  const Step step{address, run.count()};
  co_return std::move((co_await unpack_all({step}, {std::move(run)})).front());
}

Task<std::vector<SealedRun>> Client::State::unpack_all(std::vector<Step> steps,
                                                       std::vector<SealedRun> runs) {
  Unpacking unpacking;
  for (size_t i = 0; i < runs.size(); ++i) unpacking.add(steps[i], runs[i]);
  try {
    co_await unpacking.get_keys(keys);
    if (unpacking.suits_workers(peers.env())) {
      co_await unpacking.run_on_workers(peers.env());
    } else {
      unpacking.run();
    }
  } catch (const Error&) {
    for (size_t i = 0; i < runs.size(); ++i) {
      if (is_intact(steps[i].address, runs[i])) continue;
      throw Error(Code::kUnavailable, "a block has changed in this machine's memory");
    }
    throw;
  }
  std::ranges::move(unpacking.runs(), runs.begin());
  co_return runs;
}

Task<SealedRun> Client::unpack(Address address, SealedRun run) {
  return state_->unpack(address, std::move(run));
}

Task<Bytes> Client::unpack(Block block) {
  const SealedRun run = join_blocks({{seal_of({}, block.tag, block.data), block.data}});
  co_return (co_await unpack({}, run)).data;
}

Task<std::vector<SealedRun>> Client::fetch_unpacked(std::vector<Step> steps, Purpose purpose) {
  std::vector<SealedRun> runs = co_await fetch(steps, purpose);
  co_return co_await state_->unpack_all(std::move(steps), std::move(runs));
}

}  // namespace millpond::pool
