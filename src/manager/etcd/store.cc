#include "manager/etcd/store.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <list>

#include "manager/etcd/attendance.h"
#include "manager/etcd/cross_check.h"
#include "manager/etcd/gateway.h"
#include "manager/etcd/kv.pb.h"
#include "manager/etcd/succession.h"
#include "manager/etcd/transactions.h"
#include "manager/etcd/watches.h"
#include "protocol/meta/client.h"
#include "runtime/base/probe.h"

namespace millpond::etcd {

namespace {

// Enough to overlap the network and etcd's sync, and few enough for batches to fill.
constexpr int kBatchesInFlight = 3;
// A batch that times out is applied all the same, and then sent again. So the next are smaller.
constexpr size_t kLargestBatch = 128;
// How far past the head of a queue a batch looks for requests that do not conflict.
constexpr int kLookAhead = 256;

// A transaction costs etcd a sync and about a millisecond of CPU, however little it carries. No
// guest waits for an ordinary commit, so a few of those wait this long for company.
constexpr Duration kCommitSpacing = 20ms;
constexpr Duration kLeisurelySpacing = 40ms;
constexpr size_t kEnoughCompany = 16;
constexpr int kUnspacedBatches = 4;  // after a quiet time, so that one command never waits
// Commits that nobody awaits go with the next that somebody does, or else meta::kLeisure after the
// last, or once they nearly fill a batch. Those that do not fit in have waited, and go next.
constexpr size_t kEnoughAtLeisure = kLargestBatch * 3 / 4;
// While urgent requests fill batches, as when a rack's disks are taken over, the others leave most
// of etcd's time to them.
constexpr Duration kRushLasts = 150ms;
constexpr Duration kSpacingInARush = 250ms;
// Reads wait only for the takeovers. The clients that then ask for their disks keep a rush going.
constexpr Duration kReadsYieldFor = 1s;
// For so long the other commits only trickle. A lost rack leaves its survivors several times as
// many to make as its own disks need.
constexpr Duration kCommitsTrickleFor = 3s;
constexpr Duration kBetweenRushes = 2s;

constexpr Duration kUrgentTimeout = 2s;
constexpr Duration kTimeout = 5s;
constexpr Duration kPatienceAfterElection = 100ms;

constexpr Duration kCompactionInterval = 1min;
constexpr size_t kIntervalsKept = 5;

// What this process has seen of etcd.
class Witness {
 public:
  Revision highest() const { return highest_; }
  bool went_back() const { return went_back_; }

  // `floor` is what highest() was when the request left.
  void saw(uint64_t cluster, Revision revision, Revision floor) {
    if (!std::exchange(answering_, true)) spdlog::info("etcd answers again");
    const bool replaced = std::exchange(cluster_, cluster).value_or(cluster) != cluster;
    highest_ = std::max(highest_, revision);
    if (!replaced && revision >= floor) return;
    spdlog::error("etcd has been replaced or has gone back in time, from revision {} to {}", floor,
                  revision);
    went_back_ = true;
    highest_ = revision;
  }

  void saw_failure(const Error& error) {
    if (std::exchange(answering_, false)) spdlog::warn("{}", error.what());
  }

 private:
  std::optional<uint64_t> cluster_;
  Revision highest_ = 0;
  bool went_back_ = false;
  bool answering_ = true;
};

struct Shared {
  Env& env;
  std::string prefix;
  Gateway gateway;
  Succession succession;
  CrossCheck cross_check;
  Witness witness;
  int rushing = 0;  // full urgent batches in flight
  Time rush_began = Time::min();
  Time rush_until = Time::min();
};

// A follower passes a commit to the leader that it knows of, and says nothing if that one is dead.
Task<> give_up_after_election(Shared& shared, Promise<Answer<pb::CommitReply>> answer) {
  co_await shared.cross_check.next_election();
  co_await shared.env.sleep(kPatienceAfterElection);
  answer.fail(Error(Code::kUnavailable, "etcd has a new leader, and may have dropped a commit"));
}

// A queue of requests of one kind and urgency. An idle lane sends a request at once; batches form
// only from what arrives while its senders are busy, or within `spacing` of the last batch.
template <class Batch>
class Lane {
 public:
  using Request = Batch::Request;
  using Reply = Batch::Reply;

  Lane(Shared& shared, meta::Urgency urgency, Duration spacing = {})
      : shared_(shared),
        urgent_(urgency == meta::Urgency::kUrgent),
        timeout_(urgent_ ? kUrgentTimeout : kTimeout),
        spacing_(spacing),
        senders_(shared.env) {
    for (int i = 0; i < kBatchesInFlight; ++i) senders_.spawn(keep_sending());
  }

  Task<Reply> submit(Request request) {
    Batch::check(request);
    const auto call = std::make_shared<Call>(std::move(request));
    queue_.push_back(call);
    arrived_.notify_all();
    const absl::Cleanup abandon = [&] { call->abandoned = true; };
    // Whoever is turned away from a queue that moves comes back, and must then find out what became
    // of the first try.
    for (Time since = shared_.env.now(); !call->result; since = answered_) {
      co_await call->settled.wait_until(since + timeout_ + 1s);
      if (!urgent_ || answered_ <= since) break;
    }
    if (!call->result) throw Error(Code::kUnavailable, "etcd did not answer in time");
    co_return unwrap(std::move(*call->result));
  }

