#include "manager/commands/attach_reads.h"

#include "manager/placement/takeover_reads.h"
#include "protocol/cluster/level.h"
#include "protocol/meta/attachments.h"
#include "runtime/base/probe.h"
#include "runtime/io/sync.h"

namespace millpond::manager {
namespace {

constexpr Duration kVerdictPatience = kSilence + 500ms;
constexpr Duration kBetweenLooksAtAHost = 20ms;

std::set<std::string> hosts_left_by(const pb::Disk& disk, const std::string& to) {
  std::set<std::string> hosts = hosts_of_clients(disk, to);
  if (!disk.owner().empty() && disk.owner() != to) hosts.insert(disk.owner());
  return hosts;
}

Task<> note_sign_of_life(Context& context, std::string host, Promise<> alive) {
  if (co_await attempt(context.hosts.ask(host, control::kFindClients, {}))) alive.set();
}

Task<std::vector<pb::Excerpt>> read_excerpts(Context& context, std::span<const Move> moves) {
  meta::Reader reader(context.meta, meta::Urgency::kUrgent);
  // Once etcd has named the revision, the records come from memory.
  if (moves.size() > meta::kMaxOperations) co_await reader.read({});
  std::vector<meta::Key<pb::Disk>> keys;
  for (const Move& move : moves) keys.push_back(meta::disks() / move.disk.id());
  auto present = co_await reader.get_all(std::move(keys));
  std::vector<Takeover> takeovers;
  for (size_t i = 0; i < moves.size(); ++i) {
    if (!present[i]) continue;
    Takeover& takeover = takeovers.emplace_back(std::move(*present[i]));
    const pb::Disk& disk = takeover.disk.record;
    takeover.needs_claim = disk.owner() != moves[i].to;
    for (const std::string& host : hosts_left_by(disk, moves[i].to)) {
      takeover.other_keys.push_back((meta::hosts() / host).text);
    }
    if (const meta::Era& era = context.attempt.era; era && takeover.needs_claim) {
      takeover.other_keys.push_back(meta::era_key(meta::calendar_of(era->number)).text);
    }
  }
  std::vector<pb::Excerpt> found = co_await read_for_takeovers(reader, std::move(takeovers));
  std::vector<pb::Excerpt> excerpts(moves.size());
  for (size_t i = 0, next = 0; i < moves.size(); ++i) {
    if (present[i]) excerpts[i] = std::move(found[next++]);
  }
  co_return excerpts;
}

}  // namespace

bool is_in_touch(const Context& context, const std::string& host) {
  const pb::Host* record = context.roster.host(host);
  return record != nullptr && context.liveness.host_up(record->session()) &&
         !context.hosts.is_silent(record->session());
}

Task<> await_verdict(Context& context, std::string host) {
  if (context.roster.host(host) == nullptr) co_return;
  const SessionId session = context.roster.host(host)->session();
  Env& env = context.env();
  const Time began = env.now();
  const Promise<> alive;
  TaskGroup question(env);
  question.spawn(note_sign_of_life(context, host, alive));
  while (!context.hosts.is_silent(session) && env.now() < began + kVerdictPatience) {
    if (co_await attempt(alive.get(env.now() + kBetweenLooksAtAHost))) break;
    // It may be out of only this manager's reach.
    const uint32_t copies = context.roster.records().cluster.copies();
    if (context.liveness.is_loud(session, copies, kSilence - (env.now() - began))) break;
  }
}

std::set<std::string> hosts_of_clients(const pb::Disk& disk, const std::string& but) {
  std::set<std::string> hosts;
  for (const pb::Attachment& each : disk.attachments()) {
    if (meta::is_in_use(disk, each)) hosts.insert(each.client().host());
  }
  hosts.erase(but);
  return hosts;
}

Task<> await_verdicts(Context& context, std::span<const Move> moves) {
  std::set<std::string> hosts;
  for (const Move& move : moves) {
    std::set<std::string> left = hosts_left_by(move.disk, move.to);
    // It may have been lost with those. If not, its order finds a connection ready.
    if (!left.empty() && moves.size() > 1) hosts.insert(move.to);
    hosts.merge(left);
  }
  std::vector<Task<>> waits;
  waits.reserve(hosts.size());
  for (const std::string& host : hosts) waits.push_back(await_verdict(context, host));
  co_await run_all(context.env(), std::move(waits));
}

Task<std::vector<pb::Excerpt>> read_for_attaches(Context& context, std::span<const Move> moves) {
  const std::vector<pb::Excerpt> none(moves.size());
  // A host of 0.8.4 would go on waiting for a clone's image by the order's records, for ever.
  if (context.overview.directory().view().level() < cluster::kTenantsLevel) co_return none;
  Result<std::vector<pb::Excerpt>> found = co_await attempt(read_excerpts(context, moves));
  // One disk's damaged record must not fail the others.
  if (!found && found.error().code() != Code::kUnavailable) co_return none;
  co_return unwrap(std::move(found));
}

pb::Verdict verdict_for(const Context& context, const std::string& host, const pb::Disk& disk,
                        const std::set<std::string>& clients_hosts, Time judged) {
  pb::Verdict verdict;
  const std::optional<int64_t> until = context.hosts.on_clock_of(host, judged + kVerdictLasts);
  if (!until) return verdict;
  verdict.set_until_ns(*until);
  verdict.set_session(context.roster.host(host)->session());
  verdict.mutable_hosts()->Assign(clients_hosts.begin(), clients_hosts.end());
  if (!disk.owner().empty() && context.hosts.is_silent(disk.owner_session())) {
    probe("manager.attach_takes_over");
    verdict.set_owner_session(disk.owner_session());
  }
  return verdict;
}

}  // namespace millpond::manager
