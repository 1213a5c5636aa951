#include "manager/etcd/member.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>

#include "manager/etcd/comparison.h"
#include "manager/etcd/membership.h"
#include "manager/etcd/roll_call.h"
#include "manager/etcd/shelf.h"
#include "runtime/base/address.h"
#include "runtime/os/endpoint.h"

namespace millpond::etcd {

namespace {

using Members = std::vector<Membership::Member>;

constexpr Duration kRetryPause = 100ms;
// How long another member gets to start, once it has been admitted as a learner.
constexpr Duration kLearnerPatience = 5s;
// How long a member tries to have two others' copies compared, before it rejoins all the same.
constexpr Duration kComparisonPatience = 10s;

// etcd binds only to numeric addresses.
std::string listening_url(const std::string& address) {
  const os::Endpoint endpoint =
      os::Endpoint::resolve(address, os::Endpoint::Lookup::kNames).front();
  return fmt::format("https://{}:{}", bracketed(endpoint.host()), endpoint.port());
}

class Starter {
 public:
  Starter(Env& env, MemberOptions options)
      : env_(env),
        options_(std::move(options)),
        self_(options_.self()),
        shelf_(options_.directory) {
    for (const MemberAddress& member : options_.members) {
      if (member.name != self_.name) others_.emplace_back(env, member.client, options_.credentials);
    }
  }

  Task<Start> prepare(rpc::Network& network) {
    // Fails if the member is running, in which case it would count toward the quorum.
    env_.listen(self_.peer);
    known_cluster_ = shelf_.cluster();
    for (std::string reason;;) {
      const Result<Start> start = co_await attempt(try_to_prepare(network));
      if (start || start.error().code() != Code::kUnavailable) co_return unwrap(start);
      if (std::exchange(reason, start.error().what()) != start.error().what()) {
        spdlog::warn("{} is waiting: {}", self_.name, reason);
      }
      co_await env_.sleep(2 * kRetryPause);
    }
  }

  Start prepare_fresh_start(uint64_t id) {
    env_.listen(self_.peer);
    spdlog::warn("{} starts empty for a recovery, and keeps what it had in {}", self_.name,
                 shelf_.set_aside_for_recovery(id).native());
    options_.token += fmt::format("-{:x}", id);
    return {arguments("new", options_.members)};
  }

  Task<> await() {
    Membership own(env_, self_.client, options_.credentials);
    while (!co_await attempt(own.list())) {
      if (const std::optional<View> view = co_await ask_others()) {
        const Membership::Member* listed = find_self(view->members);
        if (listed != nullptr && listed->is_learner) {
          co_await attempt(view->source->promote(listed->id));
        }
      }
      co_await env_.sleep(kRetryPause);
    }
    co_await attempt(own.make_durable());
    for (Membership& other : others_) co_await attempt(other.make_durable());
    shelf_.clear();
  }

 private:
  struct View {
    Membership* source;
    uint64_t cluster;
    Members members;
  };

  const Membership::Member* find_self(const Members& members) const {
    const auto found = std::ranges::find(members, self_.peer, &Membership::Member::peer);
    return found == members.end() ? nullptr : &*found;
  }

  // Asks them all, which also brings each up to date with the latest change of members.
  Task<std::optional<View>> ask_others() {
    std::vector<Task<Result<Membership::List>>> questions;
    questions.reserve(others_.size());
    for (Membership& other : others_) questions.push_back(attempt(other.list()));
    auto answers = co_await gather(env_, std::move(questions));
    for (size_t i = 0; i < answers.size(); ++i) {
      if (answers[i] && may_join(*answers[i])) {
        co_return View{&others_[i], answers[i]->cluster, std::move(answers[i]->members)};
      }
    }
    co_return std::nullopt;
  }

  // A member that has been given the folder of a smaller cluster has a quorum by itself.
  bool may_join(const Membership::List& list) const {
    const auto votes = [&](const MemberAddress& member) {
      const auto found = std::ranges::find(list.members, member.peer, &Membership::Member::peer);
      return found != list.members.end() && !found->is_learner;
    };
    return known_cluster_ == 0 || known_cluster_ == list.cluster ||
           2 * std::ranges::count_if(options_.members, votes) > std::ssize(options_.members);
  }