 private:
  struct Call {
    void settle(Result<Reply> outcome) {
      result.emplace(std::move(outcome));
      settled.notify_all();
    }

    Request request;
    bool alone = false;
    bool abandoned = false;
    std::optional<Result<Reply>> result = std::nullopt;
    Condition settled = {};
  };
  using Calls = std::vector<std::shared_ptr<Call>>;

  Task<> keep_sending() {
    while (true) {
      const auto batch = std::make_shared<Batch>();
      Calls calls;
      while (shared_.env.now() < due() || (calls = fill(*batch)).empty()) {
        co_await arrived_.wait_until(queue_.empty() ? kNever : due());
      }
      last_batch_ = shared_.env.now();
      const int rushes = urgent_ && calls.size() >= kEnoughCompany ? 1 : 0;
      if (rushes > shared_.rushing && last_batch_ > shared_.rush_until + kBetweenRushes) {
        shared_.rush_began = last_batch_;
      }
      shared_.rushing += rushes;
      next_batch_ =
          std::max(next_batch_, shared_.env.now() - kUnspacedBatches * spacing_) + spacing_;
      const Time sent = shared_.env.now();
      Result<std::vector<Reply>> replies = co_await attempt(exchange(batch));
      resize_batches(calls.size(), shared_.env.now() - sent);
      shared_.rushing -= rushes;
      if (rushes != 0) shared_.rush_until = shared_.env.now() + kRushLasts;
      if (replies) {
        answered_ = shared_.env.now();
        for (size_t i = 0; i < calls.size(); ++i) calls[i]->settle(std::move((*replies)[i]));
      } else if (replies.error().code() != Code::kUnavailable && calls.size() > 1) {
        requeue_singly(calls, *batch);
      } else {
        if (replies.error().code() == Code::kUnavailable)
          shared_.witness.saw_failure(replies.error());
        for (const auto& call : calls) call->settle(std::unexpected(replies.error()));
      }
    }
  }

  // A small one's time says nothing of its size.
  void resize_batches(size_t size, Duration took) {
    if (size < kEnoughCompany) return;
    const size_t next = took >= timeout_ ? size / 2 : batch_size_ + kEnoughCompany / 2;
    batch_size_ = std::clamp(next, kEnoughCompany, kLargestBatch);
  }

  bool all_can_wait() const {
    return std::same_as<Batch, CommitBatch> && !left_behind_ && queue_.size() < kEnoughAtLeisure &&
           std::ranges::all_of(queue_, [](const auto& call) { return call->request.can_wait(); });
  }

  Time due() const {
    if (all_can_wait()) return last_batch_ + meta::kLeisure;
    const Time spaced = queue_.size() >= kEnoughCompany ? Time::min() : next_batch_;
    if (urgent_) return spaced;
    Time calm = shared_.rushing > 0 ? kNever : shared_.rush_until;
    if constexpr (std::same_as<Batch, ReadBatch>) {
      calm = std::min(calm, shared_.rush_began + kReadsYieldFor);
    }
    return std::max(spaced, std::min(calm, last_batch_ + kSpacingInARush));
  }

  bool trickles() const {
    const Time now = shared_.env.now();
    return std::same_as<Batch, CommitBatch> && !urgent_ &&
           (shared_.rushing > 0 || now < shared_.rush_until) &&
           now < shared_.rush_began + kCommitsTrickleFor;
  }

  Calls fill(Batch& batch) {
    const size_t most = trickles() ? kEnoughCompany : batch_size_;
    Calls calls;
    int passed_over = 0;
    for (auto at = queue_.begin(); at != queue_.end() && passed_over < kLookAhead;) {
      Call& call = **at;
      if (call.abandoned) {
        at = queue_.erase(at);
      } else if ((!call.alone || calls.empty()) && batch.try_add(call.request)) {
        calls.push_back(*at);
        at = queue_.erase(at);
        if (call.alone || calls.size() == most) break;
      } else {
        ++at;
        ++passed_over;
      }
    }
    left_behind_ = !queue_.empty();
    return calls;
  }

  // etcd refuses a whole batch, before it applies any of it, for one request's fault.
  void requeue_singly(const Calls& calls, Batch& batch) {
    probe("etcd.batch_split");
    for (size_t i = 0; i < calls.size(); ++i) {
      calls[i]->request = std::move(batch.requests()[i]);
      calls[i]->alone = true;
    }
    queue_.insert(queue_.begin(), calls.begin(), calls.end());
    arrived_.notify_all();
  }

  Task<std::vector<Reply>> exchange(std::shared_ptr<const Batch> batch) {
    shared_.cross_check.require_agreement();
    const Revision floor = shared_.witness.highest();
    Answer<Reply> answer = co_await ask(std::move(batch), floor);
    shared_.witness.saw(answer.cluster, answer.revision, floor);
    if constexpr (std::same_as<Reply, pb::ReadReply>) {
      for (Reply& each : answer.replies) {
        each.set_store_id(answer.cluster);
        each.set_went_back(shared_.witness.went_back());
      }
    }
    co_return std::move(answer.replies);
  }

