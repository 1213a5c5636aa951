#include "manager/commands/bulk_snapshots.h"

#include <absl/cleanup/cleanup.h>

#include "manager/commands/commands.h"
#include "manager/commands/disk_pages.h"
#include "manager/commands/group_snapshot.h"
#include "protocol/admin/client.h"
#include "protocol/control/freezes.h"
#include "protocol/meta/attachments.h"
#include "protocol/meta/stopped_vms.h"
#include "protocol/meta/tenants.h"
#include "protocol/meta/vms.h"
#include "runtime/base/mix.h"
#include "runtime/base/outcome.h"
#include "runtime/base/pieces.h"
#include "runtime/base/probe.h"
#include "runtime/io/sync.h"

namespace millpond::manager {
namespace {

// A snapshot's commit shares a queue with takeovers', and an attached disk's is followed by a
// destage. So a takeover finds less than one batch ahead of it, and the destages come as a stream.
constexpr size_t kSnapshotsInFlight = 48;
constexpr Duration kBetweenSnapshots = 1250us;
// Long enough for a silent host's disks to be taken over.
constexpr Duration kPatienceWithAHost = 10s;
constexpr Duration kPauseAfterNoAnswer = 200ms;
// The first may be a disk that is stuck by itself.
constexpr int kFailuresToGiveUp = 2;

struct Chosen {
  std::string name;
  Result<pb::Disk> disk;
};

// As of the command's beginning. A prefix leaves out the disks that imports are filling.
Task<std::vector<Chosen>> choose_disks(Context& context, const pb::EachDiskRequest& request) {
  meta::check_name(request.snapshot());
  const pb::DiskChoice& choice = request.disks();
  const std::array ways{!choice.names().empty(), !choice.prefix().empty(), choice.all()};
  if (std::ranges::count(ways, true) != 1) {
    throw Error(Code::kInvalid, "choose the disks in one way: by names, by a prefix, or all");
  }
  std::vector<Chosen> chosen;
  if (!choice.names().empty()) {
    auto disks = co_await resolve_all(context, request.intent(), to_vector(choice.names()));
    for (int i = 0; i < choice.names_size(); ++i) {
      chosen.push_back({choice.names(i), std::move(disks[i])});
    }
    co_return chosen;
  }
  pb::ListDisksRequest listing;
  if (!choice.all()) {
    listing.set_tenant(std::string(meta::tenant_of(choice.prefix())));
    listing.set_prefix(meta::full_name(listing.tenant(), choice.prefix()));
  }
  meta::Reader reader(context.meta, meta::Urgency::kNormal, request.intent().revision());
  for (pb::Disk& disk : co_await lasting_disks(reader, std::move(listing))) {
    chosen.push_back({disk.name(), std::move(disk)});
  }
  if (chosen.empty() && !choice.all() && !choice.prefix().ends_with(':')) {
    throw Error(Code::kNotFound, "no disk's name starts with {}; `millpond disk ls` lists them",
                choice.prefix());
  }
  co_return chosen;
}

// Whether each has a snapshot of that name, at `revision`.
Task<std::vector<bool>> find_snapshots(Context& context, const std::vector<Chosen>& chosen,
                                       std::string snapshot, Revision revision) {
  std::vector<meta::Key<pb::Snapshot>> keys;
  keys.reserve(chosen.size());
  for (const auto& [name, disk] : chosen) {
    keys.push_back(meta::snapshots(disk ? disk->id() : 0) / snapshot);
  }
  meta::Reader reader(context.meta, meta::Urgency::kNormal, revision);
  std::vector<bool> found;
  for (const auto& each : co_await reader.get_all(std::move(keys)))
    found.push_back(each.has_value());
  co_return found;
}

void set_failure(pb::Outcome& outcome, const Error& error) {
  outcome.set_code(static_cast<uint32_t>(error.code()));
  outcome.set_error(error.what());
}

// A writer of one of the disks whose process may have a guest to freeze. Null if there is none.
const pb::Attachment* find_guest(const std::vector<pb::Disk>& disks) {
  for (const pb::Disk& disk : disks) {
    const pb::Attachment* writer = meta::find_writer(disk);
    if (writer != nullptr && writer->kind() != pb::Attachment::TOOL &&
        (writer->client().has_process() || !meta::is_hidden(*writer))) {
      return writer;
    }
  }
  return nullptr;
}

// Disks queue by host, so that a host which does not answer holds up only its own.
class BulkSnapshot {
 public:
  BulkSnapshot(Context& context, const pb::EachDiskRequest& request, bool freezes = false)
      : context_(context), request_(request), freezes_(freezes) {}

  void add(pb::Disk disk, bool is_new, pb::Outcome& outcome) {
    ++jobs_;
    Queue& queue = queues_[disk.owner()];
    queue.jobs.push_back({{std::move(disk)}, is_new, {&outcome}});
  }