  Task<bool> is_listening(std::string address) {
    co_return (co_await attempt(with_timeout(env_, 1s, env_.connect(address)))).has_value();
  }

  // etcd admits one learner at a time. One that has died loses nothing with its place, since it
  // rejoins empty in any case.
  Task<> claim_learners_place(const View& view) {
    const auto learner = std::ranges::find_if(view.members, &Membership::Member::is_learner);
    if (learner == view.members.end() || learner->peer == self_.peer) co_return;
    for (const Time deadline = env_.now() + kLearnerPatience; env_.now() < deadline;) {
      if (co_await is_listening(learner->peer)) {
        throw Error(Code::kUnavailable, "the member at {} is catching up first", learner->peer);
      }
      co_await env_.sleep(kRetryPause);
    }
    spdlog::warn("removing the learner at {}, which is not running", learner->peer);
    co_await view.source->remove(learner->id);
  }

  // How the others' copies differ, if they do. If that cannot be found out, its own is kept.
  Task<std::optional<std::string>> find_dispute(const View& view) {
    const auto is_other_voter = [&](const Membership::Member& member) {
      return !member.is_learner && member.peer != self_.peer;
    };
    if (others_.size() < 2 || std::ranges::count_if(view.members, is_other_voter) < 2) {
      co_return std::nullopt;
    }
    Options others{.credentials = options_.credentials};
    for (const MemberAddress& member : options_.members) {
      if (member.name != self_.name) others.endpoints.push_back(member.client);
    }
    Comparison comparison(env_, std::move(others));
    const Result<Comparison::Finding> finding = co_await attempt(comparison.run());
    if (finding && finding->compared.size() > 1) {
      uncompared_since_ = kNever;
      if (!finding->dispute.empty()) co_return finding->dispute;
      if (finding->all_answer_commits()) co_return std::nullopt;
      co_await attempt(view.source->raise_revision());
      throw Error(Code::kUnavailable, "another member answers no commit, and may be damaged");
    }
    uncompared_since_ = std::min(uncompared_since_, env_.now());
    if (env_.now() - uncompared_since_ < kComparisonPatience) {
      throw Error(Code::kUnavailable, "it compares two other members' copies before it takes one");
    }
    shelf_.hold();
    co_return std::nullopt;
  }

  Task<> leave(const View& view) {
    if (const Membership::Member* listed = find_self(view.members)) {
      was_listed_ = true;
      co_await view.source->remove(listed->id);
    } else if (!was_listed_ && shelf_.has_own_log()) {
      shelf_.hold();  // it was outvoted
    }
  }

  // This disk may be old too, but then most of the members would be unsound.
  Task<Start> start_as_witness(const View& view, std::string dispute) {
    const Membership::Member* listed = find_self(view.members);
    const std::optional<Log> log = shelf_.log();
    // So that the leader has something to send. A damaged member may not answer.
    bool committed = false;
    for (Membership& other : others_) {
      if (!committed) committed = (co_await attempt(other.make_durable())).has_value();
    }
    if (!committed) throw Error(Code::kUnavailable, "{}, and neither answers a commit", dispute);
    if (listed == nullptr || listed->is_learner || !log || log->cluster != view.cluster ||
        std::to_string(log->member) != listed->id || !shelf_.begin_trial()) {
      // Or else the one that the operator leaves would need this member's vote.
      co_await leave(view);
      throw Error(Code::kUnavailable,
                  "{}, and this member has no recent copy to tell which. Remove the damaged one "
                  "with `etcdctl member remove`, or run `millpond metadata recover`",
                  dispute);
    }
    spdlog::warn("{}: {} starts from its own disk, to tell which", dispute, self_.name);
    co_return Start{.arguments = arguments("new", options_.members), .on_trial = true};
  }

  RollCall& roll_call(rpc::Network& network) {
    if (roll_call_) return *roll_call_;
    called_without_log_ = !shelf_.has_log();
    return roll_call_.emplace(network, options_, shelf_.log());
  }

