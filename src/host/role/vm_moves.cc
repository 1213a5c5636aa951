#include "host/role/vm_moves.h"

#include "protocol/cluster/level.h"
#include "protocol/meta/migration.h"
#include "protocol/meta/vms.h"
#include "runtime/base/probe.h"

namespace millpond::host {
namespace {

using VersionedDisk = meta::Versioned<pb::Disk>;

// `first`, and those of the VM's other disks that its source still has.
Task<std::vector<VersionedDisk>> read_disks_of(meta::Reader& reader, VersionedDisk first,
                                               pb::Process source) {
  std::vector disks = co_await meta::read_companions(reader, first.record);
  std::erase_if(disks, [&](const VersionedDisk& other) {
    return std::ranges::none_of(other.record.attachments(), [&](const pb::Attachment& each) {
      return meta::is_active(other.record, each) &&
             meta::is_same_process(each.client().process(), source);
    });
  });
  disks.insert(disks.begin(), std::move(first));
  co_return disks;
}

bool awaits(const pb::Process& destination, const VersionedDisk& disk) {
  const pb::Attachment* next = meta::find_next(disk.record);
  return next != nullptr && meta::is_same_process(next->client().process(), destination);
}

}  // namespace

Task<pb::Done> VmMoves::hand_over(pb::DetachOrder order) {
  co_await loops_.on_loop_of(order.disk(), [order](Loop& loop) {
    return loop.disks.await_source(order.disk(), order.migration());
  });
  // Writes must wait for the outcome of a commit even if the caller does not.
  const Promise<> done;
  tasks_.spawn(relay(decide({order.disk(), order.migration(), ++tickets_}), done));
  co_await done.get();
  co_return {};
}

// Only a later commit, or a change of the records, shows that an undecided one cannot still come.
Task<> VmMoves::decide(Move move) {
  Result<bool> decided = co_await attempt(try_to_decide(move));
  while (decided ? !*decided : move.may_have_committed) {
    co_await loops_.first().context.env.sleep(10ms);
    decided = co_await attempt(try_to_decide(move));
  }
  for (const Remote<Loop>& loop : common_->loops) {
    loop.tell([ticket = move.ticket](Loop& there) { there.disks.resume_writes(ticket); });
  }
  unwrap(decided);
}

// A disk that this host claims after the records have been read fails the commit.
Task<bool> VmMoves::try_to_decide(Move& move) {
  const disk::Context& context = loops_.first().context;
  meta::Reader reader(context.meta, meta::Urgency::kUrgent);
  const auto first = co_await reader.get(meta::disks() / move.disk);
  if (!first) co_return true;
  const auto* resumable = meta::find_resumable_source(first->record, move.migration);
  const auto* source = resumable != nullptr ? resumable : meta::find_writer(first->record);
  if (source == nullptr || source->client().host() != context.host) co_return true;
  std::vector disks =
      co_await (resumable != nullptr ? read_disks_of(reader, *first, source->client().process())
                                     : meta::read_movers(reader, *first, move.migration));
  if (disks.empty()) co_return true;
  const pb::Process destination =
      meta::find_destination(first->record, move.migration)->client().process();

  std::map<DiskId, meta::LastRecord> last;
  for (const VersionedDisk& disk : disks) {
    move.refs.push_back(common_->places->ref(disk.record.id()));
    last[disk.record.id()] = co_await loops_.on_loop_of(
        disk.record.id(), [record = disk.record, ticket = move.ticket](Loop& loop) {
          return loop.disks.suspend_writes(record, ticket);
        });
  }
  const bool has_left = resumable == nullptr || meta::has_left(context.env, *source);
  if (!has_left && !move.may_have_committed) throw source_may_run(context.host);
  const bool moves = resumable == nullptr ||
                     (has_left && std::ranges::all_of(disks, std::bind_front(awaits, destination)));

  for (VersionedDisk& disk : disks) {
    pb::Disk& record = disk.record;
    if (moves) {
      meta::finish_migration(record, record.migration().id(), last[record.id()],
                             context.directory.view().level() >= cluster::kRecordedFactsLevel);
    } else if (record.id() == move.disk || awaits(destination, disk)) {
      meta::call_off(record, record.migration().id());
    }
  }
  const auto done = co_await attempt(meta::commit_together(context.meta, std::move(disks)));
  move.may_have_committed |= !done && done.error().code() == Code::kUndecided;
  if (moves && done && *done) probe("host.handed_vm_over");
  co_return unwrap(done);
}

}  // namespace millpond::host
