#include "sim/cluster/log_replacer.h"

#include "protocol/admin/methods.h"
#include "protocol/meta/keys.h"
#include "runtime/base/probe.h"

namespace millpond::sim {

LogReplacer::LogReplacer(Env& env, Cluster& cluster, admin::Client& admin)
    : env_(env), cluster_(cluster), admin_(admin), tasks_(env) {
  tasks_.spawn(run());
}

bool LogReplacer::waits(const Member& node, size_t drive) {
  // A format that a power cut has undone leaves zeros that take space.
  const bool is_blank = node.log(drive).peek(0, kBlockBytes) == Bytes::zeros(kBlockBytes);
  if (left_waiting.contains(&node) || !is_blank) return false;
  if (node.pool(drive).allocated_bytes() == 0 && !given_up.contains(&node)) return false;
  return std::ranges::any_of(cluster_.store().records(meta::nodes()), [&](const pb::Node& record) {
    return record.name() == node.drives[drive].name && !record.may_format_log();
  });
}

Task<> LogReplacer::run() {
  for (;; co_await env_.sleep(100ms)) {
    for (const Member* node : cluster_.members(Role::kNode)) {
      for (size_t i = 0; i < node->drives.size(); ++i) {
        if (!waits(*node, i)) continue;
        pb::MemberRequest request;
        request.set_name(node->drives[i].name);
        if (co_await attempt(admin_.call(admin::kReplaceLog, request))) probe("sim.log_replaced");
      }
    }
  }
}

}  // namespace millpond::sim
