#include "manager/etcd/cross_check.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <set>

#include "manager/etcd/membership.h"
#include "runtime/base/probe.h"

namespace millpond::etcd {
namespace {

// How much longer than the first member the second may take, before a third is asked.
constexpr Duration kSlowSecond = 25ms;
constexpr Duration kComparisonInterval = 10min;
constexpr Duration kComparisonPause = 1s;
constexpr Duration kLongestComparisonPause = 1min;
constexpr int kRestPerPage = 3;

}  // namespace

CrossCheck::CrossCheck(Env& env, Options options, Gateway& gateway)
    : env_(env),
      options_(std::move(options)),
      gateway_(gateway),
      compared_in_(options_.endpoints.size()),
      compared_start_(options_.endpoints.size()),
      comparison_(env, options_, kRestPerPage),
      comparer_(env) {
  comparer_.spawn(keep_comparing());
  if (options_.endpoints.size() == 1) return;
  for (const std::string& endpoint : options_.endpoints) {
    members_.emplace_back(env, std::vector{endpoint}, options_.credentials,
                          Gateway::Dialect::kGrpc);
  }
}

void CrossCheck::require_agreement() const {
  if (!dispute_.empty()) throw Error(Code::kUnavailable, "{}", dispute_);
}

Task<CrossCheck::Read> CrossCheck::ask(Hearing& hearing, Gateway& gateway, Revision revision) {
  std::shared_ptr<const ReadBatch> batch = hearing.batch;
  if (revision != 0) batch = std::make_shared<ReadBatch>(batch->at(revision));
  return send<ReadBatch>(env_, gateway, options_.prefix, std::move(batch), hearing.timeout);
}

// Both are asked for their latest revision. If a commit comes between the two answers, the earlier
// is asked again at the later one's revision: a copy that has lost commits would agree at its own.
Task<CrossCheck::Read> CrossCheck::confirm(Hearing& hearing, size_t place) {
  const std::string& address = options_.endpoints[place];
  Read second = co_await ask(hearing, members_[place]);
  while (!hearing.first) co_await hearing.news.wait();
  std::optional<Read> again;
  const Revision revision = std::max(hearing.first->revision, second.revision);
  if (hearing.batch->reads_latest() && second.revision < revision) {
    second = co_await ask(hearing, members_[place], revision);
  } else if (hearing.batch->reads_latest() && hearing.first->revision < revision) {
    again = co_await ask(hearing, gateway_, revision);
  }
  const Read& first = again ? *again : *hearing.first;
  if (first.place == place) throw Error(Code::kUnavailable, "only etcd at {} answers", address);
  if (first.cluster != second.cluster) {
    throw Error(Code::kUnavailable, "etcd at {} is of another cluster", address);
  }
  for (size_t i = 0; i < first.replies.size(); ++i) {
    const pb::ReadRequest& request = hearing.batch->requests()[i];
    if (const auto key = first_difference(request, first.replies[i], second.replies[i])) {
      throw Error(Code::kDamaged, "etcd at {} differs from etcd at {} in the record {:.120}",
                  options_.endpoints[first.place], address, absl::CHexEscape(*key));
    }
  }
  if (!hearing.confirmed) {
    hearing.voices = {{first.place, first.member, first.term}, {place, second.member, second.term}};
  }
  second.revision = revision;
  second.place = first.place;
  co_return second;
}

Task<> CrossCheck::try_to_confirm(Hearing& hearing, size_t place) {
  Result<Read> read = co_await attempt(confirm(hearing, place));
  if (read && !hearing.confirmed) {
    hearing.confirmed = std::move(*read);
    second_ = place;
  } else if (!read) {
    ++hearing.failures;
    hearing.reason = read.error().what();
    if (read.error().code() == Code::kUnavailable && !hearing.unavailable)
      hearing.unavailable = place;
    // kStale: it lacks a revision that the other has, though perhaps only by a compaction.
    if (read.error().code() == Code::kDamaged || read.error().code() == Code::kStale) suspect();
  }
  hearing.news.notify_all();
}

Task<> CrossCheck::check_lone_member() {
  co_await compare();
  if (!dispute_.empty()) suspect();
}

Task<> CrossCheck::confirm_revisions(const Read& read, Duration timeout) {
  if (co_await attempt(revision_check_.confirm(read, timeout))) co_return;
  // The reads that wait here need only one look at the file.
  const Semaphore::Permit turn = co_await checking_.acquire();
  require_agreement();
  const Result<> confirmed = co_await attempt(revision_check_.confirm(read, timeout));
  if (confirmed) co_return;
  const Error& error = confirmed.error();
  if (error.code() != Code::kUnavailable) co_await check_lone_member();
  require_agreement();
  if (error.code() != Code::kStale) throw Error(Code::kUnavailable, "{}", error.what());
}

// No answer of a new term counts before the whole copy has been checked: see first_check.h.
Task<CrossCheck::Read> CrossCheck::ask_lone_member(Hearing& hearing) {
  Hearing whole{std::make_shared<ReadBatch>(hearing.batch->with_unchanged()), hearing.timeout};
  Read read = co_await ask(whole, gateway_);
  const std::pair term(read.cluster, read.term);
  if (const Semaphore::Permit turn = co_await checking_.acquire(); checked_in_ != term) {
    co_await check_lone_member();
    checked_in_ = term;
  }
  require_agreement();
  co_await confirm_revisions(read, hearing.timeout);
  hearing.batch->drop_unchanged(read);
  co_return read;
}

Task<CrossCheck::Read> CrossCheck::read(std::shared_ptr<const ReadBatch> batch, Duration timeout) {
  Hearing hearing{std::move(batch), timeout};
  if (members_.empty()) co_return co_await ask_lone_member(hearing);
  // The gateway's own comes last, in case the gateway has to leave it.
  std::vector<size_t> order(members_.size());
  for (size_t i = 0; i < order.size(); ++i) order[i] = (second_ + i) % order.size();
  std::ranges::stable_partition(order, [&](size_t place) { return place != gateway_.current(); });
  TaskGroup seconds(env_);
  seconds.spawn(try_to_confirm(hearing, order.front()));
  hearing.first = co_await ask(hearing, gateway_);
  hearing.news.notify_all();
  if (std::exchange(term_, std::max(term_, hearing.first->term)) < hearing.first->term) {
    suspect();
    elected_.notify_all();
  }
  if (hearing.first->place == order.back()) order.pop_back();

  size_t asked = 1;
  bool has_second_round = false;
  for (Time slow_at = env_.now() + kSlowSecond; !hearing.confirmed;) {
    // It may only have lacked a leader, and the one that is left may be the leader that has died.
    if (hearing.unavailable && asked == order.size() && hearing.failures < asked &&
        !std::exchange(has_second_round, true)) {
      order.push_back(*hearing.unavailable);
    }
    if (hearing.failures == order.size()) {
      probe("etcd.read_unconfirmed");
      if (gateway_.current() == hearing.first->place) {
        gateway_.turn_to((hearing.first->place + 1) % members_.size());
      }
      throw Error(Code::kUnavailable, "no second member of etcd confirms a read: {}",
                  hearing.reason);
    }
    if (asked < order.size() && (hearing.failures == asked || env_.now() >= slow_at)) {
      seconds.spawn(try_to_confirm(hearing, order[asked++]));
      slow_at = env_.now() + kSlowSecond;
      continue;
    }
    co_await hearing.news.wait_until(asked < order.size() ? slow_at : kNever);
  }
  co_await first_check_.require_any(hearing.voices);
  co_return std::move(*hearing.confirmed);
}

// Takes from the front of `commits` as many as one read can check.
Task<> CrossCheck::confirm_some_failures(std::span<const pb::CommitRequest*>& commits,
                                         Revision before, Duration timeout) {
  const auto reads = std::make_shared<ReadBatch>();
  for (const pb::CommitRequest* commit : commits) {
    pb::ReadRequest read = compared_by(*commit, before);
    if (!reads->try_add(read)) break;
  }
  const Result<Read> seen = co_await attempt(read(reads, timeout));
  const auto holds = [](const pb::Compare& compare, const pb::RangeResult& found) {
    return compare.revision() == (found.entries().empty() ? 0 : found.entries(0).revision());
  };
  bool confirmed = seen.has_value();
  for (size_t i = 0; confirmed && i < seen->replies.size(); ++i) {
    confirmed = !std::ranges::equal(commits[i]->compares(), seen->replies[i].results(), holds);
  }
  commits = commits.subspan(reads->requests().size());
  if (confirmed) co_return;
  if (seen) suspect();
  probe("etcd.failure_unconfirmed");
  throw Error(Code::kUnavailable, "no second member of etcd confirms that a commit failed{}{}",
              seen ? "" : ": ", seen ? "" : seen.error().what());
}

// A member with a damaged revision fails a comparison that holds for the others. After a timeout a
// whole batch is sent again and fails, so a read for each commit would cause the next timeout.
Task<> CrossCheck::confirm_failures(const CommitBatch& batch, const Answer<pb::CommitReply>& answer,
                                    Duration timeout) {
  const bool made_revision = std::ranges::any_of(answer.replies, &pb::CommitReply::makers);
  const Revision before = answer.revision - (made_revision ? 1 : 0);
  std::vector<const pb::CommitRequest*> failed;
  for (size_t i = 0; i < answer.replies.size(); ++i) {
    if (!answer.replies[i].applied()) failed.push_back(&batch.requests()[i]);
  }
  for (std::span rest(failed); !rest.empty();) {
    probe("etcd.failures_checked");
    co_await confirm_some_failures(rest, before, timeout);
  }
}

Task<> CrossCheck::prepare_commit(const CommitBatch& batch, Duration timeout) {
  if (!members_.empty()) co_return;
  std::set<std::string> keys;
  for (const pb::CommitRequest& commit : batch.requests()) {
    for (const pb::Compare& compare : commit.compares()) keys.insert(compare.key());
  }
  for (auto key = keys.begin(); key != keys.end();) {
    const auto reads = std::make_shared<ReadBatch>();
    for (; key != keys.end(); ++key) {
      pb::ReadRequest request;
      request.add_ranges()->set_begin(*key);
      if (!reads->try_add(request)) break;
    }
    co_await read(reads, timeout);
  }
}

// Members start from their own disks only in a new term. But a lost rack brings an election alone,
// and to confirm its takeovers' commits would double their cost.
Task<> CrossCheck::renew_trust(size_t place, uint64_t term) {
  const std::string start = compared_start_[place];
  if (term <= compared_in_[place] || start.empty()) co_return;
  const std::optional<std::string> present = co_await first_check_.start_of(place);
  if (compared_start_[place] != start) co_return;
  if (present == start) {
    compared_in_[place] = std::max(compared_in_[place], term);
  } else {
    compared_start_[place].clear();
  }
}

Task<> CrossCheck::confirm_commit(std::shared_ptr<const CommitBatch> batch,
                                  Answer<pb::CommitReply> answer, Revision floor,
                                  Duration timeout) {
  if (members_.empty()) co_return revision_check_.note(*batch, answer);
  co_await confirm_failures(*batch, answer, timeout);
  co_await renew_trust(answer.place, answer.term);
  const bool fell = answer.revision < floor;
  if (!fell && answer.term <= compared_in_[answer.place]) co_return;
  if (fell) suspect();
  probe("etcd.commit_checked");
  const Result<Read> seen =
      co_await attempt(read(std::make_shared<ReadBatch>(batch->effects()), timeout));
  if (seen && seen->place == answer.place && fell == (seen->revision < floor)) co_return;
  throw Error(Code::kUnavailable, "no second member of etcd confirms a commit{}{}",
              seen ? "" : ": ", seen ? "" : seen.error().what());
}

Task<> CrossCheck::next_election() {
  while (term_ == 0) co_await elected_.wait();
  co_await elected_.wait();
}

void CrossCheck::suspect() {
  is_suspect_ = true;
  suspicion_.notify_all();
}

Task<> CrossCheck::compare() {
  const uint64_t term = term_;
  std::vector<Task<std::optional<std::string>>> questions;
  questions.reserve(members_.size());
  for (size_t i = 0; i < members_.size(); ++i) questions.push_back(first_check_.start_of(i));
  const auto starts = co_await gather(env_, std::move(questions));
  const Comparison::Finding finding = co_await comparison_.run();
  if (finding.compared.size() < (members_.empty() ? 1 : 2)) {
    throw Error(Code::kUnavailable, "too few members of etcd answer");
  }
  if (finding.dispute.empty()) {
    revision_check_.start_from(comparison_.sound_records());
    probe("etcd.copies_agree");
    for (const Comparison::Member& member : finding.compared) {
      compared_in_[member.place] = term;
      if (!members_.empty()) compared_start_[member.place] = starts[member.place].value_or("");
    }
    dispute_.clear();
    if (members_.empty() || finding.all_answer_commits()) co_return;
    throw Error(Code::kUnavailable, "a member answers no commit, so it is compared again");
  }
  std::ranges::fill(compared_start_, "");
  const std::string dispute =
      finding.outvoted.empty()
          ? finding.impasse()
          : fmt::format(
                "{}. The member at {} is being removed: start it again, and it takes a "
                "sound copy",
                finding.dispute, options_.endpoints[finding.outvoted.front().place]);
  if (std::exchange(dispute_, dispute) != dispute) spdlog::error("{}", dispute);
  if (finding.outvoted.empty()) co_return;

  probe("etcd.member_outvoted");
  const size_t sound = finding.majority.front().place;
  gateway_.turn_to(sound);
  Membership membership(env_, options_.endpoints[sound], options_.credentials);
  co_await membership.remove(std::to_string(finding.outvoted.front().id));
  co_await membership.make_durable();
}

// The first read raises the term, and so has the first comparison made.
Task<> CrossCheck::keep_comparing() {
  for (Duration pause = kComparisonPause;;) {
    if (!is_suspect_) co_await suspicion_.wait_until(env_.now() + kComparisonInterval);
    is_suspect_ = false;
    const Result<> done = co_await attempt(compare());
    is_suspect_ |= !done || !dispute_.empty();
    // An outage ends with an election, or with a read that differs.
    const bool backs_off = !done && dispute_.empty();
    pause = backs_off ? std::min(2 * pause, kLongestComparisonPause) : kComparisonPause;
    co_await env_.sleep(kComparisonPause);
    if (backs_off) co_await suspicion_.wait_until(env_.now() + pause);
  }
}

}  // namespace millpond::etcd
