#include "node/pool/reads.h"

#include "node/pool/repairer.h"
#include "node/pool/weights.h"
#include "protocol/pool/shard_of.h"
#include "storage/pool/cached_reader.h"

namespace millpond::poolstore {
namespace {

constexpr uint32_t kScannedAtOnce = 64;
constexpr size_t kStepsReadAtOnce = 32;
constexpr uint32_t kBlocksReadPast = 6;

Task<pool::SealedRuns> or_zeros(Task<pool::SealedRuns> read, uint32_t count) {
  Result<pool::SealedRuns> runs = co_await attempt(std::move(read));
  if (runs && !runs->empty()) co_return std::move(*runs);
  co_return {
      pool::SealedRun{Bytes::zeros(count * sizeof(pool::Seal)), Bytes::zeros(count * kBlockBytes)}};
}

// In order. Steps that lie close together become one, and so cost one read of the drive.
std::vector<pool::Step> spans_of(std::vector<pool::Step> steps) {
  std::ranges::sort(steps, {}, &pool::Step::address);
  std::vector<pool::Step> spans;
  for (const pool::Step& step : steps) {
    if (spans.empty() ||
        step.address > spans.back().address + spans.back().count + kBlocksReadPast ||
        step.address.slot / pool::kShardRangeBlocks !=
            spans.back().address.slot / pool::kShardRangeBlocks) {
      spans.push_back(step);
    }
    pool::Step& span = spans.back();
    span.count = std::max(span.count, step.address.slot + step.count - span.address.slot);
  }
  return spans;
}

void append_part(pool::SealedRuns& to, const pool::SealedRuns& runs, uint32_t skip,
                 uint32_t count) {
  for (const pool::SealedRun& run : runs) {
    const uint32_t first = std::min(skip, run.count());
    const uint32_t taken = std::min(count, run.count() - first);
    if (taken > 0) to.push_back(part_of(run, first, taken));
    skip -= first;
    count -= taken;
  }
}

// Readers take "no such segment" for proof.
void require_knowledge_of(const Store& store, const Name& name) {
  if (store.knows_all_segments() || store.blocks_in(name) > 0) return;
  throw Error(Code::kUnavailable, "{}", store.failure());
}

}  // namespace

Task<Rope> answer_steps(Env& env, ShardReader reader, pb::ReadStepsRequest request) {
  const std::vector<pool::Step> steps = pool::decode_steps(request.steps());
  const std::vector<pool::Step> spans = spans_of(steps);
  std::vector<Task<pool::SealedRuns>> reads;
  reads.reserve(spans.size());
  for (const pool::Step& span : spans) {
    reads.push_back(or_zeros(reader(request.node(), span), span.count));
  }
  const auto found = co_await gather(env, std::move(reads), kStepsReadAtOnce);
  pool::SealedRuns all;
  for (const pool::Step& step : steps) {
    const auto span = std::ranges::upper_bound(spans, step.address, {}, &pool::Step::address) - 1;
    append_part(all, found[span - spans.begin()], step.address.slot - span->address.slot,
                step.count);
  }
  Rope answer;
  append_runs(answer, all);
  co_return answer;
}

Rope answer_with(const pool::SealedRuns& runs, const BootId& boot) {
  Rope answer;
  append_runs(answer, runs);
  if (runs.empty()) answer.push_back(Bytes::copy(boot));
  return answer;
}

void refuse_addressee(NodeId node) {
  throw Error(Code::kUnavailable, "node {:016x} is no longer at this address", node);
}

Reads::Reads(Env& env, Store& store, Repairer& repairer, BootId boot, ShardReader shards)
    : env_(env),
      store_(store),
      repairer_(repairer),
      boot_(std::move(boot)),
      shards_(std::move(shards)) {}

void Reads::route(rpc::Router& router) {
  router.on(pool::kRead, std::bind_front(&Reads::read, this));
  router.on(pool::kReadSteps, std::bind_front(&Reads::read_steps, this));
  router.on(pool::kWeigh, std::bind_front(weigh, std::cref(store_)));
}

std::shared_ptr<const Location> Reads::locate(const Name& name) const {
  require_knowledge_of(store_, name);
  return store_.locate(name);
}

std::shared_ptr<const Location> Reads::relocate(const Name& name, uint64_t serial) {
  std::shared_ptr<const Location> location = store_.locate(name);
  if (location && location->serial == serial) repairer_.suspect(name);
  return location;
}

void Reads::count_guest_requests(uint64_t count) { repairer_.count_guest_request(count); }

Task<Rope> Reads::read(Bytes request) {
  const pool::Transfer transfer = pool::decode_transfer(request);
  if (transfer.node != store_.id()) refuse_addressee(transfer.node);
  const bool upkeep = transfer.purpose == pool::Purpose::kUpkeep;
  co_return answer_with(co_await (upkeep ? scan(transfer.address, transfer.count)
                                         : read_for_guest({transfer.address, transfer.count})),
                        boot_);
}

Task<Rope> Reads::read_steps(pb::ReadStepsRequest request) {
  if (request.node() != store_.id()) refuse_addressee(request.node());
  const auto reader = [this](NodeId /*node*/, pool::Step step) { return read_for_guest(step); };
  co_return co_await answer_steps(env_, reader, std::move(request));
}

Task<pool::SealedRuns> Reads::read_for_guest(pool::Step step) {
  const Name name{step.address.group, step.address.segment};
  require_knowledge_of(store_, name);
  if (step.address.slot + step.count > store_.blocks_in(name)) co_return {};
  co_return co_await (shards_ ? shards_(store_.id(), step) : scan(step.address, step.count));
}

// In pieces, so that guests' reads and the log get their turns.
Task<pool::SealedRuns> Reads::scan(pool::Address address, uint32_t count) {
  const Name name{address.group, address.segment};
  require_knowledge_of(store_, name);
  if (address.slot + count > store_.blocks_in(name)) co_return {};
  const Semaphore::Permit turn = co_await scans_.acquire();
  pool::SealedRuns runs;
  for (uint32_t done = 0; done < count; done += kScannedAtOnce) {
    const std::optional<pool::SealedBlocks> blocks =
        co_await store_.read(address + done, std::min(kScannedAtOnce, count - done));
    if (!blocks) co_return {};
    if (!is_complete(*blocks)) repairer_.suspect(name);
    runs.push_back(join_blocks(*blocks));
  }
  co_return runs;
}

}  // namespace millpond::poolstore
