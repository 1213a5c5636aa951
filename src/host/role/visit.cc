#include "host/role/visit.h"

#include "host/appender/appender.h"
#include "protocol/meta/migration.h"
#include "runtime/base/checksum.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::host {
namespace {

constexpr Duration kLookAgainAfter = 1s;
constexpr Duration kLeastPause = 5ms;
constexpr Duration kMostPause = 200ms;

bool has_source(const pb::Disk& disk, const pb::Client& visitor) {
  return std::ranges::any_of(disk.holds(), [&](const pb::Hold& hold) {
    return hold.client().host() != visitor.host() && meta::is_live(disk, hold);
  });
}

}  // namespace

Visit::Visit(rpc::Network& network, meta::Client meta, Attachments& attachments,
             const pb::Disk& disk, pb::Client visitor, std::shared_ptr<Holds::Use> use,
             Arrive arrive)
    : network_(network),
      meta_(meta),
      attachments_(attachments),
      disk_(disk.id()),
      migration_(disk.migration().id()),
      size_(disk.size()),
      visitor_(std::move(visitor)),
      use_(std::move(use)),
      arrive_(std::move(arrive)),
      had_source_(has_source(disk, visitor_)) {}

// Empty if there is none yet.
Task<std::string> Visit::find_owner() {
  meta::Reader reader(meta_, meta::Urgency::kUrgent);
  const auto disk = co_await reader.get(meta::disks() / disk_);
  if (!disk) throw Error(Code::kNotFound, "the disk has been removed");
  if (const auto owner = co_await reader.get(meta::hosts() / disk->record.owner())) {
    co_return owner->record.address();
  }
  if (!meta::is_pending(disk->record, migration_)) throw meta::migration_over(disk->record);
  // With no client here, the source can still have it back by asking.
  probe("host.visited_unowned_disk");
  pb::AttachOrder order;
  order.set_disk(disk_);
  co_await attempt(attachments_.attach(order));
  co_return "";
}

// An owner that is throttling the disk charges it for every request, so a slow one is not asked
// again.
template <class Reply>
Task<Result<Reply>> Visit::call_while_owner(rpc::Method<pb::VisitOrder, Reply> method,
                                            pb::VisitOrder order) {
  Env& env = network_.env();
  const std::string asked = owner_;
  std::optional<Result<Reply>> reply;
  Condition answered;
  TaskGroup call(env);
  call.spawn(deliver(network_.peer(asked).call(method, order, Duration::max()), reply, answered));
  while (!reply && !co_await answered.wait_until(env.now() + kLookAgainAfter)) {
    const Result<std::string> owner =
        co_await attempt(with_timeout(env, kLookAgainAfter, find_owner()));
    const bool has_moved = owner ? *owner != asked : owner.error().code() != Code::kUnavailable;
    if (!has_moved || reply) continue;
    const Error moved(Code::kStale, "the disk has moved");
    co_return std::unexpected(moved);
  }
  co_return std::move(*reply);
}

template <class Reply>
Task<Reply> Visit::ask_owner(rpc::Method<pb::VisitOrder, Reply> method, uint64_t offset,
                             uint64_t length) {
  pb::VisitOrder order;
  order.set_disk(disk_);
  order.set_migration(migration_);
  order.set_offset(offset);
  order.set_length(length);
  for (Backoff backoff(kLeastPause, kMostPause);;) {
    if (owner_.empty()) owner_ = co_await find_owner();
    if (!owner_.empty()) {
      Result<Reply> reply = co_await call_while_owner(method, order);
      const Code code = reply ? Code{} : reply.error().code();
      // No owner denies a read: that is a failed handshake.
      if (code != Code::kStale && code != Code::kUnavailable && code != Code::kUndecided &&
          code != Code::kDenied) {
        co_return unwrap(std::move(reply));
      }
      probe("host.visitor_lost_owner");
      owner_.clear();
    }
    co_await network_.extras().before_retry(backoff);
  }
}

Task<Rope> Visit::read(uint64_t offset, uint32_t length) {
  if (client_) co_return co_await client_->read(offset, length);
  for (;;) {
    const pb::VisitData reply = co_await ask_owner(control::kVisitRead, offset, length);
    Bytes data = Bytes::copy(reply.data());
    if (!reply.has_checksum() || checksum(data) == reply.checksum())
      co_return Rope{std::move(data)};
  }
}

