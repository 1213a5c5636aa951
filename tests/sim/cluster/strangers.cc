#include "sim/cluster/strangers.h"

#include "runtime/base/probe.h"
#include "sim/checker/admission.h"
#include "sim/cluster/machine.h"

namespace millpond::sim {

namespace {

std::optional<Target> plain_name(Stage& stage) {
  const History& history = stage.history;
  if (history.disks.empty()) return std::nullopt;
  Target target{.disk = stage.random.below(history.disks.size()),
                .host = stage.random.below(stage.plan.hosts)};
  if (!history.snapshots.empty() && stage.random.chance(0.3)) {
    target.snapshot = stage.random.below(history.snapshots.size());
    target.disk = history.snapshots[*target.snapshot].disk;
  }
  return target;
}

// One of the latest that were given out: on another host, after its end, or after its opening.
std::optional<Target> anothers_name(Stage& stage) {
  const History& history = stage.history;
  if (history.attachments.empty()) return std::nullopt;
  const size_t index = history.attachments.size() - 1 -
                       stage.random.below(std::min<size_t>(history.attachments.size(), 8));
  const History::Attachment& given = history.attachments[index];
  Target target{.disk = given.disk, .host = given.host, .attachment = index};
  if (given.kind == History::Attachment::kSnapshot) {
    const auto named = std::ranges::find_if(history.snapshots, [&](const auto& each) {
      return given.name.starts_with(each.name + "~");
    });
    if (named == history.snapshots.end() || stage.plan.hosts == 1 || stage.plan.upgrades)
      return std::nullopt;
    target.snapshot = named - history.snapshots.begin();
  }
  if (target.snapshot || stage.random.chance(0.2)) {
    target.host = (given.host + 1) % stage.plan.hosts;
    return target;
  }
  const auto first = std::ranges::find_if(history.sessions, [&](const History::Session& session) {
    return history.attachment_of(session.client) == &given;
  });
  const bool was_opened = first != history.sessions.end();
  if (was_opened) target.route = history.clients[*first->client].route;
  if (was_ended_by_command(history, given, stage.tick())) {
    probe("sim.stranger_tried_ended_name");
    return target;
  }
  const bool has_pid_file = given.name == history.disks[given.disk].name;
  if (!was_opened && !has_pid_file) return std::nullopt;
  if (given.kind != History::Attachment::kVm) target.route = kOtherUser;
  return target;
}

Task<> intrude(Stage& stage, Target target) {
  Machine machine(stage, target);
  // A tool's name may be printed again meanwhile, and is then for whoever opens it first.
  const History::Attachment* named = stage.history.attachment_of(machine.index());
  machine.record().stranger = named == nullptr || named->kind != History::Attachment::kTool;
  machine.record().proxied = false;
  co_await machine.try_to_open();
}

}  // namespace

Task<> send_strangers(Stage& stage) {
  TaskGroup strangers(stage.env);
  while (!stage.calm) {
    co_await stage.idle(stage.plan.stranger_gap);
    const std::optional<Target> target =
        stage.random.chance(0.3) ? plain_name(stage) : anothers_name(stage);
    if (target) strangers.spawn(intrude(stage, *target));
  }
  co_await strangers.join();
}

}  // namespace millpond::sim