  // To the job of its VM's other disks, if there is one. A failover may have left each with another
  // owner. A process that hides several VMs gets one instant for all of each tenant's.
  void add_with_its_vm(pb::Disk disk, pb::Outcome& outcome) {
    const pb::Attachment* writer = meta::find_writer(disk);
    if (writer == nullptr || meta::vm_of(*writer).pid() == 0)
      return add(std::move(disk), true, outcome);
    const pb::Process& vm = meta::vm_of(*writer);
    Queue& own = queues_[writer->client().host()];
    const std::string tenant(meta::is_hidden(*writer) ? meta::tenant_of(disk.name()) : "");
    const auto [place, is_first] =
        places_.try_emplace({vm.boot(), vm.pid(), vm.started(), tenant}, &own, own.jobs.size());
    if (is_first) {
      ++jobs_;
      own.jobs.push_back({.is_new = true});
    }
    Job& job = place->second.first->jobs[place->second.second];
    job.disks.push_back(std::move(disk));
    job.outcomes.push_back(&outcome);
  }

  Task<> run() {
    std::vector<Task<>> workers;
    for (auto& [host, queue] : queues_) {
      for (size_t i = 0; i < ceil_div(kSnapshotsInFlight * queue.jobs.size(), jobs_); ++i) {
        workers.push_back(work_through(queue));
      }
    }
    co_await run_all(context_.env(), std::move(workers));
    if (!context_.attempt.in_doubt || !context_.attempt.era) co_return;
    // What went unanswered must not take effect after the command.
    probe("manager.bulk_snapshot_ended_era");
    co_await meta::start_era(context_.meta, meta::calendar_of(context_.attempt.era->number));
    context_.attempt.in_doubt = false;
  }

 private:
  struct Job {
    std::vector<pb::Disk> disks{};  // one, or a VM's
    bool is_new = false;            // they have no snapshot of that name yet
    std::vector<pb::Outcome*> outcomes{};
  };
  struct Queue {
    void note_answer() {
      give_up_at = kNever;
      failures = 0;
    }

    std::vector<Job> jobs;
    size_t next = 0;
    Time give_up_at = kNever;
    int failures = 0;  // of disks in a row
    std::string failure;
  };

  Task<> work_through(Queue& queue) {
    while (queue.next < queue.jobs.size()) {
      const Job& job = queue.jobs[queue.next++];
      const Result<> taken = co_await attempt(take_frozen(queue, job));
      if (taken) continue;
      if (taken.error().code() == Code::kFenced) throw Error(taken.error());
      for (pb::Outcome* outcome : job.outcomes) {
        if (taken.error().code() == Code::kExists && request_.skip_existing()) {
          outcome->set_warning(outcome->name() + " was there already, and is left as it is");
        } else {
          set_failure(*outcome, taken.error());
        }
      }
    }
  }

  // A guest that hears no more thaws by itself.
  Task<> take_frozen(Queue& queue, const Job& job) {
    const pb::Attachment* guest = find_guest(job.disks);
    if (!freezes_ || guest == nullptr || queue.failures >= kFailuresToGiveUp) {
      co_return co_await take(queue, job);
    }
    pb::Freeze order;
    order.set_id(meta::new_id(context_.env()));
    *order.mutable_vm() = meta::vm_of(*guest);
    const auto tell = [&](auto method, Duration patience) {
      return attempt(with_timeout(context_.env(), patience,
                                  context_.hosts.order(guest->client().host(), method, order)));
    };
    const Time give_up_at = std::min(queue.give_up_at, context_.env().now() + kPatienceWithAHost);
    Result<> held = co_await tell(control::kFreezeGuest, control::kPatienceWithAgent);
    // As for a manager that has just started, and has yet to hear of the host.
    while (!held && held.error().code() == Code::kUnavailable &&
           context_.env().now() < give_up_at) {
      co_await context_.env().sleep(kPauseAfterNoAnswer);
      order.set_id(meta::new_id(context_.env()));
      held = co_await tell(control::kFreezeGuest, control::kPatienceWithAgent);
    }
    const Result<> taken = co_await attempt(take(queue, job));
    if (held) held = co_await tell(control::kThawGuest, kPatienceWithAHost);
    unwrap(taken);
    if (held) co_return;
    for (pb::Outcome* outcome : job.outcomes) outcome->set_warning(held.error().what());
  }

  Task<> take(Queue& queue, const Job& job) {
    Env& env = context_.env();
    if (queue.failures >= kFailuresToGiveUp && job.is_new) {
      throw Error(Code::kUnavailable, "{}", queue.failure);
    }
    for (bool tried = false;; tried = true) {
      const Result<> taken = co_await attempt(try_in_turn(job));
      if (taken || taken.error().code() != Code::kUnavailable) {
        if (job.is_new) queue.note_answer();
        if (taken) co_return;
        throw tried ? left_open(taken.error()) : taken.error();
      }
      context_.attempt.in_doubt = true;
      queue.failure = taken.error().what();
      queue.give_up_at = std::min(queue.give_up_at, env.now() + kPatienceWithAHost);
      if (env.now() >= queue.give_up_at) {
        ++queue.failures;
        throw left_open(taken.error());
      }
      co_await env.sleep(kPauseAfterNoAnswer);
    }
  }