Task<std::vector<nbd::Run>> Visit::allocation(uint64_t offset, uint64_t length) {
  if (client_) co_return co_await client_->allocation(offset, length);
  const pb::VisitRuns reply = co_await ask_owner(control::kVisitAllocation, offset, length);
  std::vector<nbd::Run> runs;
  for (const pb::VisitRuns::Run& run : reply.runs()) runs.push_back({run.length(), run.hole()});
  co_return runs;
}

Task<> Visit::arrive() {
  const Semaphore::Permit turn = co_await arriving_.acquire();
  if (client_) co_return;
  Result<std::unique_ptr<nbd::Export>> client = co_await attempt(arrive_(gone_));
  // Whatever the cause, it closes the connection, and the client is told when it reconnects.
  if (!client) throw Error(Code::kBusy, "{}", client.error().what());
  client_ = std::move(*client);
  arrived_.set();
}

// The disk can take the write's checksum only afterwards.
Task<> Visit::arrive_with(ByteSpan data) {
  const uint32_t before = checksum(data);
  co_await arrive();
  if (checksum(data) != before) throw appender::changed_in_memory();
}

Task<> Visit::write(uint64_t offset, Bytes data) {
  if (!client_) co_await arrive_with(data);
  co_await client_->write(offset, std::move(data));
}

Task<> Visit::write_piece(uint64_t offset, Bytes data, nbd::Place place) {
  if (!client_) co_await arrive_with(data);
  co_await client_->write_piece(offset, std::move(data), place);
}

Task<> Visit::zero(uint64_t offset, uint64_t length) {
  if (!client_) co_await arrive();
  co_await client_->zero(offset, length);
}

// A source that has hung up may only have lost its proxy. So it keeps its hold, and can have the
// disk back by asking.
Task<> Visit::fetch(pb::Disk disk) {
  if (disk.owner() == visitor_.host()) co_return;
  probe("host.fetched_from_absent_source");
  pb::AttachOrder order;
  order.set_disk(disk_);
  co_await attachments_.attach(order);
  owner_ = co_await find_owner();
}

// Returns when the connection must close.
Task<> Visit::follow_record() {
  Env& env = network_.env();
  while (!co_await attempt(arrived_.get(env.now() + kLookAgainAfter))) {
    meta::Reader reader(meta_);
    const auto found =
        co_await attempt(with_timeout(env, kLookAgainAfter, reader.get(meta::disks() / disk_)));
    if (!found || client_) continue;
    if (!*found) co_return;
    const pb::Disk& disk = (*found)->record;
    const pb::Hold* hold = meta::find_hold(disk, visitor_);
    if (hold == nullptr || !meta::stands(disk, *hold)) co_return;
    if (has_source(disk, visitor_)) {
      had_source_ = true;
      if (!meta::has_attended_hold(disk, visitor_.host())) co_await attempt(fetch(disk));
    } else if (had_source_ && meta::admits(disk, migration_)) {
      probe("host.followed_departed_source");
      co_await attempt(arrive());
    }
  }
  co_await client_->revoked();
}

void Visit::disconnected(nbd::Parting parting) {
  gone_.set();
  use_->note_parting(parting, false);
  if (client_) client_->disconnected(parting);
}

Task<pb::VisitData> read_for_visitor(Attachments& attachments, pb::VisitOrder order) {
  const auto attachment = co_await attachments.visited(order.disk(), order.migration());
  probe("host.read_for_visitor");
  pb::VisitData reply;
  uint32_t sum = 0;
  for (const Bytes& piece : co_await attachment->disk->read(order.offset(), order.length())) {
    sum = checksum(piece, sum);
    reply.mutable_data()->append(piece.text());
  }
  reply.set_checksum(sum);
  co_return reply;
}

Task<pb::VisitRuns> allocation_for_visitor(Attachments& attachments, pb::VisitOrder order) {
  const auto attachment = co_await attachments.visited(order.disk(), order.migration());
  pb::VisitRuns reply;
  for (const nbd::Run& run :
       co_await attachment->disk->allocation(order.offset(), order.length())) {
    pb::VisitRuns::Run& added = *reply.add_runs();
    added.set_length(run.length);
    added.set_hole(run.hole);
  }
  co_return reply;
}

}  // namespace millpond::host
