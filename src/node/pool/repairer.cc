#include "node/pool/repairer.h"

#include <spdlog/spdlog.h>

#include "protocol/pool/space.h"
#include "protocol/pool/unreadable.h"
#include "runtime/base/probe.h"

namespace millpond::poolstore {

namespace {

constexpr uint32_t kMendBlocks = 64;
constexpr size_t kSegmentsInFlight = 64;
constexpr Duration kSliceTime = 1s;
// Of segments that the node does not have.
constexpr size_t kMaxSuspects = 1024;
constexpr Duration kLeastRetryPause = 1s;
// Retries that go through many segments in vain should leave the drives to others.
constexpr int kRestPerRetry = 9;

constexpr uint64_t kMinScrubBytesPerSecond = kMiB;

// Mending says nothing of who is in a group, and the record's version may be from metadata that has
// gone back and leapt. The newest would then never let the node drop the group.
uint32_t stored_version(const Store& store, GroupId group) {
  return store.groups().contains(group) ? store.groups().at(group).version : 0;
}

}  // namespace

// One call's share of catching up.
struct Repairer::Slice {
  void stop_at(pool::SegmentId id) { next = std::min(id, next.value_or(id)); }

  Time deadline;
  std::optional<pool::SegmentId> next;  // the first name that has not been dealt with
  pb::CatchUpReply reply;
};

// What has been gathered of one segment.
struct Repairer::CopyState {
  pool::SealedBlocks blocks;
  bool had_copy = false;
  bool gained = false;
  bool source_unreadable = false;  // a source may have a block that is lacking
  bool is_gone = false;            // no node has the segment, or it has been deleted
};

Repairer::Repairer(Store& store, pool::Peers& peers, meta::Client meta, Audit audit_rest)
    : store_(store),
      audit_rest_(std::move(audit_rest)),
      peers_(peers),
      groups_(peers.directory(), meta),
      copies_(peers, groups_),
      pace_(peers.env(), std::bind_front(&Repairer::ping, this)),
      tasks_(peers.env()) {
  tasks_.spawn(mend_suspects());
  tasks_.spawn(retry_bad_blocks());
}

Task<> Repairer::ping(NodeId node) {
  if (node == store_.id()) {
    co_await store_.drive().read(0, kBlockBytes);
    co_return;
  }
  co_await pool::ping_drive(peers_, node);
}

Task<uint64_t> Repairer::audit() {
  uint64_t mended = co_await store_.audit();
  if (audit_rest_) mended += co_await audit_rest_();
  if (mended > 0) spdlog::warn("wrote {} bad blocks of a drive's own records again", mended);
  co_return mended;
}

// Empty if the node has no copy.
Task<pool::SealedBlocks> Repairer::read_own(const Name& name, uint32_t count) {
  pool::SealedBlocks blocks;
  const uint64_t bytes = store_.describe(name).bytes();
  while (blocks.size() < count) {
    const auto slot = static_cast<uint32_t>(blocks.size());
    const uint32_t size = std::min(kMendBlocks, count - slot);
    co_await pace_.pass(bytes * size / count);
    std::optional<pool::SealedBlocks> piece = co_await store_.read(name.address(slot), size);
    if (!piece) co_return pool::SealedBlocks();
    std::ranges::move(*piece, std::back_inserter(blocks));
  }
  co_return blocks;
}

// Fills in what the sources have of the blocks that are lacking.
Task<> Repairer::fetch(const Order& order, CopyState& copy_state) {
  pool::Nodes involved = order.sources;
  involved.push_back(store_.id());
  for (uint32_t slot = 0; slot < order.blocks && !copy_state.is_gone; slot += kMendBlocks) {
    const auto first = copy_state.blocks.begin() + slot;
    pool::SealedBlocks piece(first, first + std::min(kMendBlocks, order.blocks - slot));
    if (is_complete(piece)) continue;
    co_await pace_.pass_copy(piece.size() * order.block_bytes, involved);
    const pool::CopyReader::Answers answers = co_await copies_.ask(
        order.sources, order.name.address(slot), piece, pool::Purpose::kUpkeep);
    if (!is_complete(piece)) {
      if (!answers.all_answered) throw Error(Code::kUnavailable, "a partner does not answer");
      copy_state.source_unreadable |= !answers.unreadable.empty();
      copy_state.is_gone = !copy_state.had_copy && answers.damaged.empty();
      // It is from an earlier boot, so it is not on its way to that partner.
      if (store_.is_incomplete(order.name) && answers.proved_absent) {
        probe("poolstore.incomplete_was_deleted");
        co_await store_.erase({order.name});
        copy_state.is_gone = true;
      }
    }
    for (size_t i = 0; i < piece.size(); ++i) {
      copy_state.gained |= copy_state.blocks[slot + i].data.empty() && !piece[i].data.empty();
      copy_state.blocks[slot + i] = std::move(piece[i]);
    }
  }
}

// Keeps the good blocks of the node's own copy, if it has one, and fetches the rest.
Task<Repairer::Outcome> Repairer::restore(Order order) {
  const std::shared_ptr<const Location> own = store_.locate(order.name);
  CopyState copy_state{.blocks = pool::SealedBlocks(order.blocks), .had_copy = own != nullptr};
  if (own) {
    copy_state.blocks = co_await read_own(order.name, order.blocks);
    if (copy_state.blocks.empty()) co_return Outcome::kGone;
    const bool has_bad_table = co_await store_.has_bad_table(order.name);
    if (is_complete(copy_state.blocks) && !store_.is_incomplete(order.name) && !has_bad_table) {
      if (!has_lost_sectors(copy_state.blocks)) {
        store_.forget_bad_block(order.name);
        co_return Outcome::kWhole;
      }
      // Nothing else settles a segment that has a bad block.
      if (!store_.unsettled().contains(order.name)) {
        co_await store_.note_bad_block(order.name);
        co_return Outcome::kPartial;
      }
    }
    co_await store_.note_bad_block(order.name);
  }
  co_await fetch(order, copy_state);
  const std::shared_ptr<const Location> now = store_.locate(order.name);
  if (copy_state.is_gone || (own && (!now || now->serial != own->serial))) co_return Outcome::kGone;

  const bool complete = is_complete(copy_state.blocks);
  const bool is_partial = has_lost_sectors(copy_state.blocks);
  const bool own_unreadable = pool::any_unreadable(copy_state.blocks);
  const bool is_worth_storing =
      own ? copy_state.gained && !own_unreadable
          : order.accept_damage && !(copy_state.source_unreadable && order.awaits_unreadable);
  if (complete || is_worth_storing) {
    co_await store_.put({.name = order.name,
                         .group_version = order.group_version,
                         .blocks = std::move(copy_state.blocks),
                         .fill_limit = order.fill_limit,
                         .replace = copy_state.had_copy,
                         .is_upkeep = true});
    repaired_bytes_ += store_.describe(order.name).bytes();
  }
  if (complete) co_return is_partial ? Outcome::kPartial : Outcome::kRestored;
  co_return own_unreadable || copy_state.source_unreadable ? Outcome::kUnreadable
                                                           : Outcome::kDamaged;
}

// The next segments that the sources hold, and the node itself when it scrubs.
Task<std::vector<pool::StoredSegment>> Repairer::list_all(const pb::CatchUpRequest& request,
                                                          Slice& slice) {
  const Name from{request.group(), pool::id_of(request.from())};
  std::set<pool::StoredSegment> all;
  const auto add = [&](const std::vector<pool::StoredSegment>& page) {
    all.insert(page.begin(), page.end());
    if (page.size() == pool::kInventoryPage) slice.stop_at(successor(page.back().id));
  };
  slice.reply.clear_sources();
  for (const NodeId node : request.sources()) {
    const pool::Inventory inventory = co_await peers_.inventory(
        node, from.group, from.segment, pool::kInventoryPage, request.scrub());
    add(inventory.segments);
    pb::Member& source = *slice.reply.add_sources();
    source.set_node(node);
    source.set_boot(inventory.boot);
  }
  co_await store_.finish_writes(from.group);
  if (request.scrub()) add(store_.list(from, pool::kInventoryPage));
  co_return std::vector(all.begin(), slice.next ? all.lower_bound({*slice.next}) : all.end());
}

Task<> Repairer::catch_up_on(const pb::CatchUpRequest& request, pool::StoredSegment segment,
                             Slice& slice) {
  const uint64_t bytes = segment.bytes();
  const Semaphore::Permit permit = co_await window_.acquire(bytes);
  if (peers_.env().now() > slice.deadline) co_return slice.stop_at(segment.id);
  const Name name{segment.group, segment.id};
  const pb::NodeView* self = peers_.directory().node(store_.id());
  const uint64_t limit =
      pool::repair_limit(store_.capacity_bytes(), self ? pool::owed_by(*self) : 0);
  const bool had_copy = store_.blocks_in(name) > 0;
  const Result<Outcome> restored = co_await attempt(
      restore({.name = name,
               .blocks = segment.blocks,
               .block_bytes = bytes / std::max<uint32_t>(segment.blocks, 1),
               .group_version = static_cast<uint32_t>(request.version()),
               .sources = pool::Nodes(request.sources().begin(), request.sources().end()),
               .fill_limit = had_copy ? UINT64_MAX : limit,
               .accept_damage = request.accept_damage(),
               .awaits_unreadable = request.awaits_unreadable()}));
  pb::CatchUpReply& reply = slice.reply;
  if (!restored && restored.error().code() == Code::kNoSpace && request.scrub()) {
    *(had_copy ? reply.add_damaged() : reply.add_uncopied()) = name_of(segment.id);
    co_return;
  }
  const Outcome outcome = unwrap(restored);
  // Either it has just been deleted, or a source has restarted: the next inventories will tell.
  if (outcome == Outcome::kGone) co_return slice.stop_at(segment.id);
  reply.set_checked_bytes(reply.checked_bytes() + bytes);
  if (outcome >= (request.scrub() ? Outcome::kPartial : Outcome::kDamaged)) {
    *reply.add_damaged() = name_of(segment.id);
  }
  if (outcome == Outcome::kUnreadable) reply.set_unreadable(true);
  if (outcome == Outcome::kRestored) {
    probe("poolstore.segment_copied");
    reply.set_copied_bytes(reply.copied_bytes() + bytes);
    reply.set_mended_segments(reply.mended_segments() + 1);
  }
}

Task<pb::CatchUpReply> Repairer::catch_up(pb::CatchUpRequest request) {
  Env& env = peers_.env();
  // It would count as whole afterwards, and vouch for its partners.
  if (!request.scrub() && !store_.knows_all_segments()) {
    throw Error(Code::kIo, "{}", store_.failure());
  }
  if (request.scrub()) request.set_version(stored_version(store_, request.group()));
  store_.note_version(request.group(), static_cast<uint32_t>(request.version()));
  const auto is_missing = [this](const pool::StoredSegment& segment) {
    return store_.blocks_in({segment.group, segment.id}) == 0;
  };
  Slice slice;
  if (request.audit()) slice.reply.set_mended_segments(co_await audit());
  if (request.leaver() != 0) {
    const auto bad_block = store_.bad_blocks().lower_bound({request.group()});
    if (bad_block == store_.bad_blocks().end() || bad_block->first.group != request.group())
      co_return {};
    request.add_sources(request.leaver());
  }
  std::vector<pool::StoredSegment> segments = co_await list_all(request, slice);
  if (request.leaver() != 0) std::erase_if(segments, is_missing);
  if (!request.scrub()) {
    std::erase_if(segments, [&](const pool::StoredSegment& segment) {
      return !is_missing(segment) && !store_.bad_blocks().contains({segment.group, segment.id});
    });
  } else if (std::ranges::any_of(segments, is_missing)) {
    // Writes and deletions that are on their way should not be reported as faults.
    co_await env.sleep(1s);
    co_await store_.finish_writes(request.group());
  }
  slice.deadline = env.now() + kSliceTime;
  std::vector<Task<>> tasks;
  tasks.reserve(segments.size());
  for (const pool::StoredSegment& segment : segments) {
    tasks.push_back(catch_up_on(request, segment, slice));
  }
  co_await run_all(env, std::move(tasks), kSegmentsInFlight);
  if (slice.next) *slice.reply.mutable_next() = name_of(*slice.next);
  co_return std::move(slice.reply);
}

void Repairer::suspect(const Name& name) {
  if (suspects_.size() < kMaxSuspects || store_.blocks_in(name) > 0) suspects_.insert(name);
  suspected_.notify_all();
}

Task<> Repairer::mend(Name name) {
  const pb::GroupView* view = groups_.find(name.group);
  if (view == nullptr || std::ranges::count(view->group().nodes(), store_.id()) == 0) co_return;
  Order order{.name = name,
              .blocks = store_.blocks_in(name),
              .group_version = stored_version(store_, name.group)};
  bool someone_is_away = false;
  for (const NodeId node : view->group().nodes()) {
    if (node == store_.id() || peers_.directory().node(node) == nullptr) continue;
    if (peers_.is_up(node)) order.sources.push_back(node);
    someone_is_away |= !peers_.is_up(node);
  }
  for (size_t i = 0; i < order.sources.size() && order.blocks == 0; ++i) {
    const pool::Inventory found =
        co_await peers_.inventory(order.sources[i], name.group, name.segment, 1);
    if (!found.segments.empty() && found.segments[0].id == name.segment) {
      order.blocks = found.segments[0].blocks;
    }
  }
  if (order.blocks == 0) co_return;
  const Outcome outcome = co_await restore(std::move(order));
  store_.set_unrecoverable(
      name, outcome == Outcome::kPartial || (outcome == Outcome::kDamaged && !someone_is_away));
  if (outcome == Outcome::kRestored) {
    probe("poolstore.segment_mended");
    spdlog::warn("mended the bad copy of {} from a partner", describe(name.segment));
  } else if (outcome >= Outcome::kDamaged) {
    throw Error(Code::kDamaged, "no partner that is up can give its bad blocks");
  }
}

Task<> Repairer::mend_suspects() {
  for (Name last;;) {
    while (suspects_.empty()) co_await suspected_.wait();
    const auto next = suspects_.upper_bound(last);
    last = next == suspects_.end() ? *suspects_.begin() : *next;
    const bool is_news = !store_.bad_blocks().contains(last);
    if (const Result<> mended = co_await attempt(mend(last)); !mended) {
      if (is_news) {
        spdlog::warn("cannot mend {}: {}", describe(last.segment), mended.error().what());
      }
      if (!is_news || !store_.bad_blocks().contains(last))
        co_await peers_.env().sleep(kLeastRetryPause);
    }
    suspects_.erase(last);
  }
}

Task<> Repairer::retry_bad_blocks() {
  Env& env = peers_.env();
  for (Duration in_vain{};;) {
    co_await env.sleep(kLeastRetryPause + kRestPerRetry * std::min<Duration>(in_vain, 2s));
    in_vain = {};
    std::vector<Name> names;
    for (const auto& [name, bad_block] : store_.bad_blocks()) {
      if (!bad_block.is_unrecoverable) names.push_back(name);
    }
    for (const Name& name : names) {
      if (!store_.bad_blocks().contains(name) || store_.blocks_in(name) == 0) continue;
      const Time start = env.now();
      if (!co_await attempt(mend(name))) in_vain += env.now() - start;
    }
  }
}

Task<> Repairer::scrub(Duration period) {
  Env& env = peers_.env();
  Pacer pacer(env, 0ms);
  co_await env.sleep(std::min<Duration>(period / 2, 10min));
  while (true) {
    const Time start = env.now();
    co_await attempt(audit());
    // In random order, so that frequent restarts do not leave the same groups unread.
    std::vector<std::pair<uint64_t, GroupId>> order;
    for (const auto& [id, group] : store_.groups()) order.emplace_back(env.random(), id);
    std::ranges::sort(order);
    for (const auto& [rank, group] : order) {
      for (Name name{group};; name.segment = successor(name.segment)) {
        const std::vector<pool::StoredSegment> next = store_.list(name, 1);
        if (next.empty()) break;
        name.segment = next[0].id;
        const uint64_t rate = 2 * store_.used_bytes() / std::max<int64_t>(1, period / 1s);
        co_await pacer.pass(std::max(next[0].bytes(), kMinTransferBytes),
                            std::max(rate, kMinScrubBytesPerSecond));
        const pool::SealedBlocks blocks = co_await read_own(name, next[0].blocks);
        if (!is_complete(blocks) || has_lost_sectors(blocks) ||
            co_await store_.has_bad_table(name)) {
          probe("poolstore.scrub_found_damage");
          suspect(name);
        }
      }
    }
    co_await env.sleep_until(start + period);
  }
}

}  // namespace millpond::poolstore
