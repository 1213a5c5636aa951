#include "manager/commands/checkpoint.h"

#include "manager/commands/checkpoint.pb.h"
#include "manager/commands/commands.h"
#include "runtime/base/probe.h"
#include "runtime/io/sync.h"

namespace millpond::manager {
namespace {

constexpr Duration kBetweenCheckpoints = 2s;

meta::Key<pb::Checkpoint> checkpoint_key() { return {"check"}; }

pb::Checkpoint checkpoint_of(uint64_t run, const repair::CheckReport& copies,
                             const cleaner::MapReport& maps) {
  pb::Checkpoint record;
  record.set_run(run);
  record.set_bytes(copies.checked_bytes);
  record.set_mended(copies.mended_segments);
  for (const auto& [node, place] : copies.places) {
    pb::Checkpoint::Place& saved = *record.add_places();
    saved.set_node(node);
    saved.set_group(place.group);
    saved.set_layer(place.segment.layer);
    saved.set_term(place.segment.term);
    saved.set_counter(place.segment.counter);
  }
  record.mutable_faulty_groups()->Assign(copies.faulty_groups.begin(), copies.faulty_groups.end());
  record.set_sound_below(maps.sound_below);
  record.set_sound_layers(maps.sound_layers);
  record.set_layers(maps.layers);
  record.set_layers_left(maps.layers_left);
  return record;
}

Task<> stop_once_gone(Requesters& requesters, uint64_t run, Promise<pb::CheckReport> report) {
  co_await requesters.until_gone(run);
  report.fail(Error(Code::kFenced, "the check was paused for too long; try again"));
}

}  // namespace

Task<> Checkpoint::load() {
  if (request_.run() == 0) co_return;
  meta::Reader reader(meta_);
  const auto found = co_await reader.get(checkpoint_key());
  if (!found) co_return;
  const pb::Checkpoint& record = found->record;
  earlier_run_ = record.run();
  if (record.run() != request_.run() && !request_.resume()) co_return;
  probe("manager.check_resumed");
  copies.checked_bytes = record.bytes();
  copies.mended_segments = record.mended();
  for (const pb::Checkpoint::Place& place : record.places()) {
    copies.places[place.node()] = {place.group(), {place.layer(), place.term(), place.counter()}};
  }
  copies.faulty_groups = {record.faulty_groups().begin(), record.faulty_groups().end()};
  maps.sound_below = record.sound_below();
  maps.sound_layers = record.sound_layers();
}

Task<> Checkpoint::keep_saving() {
  while (true) {
    co_await meta_.env.sleep(kBetweenCheckpoints);
    co_await attempt(replace(true));
  }
}

Task<> Checkpoint::replace(bool keeps) {
  while (request_.run() != 0) {
    meta::Reader reader(meta_);
    const auto found = co_await reader.get(checkpoint_key());
    const uint64_t run = found ? found->record.run() : request_.run();
    if ((run != request_.run() && run != earlier_run_) || (!found && !keeps)) co_return;
    meta::Transaction transaction(meta_);
    transaction.expect(checkpoint_key(), found ? found->revision : 0);
    if (keeps) {
      transaction.put(checkpoint_key(), checkpoint_of(request_.run(), copies, maps));
    } else {
      transaction.erase(checkpoint_key());
    }
    if (co_await transaction.commit()) co_return;
  }
}

Task<pb::CheckReport> check_while_asked(Context& context, Requesters& requesters,
                                        pb::CheckRequest request) {
  const Promise<pb::CheckReport> report;
  TaskGroup tasks(context.env());
  if (request.run() != 0) tasks.spawn(stop_once_gone(requesters, request.run(), report));
  tasks.spawn(relay(check(context, std::move(request)), report));
  co_return co_await report.get();
}

Task<pb::CheckReport> check_progress(Context& context, pb::CheckRequest request) {
  meta::Reader reader(context.meta, meta::Urgency::kAtLeisure);
  const auto found = co_await reader.get(checkpoint_key());
  pb::CheckReport report;
  if (!found || found->record.run() != request.run()) co_return report;
  const pb::Checkpoint& record = found->record;
  report.set_unfinished(true);
  report.set_bytes(record.bytes());
  report.set_mended(record.mended());
  report.set_layers(record.layers());
  report.set_total_layers(record.layers() + record.layers_left());
  uint64_t used = 0;
  for (const pb::NodeView& node : context.overview.directory().view().nodes()) {
    used += node.pool_used_bytes();
  }
  report.set_total_bytes(std::max(used, record.bytes()));
  co_return report;
}

}  // namespace millpond::manager