  Task<Start> try_to_prepare(rpc::Network& network) {
    // Its file system has been mounted since.
    if (roll_call_ && called_without_log_ && shelf_.has_log()) {
      roll_call_.reset();
      known_cluster_ = shelf_.cluster();
    }
    const Start from_disk{arguments("new", options_.members)};
    if (others_.empty() && (shelf_.has_log() || options_.founding)) co_return from_disk;
    // First, since a founder that runs takes seconds to say that it has no quorum.
    if (options_.founding && (roll_call_ || !shelf_.has_log())) {
      if (co_await roll_call(network).may_found()) co_return from_disk;
    }
    const std::optional<View> view = co_await ask_others();
    if (!view) {
      const RollCall::Turn turn = co_await roll_call(network).require_turn();
      shelf_.count_start();
      co_return Start{.arguments = from_disk.arguments, .following = turn.following};
    }
    roll_call_.reset();
    co_await claim_learners_place(*view);
    if (auto dispute = co_await find_dispute(*view)) {
      co_return co_await start_as_witness(*view, std::move(*dispute));
    }
    co_await leave(*view);
    shelf_.set_aside();
    const uint64_t id = co_await view->source->add_learner(self_.peer);
    co_await ask_others();
    spdlog::info("{} rejoins etcd as a learner", self_.name);
    co_return Start{arguments("existing", addresses_of((co_await view->source->list()).members)),
                    id};
  }

  std::vector<MemberAddress> addresses_of(const Members& members) const {
    std::vector<MemberAddress> addresses;
    addresses.reserve(members.size());
    for (const Membership::Member& member : members) {
      addresses.push_back(
          {.name = member.peer == self_.peer ? self_.name : member.id, .peer = member.peer});
    }
    return addresses;
  }

  // etcd ignores `state` and `members` if it finds data.
  std::vector<std::string> arguments(const std::string& state,
                                     const std::vector<MemberAddress>& members) const {
    const Credentials& files = options_.credentials;
    return {
        "--name=" + self_.name,
        "--data-dir=" + options_.directory,
        "--listen-client-urls=" + listening_url(self_.client),
        "--advertise-client-urls=https://" + self_.client,
        "--listen-peer-urls=" + listening_url(self_.peer),
        "--initial-advertise-peer-urls=https://" + self_.peer,
        "--initial-cluster=" + initial_cluster(members),
        "--initial-cluster-state=" + state,
        "--initial-cluster-token=" + options_.token,
        "--client-cert-auth",
        "--trusted-ca-file=" + files.authority,
        "--cert-file=" + files.certificate,
        "--key-file=" + files.key,
        "--peer-client-cert-auth",
        "--peer-trusted-ca-file=" + files.authority,
        "--peer-cert-file=" + files.certificate,
        "--peer-key-file=" + files.key,
        // A machine's packets need not leave from the address that its certificate names.
        "--experimental-peer-skip-client-san-verification",
        // A member that comes back from a partition does not depose the leader.
        "--pre-vote",
        // The strict check admits no learner while any voter is away, though it changes no quorum.
        "--strict-reconfig-check=false",
        fmt::format("--quota-backend-bytes={}", 8 * kGiB),
        // etcd keeps this many entries in memory, and ours are whole batches.
        "--snapshot-count=5000",
        "--logger=zap",
        // At "warn", etcd logs a line for every request through its gateway.
        "--log-level=error",
    };
  }

  Env& env_;
  MemberOptions options_;
  MemberAddress self_;
  Shelf shelf_;
  uint64_t known_cluster_ = 0;
  bool was_listed_ = false;
  bool called_without_log_ = false;
  Time uncompared_since_ = kNever;
  std::deque<Membership> others_;
  std::optional<RollCall> roll_call_;
};

}  // namespace

std::string initial_cluster(const std::vector<MemberAddress>& members) {
  const auto describe = [](std::string* to, const MemberAddress& member) {
    *to += member.name + "=https://" + member.peer;
  };
  return absl::StrJoin(members, ",", describe);
}

const MemberAddress& MemberOptions::self() const {
  const auto found = std::ranges::find(members, name, &MemberAddress::name);
  if (found == members.end()) throw Error(Code::kInvalid, "{} is not among etcd's members", name);
  return *found;
}

Task<Start> prepare_member(rpc::Network& network, MemberOptions options) {
  co_return co_await Starter(network.env(), std::move(options)).prepare(network);
}

Start prepare_fresh_start(Env& env, MemberOptions options, uint64_t id) {
  return Starter(env, std::move(options)).prepare_fresh_start(id);
}

Task<> await_member(Env& env, MemberOptions options) {
  co_await Starter(env, std::move(options)).await();
}

}  // namespace millpond::etcd
