#include "host/disk/log_data.h"

#include "host/appender/fetch.h"
#include "host/appender/survey.h"
#include "runtime/base/probe.h"

namespace millpond::disk {
namespace {

constexpr Duration kRereadPause = 50ms;

void check_in_log(const Tenure& tenure, Seq seq) {
  tenure.check();
  if (seq > tenure.record().destaged()) return;
  probe("disk.log_read_overtaken");
  throw Error(Code::kStale, "the record has been destaged");
}

Task<bool> all_gone(Context& context, const std::set<NodeId>& nodes) {
  const auto listed = [&](NodeId node) { return context.links.directory().node(node) != nullptr; };
  if (std::ranges::any_of(nodes, listed)) co_return false;
  const std::set<NodeId> registered = co_await appender::registered_nodes(context.meta);
  co_return std::ranges::none_of(nodes, [&](NodeId node) { return registered.contains(node); });
}

}  // namespace

Task<> load_data(Context& context, Tenure& tenure, TailRecords& records) {
  std::map<Seq, uint64_t> missing;
  for (const auto& [seq, record] : records) {
    if (record.only_in_log()) missing.emplace(seq, record.range.length);
  }
  while (!missing.empty()) {
    check_in_log(tenure, missing.begin()->first);
    probe("disk.read_from_log");
    const Revision asked_at = tenure.revision();
    appender::Fetched fetched = co_await appender::fetch(context.links, tenure.record(), missing);
    for (auto& [seq, data] : fetched.data) {
      records.at(seq).data = std::move(data);
      missing.erase(seq);
    }
    if (fetched.complete) break;

    const Seq first = missing.begin()->first;
    check_in_log(tenure, first);
    if (co_await all_gone(context, fetched.unreachable)) {
      // The logs also drop a record after a commit whose answer is late, or after a takeover.
      co_await tenure.refresh(co_await tenure.lock());
      check_in_log(tenure, first);
      // A takeover's commit moves records to an epoch that this fetch did not know of.
      if (tenure.revision() != asked_at) continue;
      co_await tenure.declare_loss(fmt::format("no node can produce acknowledged write {}", first));
    }
    co_await context.env.sleep(kRereadPause);
  }
}

}  // namespace millpond::disk
