#include "host/disk/transit.h"

#include "host/disk/disk.h"

namespace millpond::disk {

// The chain is from a revision at which the disk was ours, and the map that comes later has all
// that was committed by then. So it is as good as one from Stack::load.
Task<> Expected::prepare(pb::Layer filling) {
  context_.pool.connect_ahead();
  co_await context_.links.wait_for_log_set();
  std::vector names{keys::name_of(record_)};
  keys::collect(filling, names);
  co_await obtain_keys(context_, std::move(names));
  chain_ = co_await load_chain(context_, filling.parent(), [this] { return read_while_owner(); });
}

Task<meta::Reader> Expected::read_while_owner() {
  meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
  const auto found = co_await reader.get(meta::disks() / record_.id());
  if (!found || found->record.term() != record_.term()) {
    throw Error(Code::kFenced, "disk {} has changed hands", record_.name());
  }
  co_return reader;
}

bool Disk::may_move() const {
  return !has_ended() && !leaving_ && !is_on_detour() && record().cuts().empty() &&
         !destager_.is_failing();
}

Task<Quiescence> Disk::keep_still() {
  Semaphore::Permit destage = co_await destager_.exclude();
  Ownership::Lock lock = co_await ownership_.lock();
  co_return {std::move(destage), std::move(lock)};
}

bool Disk::is_ready_to_move(const pb::Layer& expected) const {
  return may_move() && appender_->numbered() == appender_->acknowledged() && straight_.is_idle() &&
         filling().id() == expected.id() && filling().parent() == expected.parent();
}

Transit Disk::pack() {
  ownership_.end(Error(Code::kStale, "disk {} has moved to another loop", record().name()));
  return {.claim = {.disk = {record(), revision()}, .layers = {stack_.filling()}},
          .tail = std::move(tail_),
          .epochs_drafted = ownership_.epochs_drafted(),
          .next_segment = stack_.next_segment(),
          .straight = straight_.names(),
          .inherited_or_destaged = appender_->inherited_or_destaged(),
          .figures = figures(),
          .boot = boots_.pack()};
}

Disk::Disk(Context& context, Transit transit, const Expected& expected)
    : Disk(context, std::move(transit.claim), std::move(transit.tail)) {
  ownership_.epochs_drafted() = transit.epochs_drafted;
  stack_.next_segment() = transit.next_segment;
  stack_.set_view({context.pages, filling()}, expected.chain());
  straight_.go_on_from(std::move(transit.straight));
  meter_.go_on_from(transit.figures);
  boots_.go_on_from(std::move(transit.boot));
  tasks_.spawn(destager_.run());
  // A log would ask for these records only where they came from.
  destager_.hurry();
  begin_serving();
  appender_->inherited_or_destaged() = transit.inherited_or_destaged;
}

}  // namespace millpond::disk
