#include "manager/etcd/comparison.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

#include "manager/etcd/kv.pb.h"
#include "protocol/meta/pages.h"
#include "protocol/meta/value.h"
#include "runtime/base/wording.h"

namespace millpond::etcd {
namespace {

constexpr Duration kRollCallTimeout = 5s;
constexpr Duration kPageTimeout = 20s;
constexpr Duration kImageTimeout = 1min;
constexpr int kMostForeignKeys = 100;

// Each joins the first side with whose first member it agrees.
std::vector<Comparison::Members> sides_of(const Comparison::Members& members,
                                          const std::function<bool(size_t, size_t)>& agree) {
  std::vector<size_t> firsts;
  std::vector<Comparison::Members> sides;
  for (size_t i = 0; i < members.size(); ++i) {
    const size_t side =
        std::ranges::find_if(firsts, [&](size_t first) { return agree(first, i); }) -
        firsts.begin();
    if (side == sides.size()) {
      firsts.push_back(i);
      sides.emplace_back();
    }
    sides[side].push_back(members[i]);
  }
  return sides;
}

bool is_same_entry(const pb::Entry& a, const pb::Entry& b) {
  return a.key() == b.key() && a.revision() == b.revision() && a.value() == b.value();
}

std::string record_named(const std::string& key) {
  return fmt::format("the record {:.120}", absl::CHexEscape(key));
}

}  // namespace

std::optional<std::string> first_difference(const pb::ReadRequest& request, const pb::ReadReply& a,
                                            const pb::ReadReply& b) {
  for (int i = 0; i < request.ranges_size(); ++i) {
    const pb::RangeResult& left = a.results(i);
    const pb::RangeResult& right = b.results(i);
    const auto [x, y] = std::ranges::mismatch(left.entries(), right.entries(), is_same_entry);
    const bool left_ends = x == left.entries().end();
    const bool right_ends = y == right.entries().end();
    if (!left_ends && !right_ends) return std::min(x->key(), y->key());
    if (!left_ends || !right_ends) return (left_ends ? y : x)->key();
    // Releases of etcd count differently beyond a limit.
    if (left.more() != right.more() || (!left.more() && left.count() != right.count())) {
      return request.ranges(i).begin();
    }
  }
  return std::nullopt;
}

Comparison::Comparison(Env& env, Options options, int rest)
    : env_(env), options_(std::move(options)), rest_(rest) {
  for (const std::string& endpoint : options_.endpoints) {
    gateways_.emplace_back(env, std::vector{endpoint}, options_.credentials,
                           Gateway::Dialect::kGrpc);
  }
}

std::string Comparison::Finding::impasse() const {
  return fmt::format(
      "{}. {} every member with an empty folder, and run `millpond metadata recover`", dispute,
      is_shared ? "Start" : "Start every member, so that most can tell which, or else start");
}

bool Comparison::Finding::all_answer_commits() const {
  return std::ranges::all_of(compared, &Member::answers_commits);
}

Task<Comparison::Sign> Comparison::ask(size_t place, bool by_commit) {
  if (by_commit) {
    const auto answer = co_await send_nothing(gateways_[place], kRollCallTimeout);
    co_return Sign{answer.cluster, answer.member, answer.revision};
  }
  const auto batch = std::make_shared<ReadBatch>();
  pb::ReadRequest nothing;
  batch->try_add(nothing);
  const auto answer =
      co_await send<ReadBatch>(env_, gateways_[place], options_.prefix, batch, kRollCallTimeout);
  co_return Sign{answer.cluster, answer.member, answer.revision};
}

// Of the cluster that most of those that answer belong to.
Task<Comparison::Members> Comparison::find_members() {
  std::vector<Task<Result<Sign>>> calls;
  calls.reserve(2 * gateways_.size());
  for (size_t i = 0; i < gateways_.size(); ++i) {
    for (const bool by_commit : {true, false}) calls.push_back(attempt(ask(i, by_commit)));
  }
  const auto answers = co_await gather(env_, std::move(calls));
  Members members;
  std::vector<uint64_t> cluster_of;
  for (size_t i = 0; i < gateways_.size(); ++i) {
    const bool answers_commits = answers[2 * i].has_value();
    const Result<Sign>& sign = answers[answers_commits ? 2 * i : 2 * i + 1];
    if (!sign) continue;
    members.push_back({i, sign->member, answers_commits});
    cluster_of.push_back(sign->cluster);
  }
  if (members.empty()) co_return members;
  const auto clusters =
      sides_of(members, [&](size_t a, size_t b) { return cluster_of[a] == cluster_of[b]; });
  co_return *std::ranges::max_element(clusters, {}, &Members::size);
}

Task<std::vector<Comparison::Sign>> Comparison::ask_all(const Members& members) {
  std::vector<Task<Sign>> calls;
  calls.reserve(members.size());
  for (const Member& member : members) calls.push_back(ask(member.place, member.answers_commits));
  return gather(env_, std::move(calls));
}

// A member answers a commit only once it has applied all earlier ones, however slow it is. So no
// sound one gives a lower revision than another gave before. The same holds for a read, but for a
// rare one that spans a pause, and run() judges twice.
Task<std::optional<Comparison::Split>> Comparison::split_by_revision(Members members) {
  const std::vector<Sign> before = co_await ask_all(members);
  const std::vector<Sign> after = co_await ask_all(members);
  const auto agree = [&](size_t a, size_t b) {
    return after[a].revision >= before[b].revision && after[b].revision >= before[a].revision;
  };
  Split found{sides_of(members, agree), "their revisions"};
  if (found.sides.size() == 1) co_return std::nullopt;
  co_return found;
}

Task<pb::ReadReply> Comparison::read(Member member, pb::ReadRequest request, std::string prefix) {
  const auto batch = std::make_shared<ReadBatch>();
  batch->try_add(request);
  Result<Answer<pb::ReadReply>> answer =
      co_await attempt(send<ReadBatch>(env_, gateways_[member.place], prefix, batch, kPageTimeout));
  if (answer && answer->member == member.id) co_return std::move(answer->replies.front());
  throw Error(Code::kUnavailable, "the copy at {} could not be compared: {}",
              options_.endpoints[member.place], answer ? "it has rejoined" : answer.error().what());
}

// A record whose key is damaged in its prefix.
Task<std::optional<std::string>> Comparison::find_outside_prefix(Member member) {
  const std::string& prefix = options_.prefix;
  pb::ReadRequest request;
  const std::string lowest(1, '\0');  // as an end, it is past all keys
  for (const auto& [begin, end] : {std::pair(lowest, prefix), std::pair(prefix + '\xff', lowest)}) {
    pb::KeyRange& range = *request.add_ranges();
    range.set_begin(begin);
    range.set_end(end);
    range.set_limit(kMostForeignKeys);
  }
  const pb::ReadReply reply = co_await read(member, request, "");
  for (const pb::RangeResult& result : reply.results()) {
    for (const pb::Entry& entry : result.entries()) {
      if (entry.key().size() <= prefix.size() || !meta::has_checksum(entry)) continue;
      const std::string key = entry.key().substr(prefix.size());
      if (!meta::fails_checksum(key, entry.value())) co_return key;
    }
  }
  co_return std::nullopt;
}

// Each page has a revision of its own, so that no compaction outruns a long comparison.
Task<std::optional<Comparison::Split>> Comparison::split_by_contents(Members members) {
  for (meta::Pages all("");;) {
    const Time began = env_.now();
    pb::ReadRequest request = all.request();
    std::vector<pb::ReadReply> pages;
    pages.push_back(co_await read(members.front(), request, options_.prefix));
    pb::RangeResult& first = *pages.front().mutable_results(0);
    all.turn(first);
    if (first.more() && !first.entries().empty()) {
      request.mutable_ranges(0)->set_end(first.entries().rbegin()->key() + '\0');
      first.set_more(false);
      first.set_count(first.entries_size());
    }
    request.set_revision(pages.front().revision());
    for (size_t i = 1; i < members.size(); ++i) {
      pages.push_back(co_await read(members[i], request, options_.prefix));
    }

    Split found;
    found.sides = sides_of(members, [&](size_t a, size_t b) {
      const std::optional<std::string> key = first_difference(request, pages[a], pages[b]);
      if (key) found.subject = record_named(*key);
      return !key;
    });
    if (found.sides.size() > 1) co_return found;
    for (const pb::Entry& entry : pages.front().results(0).entries()) {
      if (meta::fails_checksum(entry.key(), entry.value())) {
        co_return Split{{members}, record_named(entry.key())};
      }
    }
    if (all.is_over()) break;
    if (members.size() > 1) co_await env_.sleep(rest_ * page_time_.after(env_.now() - began));
  }
  const auto key = co_await find_outside_prefix(members.front());
  if (key) co_return Split{{members}, record_named(*key)};
  co_return std::nullopt;
}

// No other copy shows a lone member's revisions and erasures to be wrong.
Task<std::optional<Comparison::Split>> Comparison::check_database(Member member) {
  std::string reply = co_await gateways_[member.place].call("Maintenance/Snapshot", "",
                                                            kImageTimeout, Sending::kRepeatable);
  const auto find = [bytes = std::make_shared<std::string>(std::move(reply)),
                     prefix = options_.prefix] {
    wire::Image image;
    image.ParseFromString(std::exchange(*bytes, {}));
    return check_last_changes(absl::StrJoin(image.parts(), ""), prefix);
  };
  Result<LastChanges> changes = co_await attempt(compute(env_, find));
  sound_records_.reset();
  // etcd has read every page at its start, so one that is not understood here is no evidence.
  if (!changes) co_return std::nullopt;
  sound_records_ = std::move(changes->sound);
  const std::optional<std::string>& key = changes->damaged;
  if (!key) co_return std::nullopt;
  co_return Split{{{member}}, "the last change of " + record_named(*key)};
}

Task<std::optional<Comparison::Split>> Comparison::split(Members members) {
  if (members.size() == 1 && gateways_.size() == 1) {
    std::optional<Split> found = co_await split_by_contents(members);
    if (!found) found = co_await check_database(members.front());
    co_return found;
  }
  if (members.size() < 2) co_return std::nullopt;
  if (std::optional<Split> found = co_await split_by_revision(members)) co_return found;
  co_return co_await split_by_contents(members);
}

std::string Comparison::addresses_of(const Members& members) const {
  return absl::StrJoin(members, " and ", [&](std::string* to, const Member& member) {
    *to += options_.endpoints[member.place];
  });
}

Comparison::Finding Comparison::shared_damage(Members compared, const Split& damage) const {
  return {.compared = std::move(compared),
          .dispute = fmt::format("{} is damaged in etcd at {}", damage.subject,
                                 addresses_of(damage.sides.front())),
          .is_shared = true};
}

Task<Comparison::Finding> Comparison::check(Member member) {
  const Members alone{member};
  const std::optional<Split> found = co_await split_by_contents(alone);
  co_return found ? shared_damage(alone, *found) : Finding{.compared = alone};
}

Task<Comparison::Finding> Comparison::judge(Members members) {
  Finding finding{.compared = members};
  const std::optional<Split> found = co_await split(members);
  if (!found) co_return finding;
  if (found->sides.size() == 1) co_return shared_damage(members, *found);
  const auto describe = [&](std::string* to, const Members& side) { *to += addresses_of(side); };
  finding.dispute =
      fmt::format("etcd at {} in {}, so one copy is damaged",
                  absl::StrJoin(found->sides, " differs from etcd at ", describe), found->subject);
  const Members& most = *std::ranges::max_element(found->sides, {}, &Members::size);
  if (2 * most.size() <= gateways_.size()) co_return finding;
  if (const std::optional<Split> within = co_await split(most)) {
    co_return within->sides.size() == 1 ? shared_damage(members, *within) : finding;
  }
  finding.majority = most;
  for (const Members& side : found->sides) {
    if (&side != &most) finding.outvoted.insert(finding.outvoted.end(), side.begin(), side.end());
  }
  co_return finding;
}

// Damage lasts. What all members being put back in the middle of a comparison shows does not.
Task<Comparison::Finding> Comparison::run() {
  const Finding first = co_await judge(co_await find_members());
  if (first.dispute.empty()) co_return first;
  co_return co_await judge(first.compared);
}

}  // namespace millpond::etcd