  Task<Answer<pb::ReadReply>> ask(std::shared_ptr<const ReadBatch> batch, Revision floor) {
    Answer<pb::ReadReply> answer = co_await shared_.cross_check.read(std::move(batch), timeout_);
    // Only what has been through etcd's log can show that it has gone back.
    if (answer.revision < floor && co_await commit_nothing(shared_.gateway, timeout_) >= floor) {
      probe("etcd.stale_read");
      throw Error(Code::kUnavailable, "etcd answered from an old revision");
    }
    co_return answer;
  }

  Task<Answer<pb::CommitReply>> ask(std::shared_ptr<const CommitBatch> batch, Revision floor) {
    co_await shared_.cross_check.prepare_commit(*batch, timeout_);
    const Time sent = shared_.env.now();
    const Promise<Answer<pb::CommitReply>> outcome;
    TaskGroup rivals(shared_.env);
    rivals.spawn(
        relay(send(shared_.env, shared_.gateway, shared_.prefix, batch, timeout_), outcome));
    rivals.spawn(give_up_after_election(shared_, outcome));
    Result<Answer<pb::CommitReply>> answer = co_await attempt(outcome.get());
    rivals.cancel();
    shared_.succession.note_commit(shared_.env.now() - sent);
    if (answer) co_await shared_.cross_check.confirm_commit(batch, *answer, floor, timeout_);
    co_return unwrap(std::move(answer));
  }

  Shared& shared_;
  bool urgent_;
  Duration timeout_;
  Duration spacing_;
  Time last_batch_;
  Time next_batch_;
  size_t batch_size_ = kLargestBatch;
  Time answered_ = Time::min();
  std::list<std::shared_ptr<Call>> queue_;
  bool left_behind_ = false;  // the last batch did not take the whole queue
  Condition arrived_;
  TaskGroup senders_;
};

class EtcdStore final : public meta::Store {
 public:
  EtcdStore(Env& env, const Options& options)
      : shared_{.env = env,
                .prefix = options.prefix,
                .gateway = {env, options.endpoints, options.credentials, Gateway::Dialect::kGrpc},
                .succession = {env, options, shared_.gateway},
                .cross_check = {env, options, shared_.gateway}},
        attendance_(env, options),
        chores_(env) {
    if (shared_.prefix.empty()) throw Error(Code::kInvalid, "the prefix of etcd's keys is empty");
    chores_.spawn(keep_compacting());
    if (options.endpoints.size() > 1) chores_.spawn(keep_attending());
  }

  Task<pb::ReadReply> read(pb::ReadRequest request) override {
    if (request.can_wait()) return leisurely_reads_.submit(std::move(request));
    auto& lane = request.urgent() ? urgent_reads_ : reads_;
    return lane.submit(std::move(request));
  }

  Task<pb::CommitReply> commit(pb::CommitRequest request) override {
    auto& lane = request.urgent() ? urgent_commits_ : commits_;
    return lane.submit(std::move(request));
  }

  Task<pb::Changes> changes(int64_t after) override { return watches_.changes(after); }
  Task<std::vector<Member>> members() override { return attendance_.take(); }

 private:
  // A cut may show only against what was seen before it.
  Task<> keep_attending() {
    while (true) {
      co_await shared_.env.sleep(kCompactionInterval);
      co_await attempt(attendance_.take());
    }
  }

  // Every manager does this. A failure means that another was first, or is put right a round later.
  Task<> keep_compacting() {
    std::deque<Revision> samples;
    Revision compacted = 0;
    while (true) {
      co_await shared_.env.sleep(kCompactionInterval);
      samples.push_back(shared_.witness.highest());
      if (samples.size() <= kIntervalsKept) continue;
      const Revision oldest = samples.front();
      samples.pop_front();
      if (std::exchange(compacted, oldest) == oldest) continue;
      wire::Compaction request;
      request.set_revision(oldest);
      co_await attempt(shared_.gateway.call("KV/Compact", request.SerializeAsString(), kTimeout));
    }
  }

  Shared shared_;
  Lane<ReadBatch> leisurely_reads_{shared_, meta::Urgency::kAtLeisure, kLeisurelySpacing};
  Lane<ReadBatch> reads_{shared_, meta::Urgency::kNormal};
  Lane<ReadBatch> urgent_reads_{shared_, meta::Urgency::kUrgent};
  Lane<CommitBatch> commits_{shared_, meta::Urgency::kNormal, kCommitSpacing};
  Lane<CommitBatch> urgent_commits_{shared_, meta::Urgency::kUrgent};
  Watches watches_{shared_.env, shared_.gateway, shared_.prefix,
                   [this] { shared_.cross_check.suspect(); }};
  Attendance attendance_;
  TaskGroup chores_;
};

}  // namespace

std::unique_ptr<meta::Store> open_store(Env& env, const Options& options) {
  return std::make_unique<EtcdStore>(env, options);
}

}  // namespace millpond::etcd
