#include "manager/etcd/member.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <filesystem>

#include "manager/etcd/membership.h"
#include "manager/etcd/roll_call.h"
#include "runtime/base/address.h"
#include "runtime/os/endpoint.h"
#include "runtime/os/files.h"

namespace millpond::etcd {

namespace {

namespace fs = std::filesystem;
using Members = std::vector<Membership::Member>;

constexpr Duration kRetryPause = 100ms;
// How long another member gets to start, once it has been admitted as a learner.
constexpr Duration kLearnerPatience = 5s;

// etcd binds only to numeric addresses.
std::string listening_url(const std::string& address) {
  const os::Endpoint endpoint =
      os::Endpoint::resolve(address, os::Endpoint::Lookup::kNames).front();
  return fmt::format("https://{}:{}", bracketed(endpoint.host()), endpoint.port());
}

class Starter {
 public:
  Starter(Env& env, MemberOptions options)
      : env_(env), options_(std::move(options)), self_(options_.self()) {
    for (const MemberAddress& member : options_.members) {
      if (member.name != self_.name) others_.emplace_back(env, member.client, options_.credentials);
    }
  }

  Task<std::vector<std::string>> prepare(rpc::Network& network) {
    // Fails if the member is running, in which case it would count toward the quorum.
    env_.listen(self_.peer);
    for (std::string reason;;) {
      const Result<std::vector<std::string>> arguments = co_await attempt(try_to_prepare(network));
      if (arguments || arguments.error().code() != Code::kUnavailable) co_return unwrap(arguments);
      if (std::exchange(reason, arguments.error().what()) != arguments.error().what()) {
        spdlog::warn("{} is waiting: {}", self_.name, reason);
      }
      co_await env_.sleep(2 * kRetryPause);
    }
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
    std::error_code ignored;
    fs::remove_all(former_data(), ignored);
  }

 private:
  struct View {
    Membership* source;
    Members members;
  };

  fs::path data() const { return fs::path(options_.directory) / "member"; }
  fs::path former_data() const { return fs::path(options_.directory) / "former-member"; }

  const Membership::Member* find_self(const Members& members) const {
    const auto found = std::ranges::find(members, self_.peer, &Membership::Member::peer);
    return found == members.end() ? nullptr : &*found;
  }

  // Asks them all, which also brings each up to date with the latest change of members.
  Task<std::optional<View>> ask_others() {
    std::vector<Task<Result<Members>>> questions;
    questions.reserve(others_.size());
    for (Membership& other : others_) questions.push_back(attempt(other.list()));
    std::vector<Result<Members>> answers = co_await gather(env_, std::move(questions));
    for (size_t i = 0; i < answers.size(); ++i) {
      if (answers[i]) co_return View{&others_[i], std::move(*answers[i])};
    }
    co_return std::nullopt;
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

  Task<> require_turn(rpc::Network& network, bool has_data) {
    if (others_.empty()) {
      if (has_data) co_return;
      throw Error(Code::kNotFound, "{} has no data and is etcd's only member: restore a backup",
                  self_.name);
    }
    if (!roll_call_) {
      roll_call_.emplace(network, options_,
                         has_data ? std::optional(last_position(data() / "wal")) : std::nullopt);
    }
    co_await roll_call_->require_turn();
  }

  Task<std::vector<std::string>> try_to_prepare(rpc::Network& network) {
    const bool has_data = fs::exists(data() / "wal");
    const std::optional<View> view = co_await ask_others();
    if (!view) {
      if (has_data || !options_.founding) co_await require_turn(network, has_data);
      co_return arguments("new", options_.members);
    }
    roll_call_.reset();
    const Membership::Member* listed = find_self(view->members);
    if (listed != nullptr && !listed->has_started && !listed->is_learner && !has_data &&
        options_.founding) {
      co_return arguments("new", options_.members);
    }
    co_await claim_learners_place(*view);
    if (listed != nullptr) co_await view->source->remove(listed->id);
    set_data_aside();
    co_await view->source->add_learner(self_.peer);
    co_await ask_others();
    spdlog::info("{} rejoins etcd as a learner", self_.name);
    co_return arguments("existing", addresses_of(co_await view->source->list()));
  }

  // It is kept until the member has caught up.
  void set_data_aside() const {
    if (!fs::exists(data())) return;
    std::error_code error;
    fs::remove_all(former_data(), error);
    if (!error) fs::rename(data(), former_data(), error);
    if (error) throw Error(Code::kIo, "cannot move {}: {}", data().native(), error.message());
    os::sync_parent(data());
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

Task<std::vector<std::string>> prepare_member(rpc::Network& network, MemberOptions options) {
  co_return co_await Starter(network.env(), std::move(options)).prepare(network);
}

Task<> await_member(Env& env, MemberOptions options) {
  co_await Starter(env, std::move(options)).await();
}

}  // namespace millpond::etcd
