#include "host/role/visit.h"

#include <algorithm>
#include <array>

#include "host/appender/appender.h"
#include "host/role/handover.h"
#include "protocol/meta/migration.h"
#include "runtime/base/checksum.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::host {
namespace {

constexpr Duration kLookAgainAfter = 1s;
constexpr Duration kLeastPause = 5ms;
constexpr Duration kMostPause = 200ms;
constexpr Duration kConfirmationPatience = 10s;
constexpr Duration kSourceRemembered = 3 * kLookAgainAfter;

// No owner denies a read: that is a failed handshake. Nor does a read need room: that is the
// disk's opening, for which the owner's own clients would wait too, as for a key.
bool may_serve_later(const Error& error) {
  constexpr std::array kPassing{Code::kStale,  Code::kUnavailable, Code::kUndecided,
                                Code::kDenied, Code::kNoKey,       Code::kNoSpace};
  return std::ranges::count(kPassing, error.code()) != 0;
}

}  // namespace

Visit::Visit(rpc::Network& network, cluster::Uplink& uplink, OwnedDisks& disks,
             const pb::Disk& disk, std::shared_ptr<Clients::Use> use, Serve serve)
    : network_(network),
      meta_(uplink.meta()),
      messenger_(network, uplink),
      disks_(disks),
      disk_(disk.id()),
      migration_(disk.migration().id()),
      use_(std::move(use)),
      info_(export_info(disk, use_->attachment())),
      serve_(std::move(serve)) {}

// Empty if there is none yet.
Task<std::string> Visit::find_owner() {
  meta::Reader reader(meta_, meta::Urgency::kUrgent);
  const auto disk = co_await reader.get(meta::disks() / disk_);
  if (!disk) throw Error(Code::kNotFound, "the disk has been removed");
  if (const auto owner = co_await reader.get(meta::hosts() / disk->record.owner())) {
    co_return owner->record.address();
  }
  if (!meta::admits(disk->record, migration_)) throw meta::migration_over(disk->record);
  // With no client here, the source can still have it back by asking.
  probe("host.visited_unowned_disk");
  pb::AttachOrder order;
  order.set_disk(disk_);
  co_await attempt(disks_.attach(order));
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
  call.spawn(deliver(messenger_.call(asked, method, order, Duration::max()), reply, answered));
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
      if (reply || !may_serve_later(reply.error())) co_return unwrap(std::move(reply));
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
    if (checksum(data) == reply.checksum()) co_return Rope{std::move(data)};
  }
}

Task<std::vector<nbd::Run>> Visit::allocation(uint64_t offset, uint64_t length) {
  if (client_) co_return co_await client_->allocation(offset, length);
  const pb::VisitRuns reply = co_await ask_owner(control::kVisitAllocation, offset, length);
  std::vector<nbd::Run> runs;
  for (const pb::VisitRuns::Run& run : reply.runs()) runs.push_back({run.length(), run.hole()});
  co_return runs;
}

Task<> Visit::await_confirmation() {
  if (!use_->attachment().unconfirmed()) co_return;
  if (co_await attempt(use_->confirmed.get(network_.env().now() + kConfirmationPatience)))
    co_return;
  // Only a source that runs can be copying the disk. The guest must not get an error, and resends.
  const pb::Attachment& own = use_->attachment();
  bool may_be_copy =
      network_.env().now() <= source_seen_at_ + kSourceRemembered &&
      (own.pid_file().empty() || network_.env().read_pid_file(meta::no_copy_file(own.pid_file())) !=
                                     own.client().process().pid());
  if (may_be_copy && resumable_source_) {
    may_be_copy = co_await is_said_to_run(network_, meta_, disk_, *resumable_source_);
  }
  if (!may_be_copy) {
    throw Error(Code::kBusy,
                "the migration has not been confirmed: see that millpond-libvirt runs");
  }
  probe("host.unconfirmed_write_refused");
  throw Error(Code::kDenied,
              "the VM has not finished migrating here, so it may not write this disk. Do not copy "
              "it in the migration, and see that millpond-libvirt runs");
}

Task<> Visit::arrive() {
  co_await await_confirmation();
  const Semaphore::Permit turn = co_await arriving_.acquire();
  if (client_) co_return;
  try {
    client_ = co_await serve_(co_await disks_.take_by_migration(disk_, migration_, gone_));
  } catch (const Error& error) {
    // Whatever the cause, it closes the connection, and the client is told when it reconnects.
    throw Error(Code::kBusy, "{}", error.what());
  }
  arrived_.set();
}

// A reader shares the disk with those whom its arrival would cut off.
Task<> Visit::check_may_write() {
  if (use_->attachment().role() != pb::Attachment::READER) co_return;
  meta::Reader reader(meta_, meta::Urgency::kUrgent);
  const auto disk = co_await reader.get(meta::disks() / disk_);
  if (disk && meta::has_source(disk->record, use_->attachment())) {
    throw Error(Code::kDenied, "disk {} is in use on another host too", disk->record.name());
  }
}

// The disk can take the write's checksum only afterwards.
Task<> Visit::arrive_with(ByteSpan data) {
  const uint32_t before = checksum(data);
  co_await check_may_write();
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
  if (!client_) co_await arrive_with({});
  co_await client_->zero(offset, length);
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
    const pb::Attachment* own = meta::find_attachment(disk, use_->attachment().client());
    if (own == nullptr || !meta::is_in_use(disk, *own)) co_return;
    if (meta::has_source(disk, *own)) source_seen_at_ = env.now();
    if (const auto* source = meta::find_resumable_source(disk, migration_))
      resumable_source_ = *source;
    if (!own->unconfirmed()) use_->confirmed.set();
    if (meta::is_active(disk, *own)) {
      use_->confirmed.set();
    } else if (own->unconfirmed() || meta::has_source(disk, *own)) {
      continue;
    }
    probe("host.followed_departed_source");
    co_await attempt(arrive());
  }
  co_await client_->revoked();
}

void Visit::disconnected(nbd::Parting parting) {
  gone_.set();
  use_->note_parting(parting);
  if (client_) client_->disconnected(parting);
}

Task<pb::VisitData> read_for_visitor(OwnedDisks& disks, pb::VisitOrder order) {
  const auto owned = co_await disks.visited(order.disk(), order.migration());
  probe("host.read_for_visitor");
  pb::VisitData reply;
  uint32_t sum = 0;
  for (const Bytes& piece : co_await owned->disk->read(order.offset(), order.length())) {
    sum = checksum(piece, sum);
    reply.mutable_data()->append(piece.text());
  }
  reply.set_checksum(sum);
  co_return reply;
}

Task<pb::VisitRuns> allocation_for_visitor(OwnedDisks& disks, pb::VisitOrder order) {
  const auto owned = co_await disks.visited(order.disk(), order.migration());
  pb::VisitRuns reply;
  for (const nbd::Run& run : co_await owned->disk->allocation(order.offset(), order.length())) {
    pb::VisitRuns::Run& added = *reply.add_runs();
    added.set_length(run.length);
    added.set_hole(run.hole);
  }
  co_return reply;
}

}  // namespace millpond::host