  Task<> try_in_turn(const Job& job) {
    const Semaphore::Permit permit = co_await in_flight_.acquire();
    if (job.is_new && !job.disks[0].owner().empty()) {
      next_turn_ =
          std::max(next_turn_ + std::ssize(job.disks) * kBetweenSnapshots, context_.env().now());
      co_await context_.env().sleep_until(next_turn_);
    }

    Context own = context_;
    own.attempt.in_doubt = false;
    const absl::Cleanup share_doubt = [&] { context_.attempt.in_doubt |= own.attempt.in_doubt; };
    if (own.attempt.requester != nullptr) {
      own.attempt.cut_by =
          std::max(own.attempt.cut_by, own.attempt.requester->last_heard() + admin::kCutWindow);
    }
    if (job.disks.size() > 1) co_return co_await take_together(own, job);
    pb::SnapshotRequest one;
    *one.mutable_intent() = request_.intent();
    one.mutable_intent()->set_id(intent_for(job.disks[0].id(), request_.intent().id()));
    co_await with_timeout(
        context_.env(), kPatienceWithAHost,
        snapshot_resolved(own, std::move(one), job.disks[0], request_.snapshot()));
  }

  // One commit has room for no more.
  Task<> take_together(Context& own, const Job& job) {
    for (const auto some : in_pieces(job.disks, kMostDisksAtOnce)) {
      std::vector<SnapshotWanted> wanted;
      for (const pb::Disk& disk : some) {
        wanted.push_back(
            {disk, request_.snapshot(), intent_for(disk.id(), request_.intent().id())});
      }
      co_await with_timeout(context_.env(), kPatienceWithAHost,
                            snapshot_together(own, std::move(wanted)));
    }
  }

  Context& context_;
  const pb::EachDiskRequest& request_;
  const bool freezes_;
  std::map<std::string, Queue> queues_;
  // Of each VM's job.
  std::map<std::tuple<std::string, uint32_t, uint64_t, std::string>, std::pair<Queue*, size_t>>
      places_;
  size_t jobs_ = 0;
  Semaphore in_flight_{kSnapshotsInFlight};
  Time next_turn_{};
};

}  // namespace

uint64_t intent_for(DiskId disk, uint64_t intent) { return mix(intent, disk) | 1; }

Task<std::vector<pb::Disk>> lasting_disks(meta::Reader& reader, pb::ListDisksRequest listing) {
  std::set<DiskId> temporary;
  for (const auto& mark : co_await reader.list(meta::temporaries())) {
    if (!mark.record.snapshot()) temporary.insert(mark.record.disk());
  }
  DiskPage page = co_await read_disk_page(reader, std::move(listing));
  std::erase_if(page.disks, [&](const pb::Disk& disk) { return temporary.contains(disk.id()); });
  co_return std::move(page.disks);
}

Task<pb::Outcomes> snapshot_vms(Context& context, uint64_t intent, std::vector<pb::Disk> disks,
                                std::string snapshot, bool freezes) {
  pb::EachDiskRequest request;
  request.mutable_intent()->set_id(intent);
  request.set_snapshot(std::move(snapshot));
  pb::Outcomes outcomes;
  BulkSnapshot bulk(context, request, freezes);
  for (pb::Disk& disk : disks) bulk.add_with_its_vm(std::move(disk), *outcomes.add_outcomes());
  co_await bulk.run();
  co_return outcomes;
}

Task<pb::Outcomes> snapshot_each(Context& context, pb::EachDiskRequest request) {
  pb::Outcomes outcomes;
  BulkSnapshot bulk(context, request);
  std::vector<Chosen> chosen = co_await choose_disks(context, request);
  const std::vector<bool> found = co_await find_snapshots(context, chosen, request.snapshot(), 0);
  for (size_t i = 0; i < chosen.size(); ++i) {
    auto& [name, disk] = chosen[i];
    pb::Outcome& outcome = *outcomes.add_outcomes();
    outcome.set_name(name + "@" + request.snapshot());
    if (disk) {
      bulk.add(std::move(*disk), !found[i], outcome);
    } else {
      set_failure(outcome, disk.error());
    }
  }
  co_await bulk.run();
  co_return outcomes;
}

Task<pb::Outcomes> remove_from_each(Context& context, pb::EachDiskRequest request) {
  const std::vector<Chosen> chosen = co_await choose_disks(context, request);
  const std::vector<bool> found =
      co_await find_snapshots(context, chosen, request.snapshot(), request.intent().revision());
  pb::RemoveRequest removal;
  *removal.mutable_intent() = request.intent();
  removal.set_force(request.force());
  for (size_t i = 0; i < chosen.size(); ++i) {
    // A name that no disk has is left for the removal to refuse.
    if (found[i] || !chosen[i].disk) removal.add_names(chosen[i].name + "@" + request.snapshot());
  }
  co_return co_await remove_snapshots(context, std::move(removal));
}

}  // namespace millpond::manager
