#include "manager/etcd/roll_call.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace millpond::etcd {
namespace {

constexpr Duration kRollTimeout = 1s;
// By when a leader that has lost its quorum has stepped down, and so forgotten how far this
// member's log went, and a member that has just started has replayed its list of voters.
constexpr Duration kSettlingTime = 2500ms;

bool lists_as_voter(const std::string& members, const MemberAddress& member) {
  const nlohmann::json urls = nlohmann::json::array({"https://" + member.peer});
  return std::ranges::any_of(nlohmann::json::parse(members, nullptr, false), [&](const auto& each) {
    return each.is_object() && each.value("peerURLs", nlohmann::json()) == urls &&
           !each.value("isLearner", false);
  });
}

}  // namespace

Task<std::unique_ptr<Stream>> RollCall::Quiet::as_server(std::unique_ptr<Stream> stream) const {
  Result<std::unique_ptr<Stream>> trusted = co_await attempt(real.as_server(std::move(stream)));
  if (!trusted) throw Error(Code::kUnavailable, "{}", trusted.error().what());
  co_return std::move(*trusted);
}

RollCall::RollCall(rpc::Network& network, const MemberOptions& options,
                   std::optional<Position> position)
    : network_(network),
      options_(options),
      position_(position),
      began_(network.env().now()),
      http_(network.env(), options.credentials, {}),
      quiet_(network.handshake()),
      answering_(network.env(), quiet_),
      server_(answering_, network.env().listen(options.self().peer), router_) {
  router_.on(kRoll, std::bind_front(&RollCall::answer, this));
}

Task<pb::RollAnswer> RollCall::answer(pb::RollQuery query) {
  if (!query.excused().empty() && excused_.insert(query.excused()).second) {
    spdlog::warn("{} no longer waits for {}", options_.name, query.excused());
  }
  pb::RollAnswer answer;
  answer.set_name(options_.name);
  if (position_) {
    answer.mutable_position()->set_term(position_->term);
    answer.mutable_position()->set_index(position_->index);
  }
  co_return answer;
}

Task<RollCall::Standing> RollCall::standing_of(MemberAddress other) {
  const auto answer = co_await attempt(network_.peer(other.peer).call(kRoll, {}, kRollTimeout));
  if (answer && answer->name() == other.name) {
    learning_since_.erase(other.name);
    seen_waiting_.insert(other.name);
    const Position position{answer->position().term(), answer->position().index()};
    const bool ahead = answer->has_position() &&
                       (position == position_ ? other.name < options_.name : position > position_);
    co_return ahead ? Standing::kAhead : Standing::kBehind;
  }
  // Its client address answers nothing until it has been part of a quorum.
  const std::string url = "https://" + other.peer + "/members";
  const Http::Response members = co_await http_.get(url, kRollTimeout);
  if (members.status != 200 || lists_as_voter(members.body, other)) {
    learning_since_.erase(other.name);
    co_return members.status == 200 ? Standing::kRunning : Standing::kUnheard;
  }
  const Time now = network_.env().now();
  const Time since = learning_since_.try_emplace(other.name, now).first->second;
  co_return now - since < kSettlingTime ? Standing::kUnheard : Standing::kBehind;
}

Task<> RollCall::require_turn() {
  if (!position_) {
    throw Error(Code::kUnavailable, "it has no data, and the other members have no quorum");
  }
  // An excuse counts from the next round, so that its answer has left before this server closes.
  const auto excused = excused_;
  std::vector<std::string> names;
  std::vector<Task<Standing>> questions;
  for (const MemberAddress& member : options_.members) {
    if (member.name == options_.name) continue;
    names.push_back(member.name);
    questions.push_back(standing_of(member));
  }
  const std::vector<Standing> standings = co_await gather(network_.env(), std::move(questions));

  std::vector<std::string> missing;
  for (size_t i = 0; i < names.size(); ++i) {
    if (standings[i] == Standing::kUnheard && !excused.contains(names[i])) {
      missing.push_back(names[i]);
    }
  }
  if (!missing.empty()) {
    throw Error(Code::kUnavailable,
                "etcd has no quorum, and only {0} can show that this member's disk is not an old "
                "copy. Start {0}. If that cannot be done, and no disk of etcd has been put back "
                "from a copy, run `millpond metadata start-without {1}`",
                absl::StrJoin(missing, " and "), absl::StrJoin(missing, " "));
  }
  const size_t running = std::ranges::count(standings, Standing::kRunning);
  const size_t ahead = std::ranges::count(standings, Standing::kAhead);
  const bool settled = seen_waiting_.size() == names.size() || running == 0 ||
                       network_.env().now() - began_ >= kSettlingTime;
  if (running + ahead > options_.members.size() / 2 || !settled) {
    throw Error(Code::kUnavailable, "other members come first, and have not chosen a leader yet");
  }
}

Task<size_t> start_without(rpc::Network& network, std::vector<MemberAddress> members,
                           std::string absent) {
  pb::RollQuery query;
  query.set_excused(absent);
  size_t told = 0;
  for (const MemberAddress& member : members) {
    if (member.name == absent) continue;
    if (co_await attempt(network.peer(member.peer).call(kRoll, query, 2 * kRollTimeout))) ++told;
  }
  co_return told;
}

}  // namespace millpond::etcd
