#include "manager/etcd/roll_call.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <openssl/sha.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <bit>
#include <fstream>
#include <nlohmann/json.hpp>

#include "manager/etcd/candidacy.h"
#include "manager/etcd/certificates.h"
#include "manager/etcd/database.h"
#include "manager/etcd/shelf.h"
#include "runtime/os/files.h"

namespace millpond::etcd {
namespace {

constexpr Duration kRollTimeout = 1s;
constexpr Duration kDatabasePartTimeout = 30s;
// By when a leader that has lost its quorum has stepped down, and so forgotten how far this
// member's log went, and a member that has just started has replayed its list of voters.
constexpr Duration kSettlingTime = 2500ms;
// etcd answers nothing while it reads its database. The others must hear this member before that,
// or they would read theirs only afterwards. They ask five times a second.
constexpr Duration kLastAnswers = 300ms;

bool is_entry_of(const nlohmann::json& entry, const MemberAddress& member) {
  return entry.is_object() && entry.value("peerURLs", nlohmann::json()) ==
                                  nlohmann::json::array({"https://" + member.peer});
}

// Zero unless it is listed as a voter.
uint64_t voters_id(const nlohmann::json& members, const MemberAddress& member) {
  for (const auto& each : members) {
    if (is_entry_of(each, member) && !each.value("isLearner", false)) {
      return each.value("id", uint64_t{0});
    }
  }
  return 0;
}

bool lists_most_elsewhere(const nlohmann::json& members, const MemberOptions& options) {
  const auto is_elsewhere = [&](const nlohmann::json& entry) {
    return std::ranges::none_of(options.members, std::bind_front(is_entry_of, entry));
  };
  return members.is_array() &&
         2 * std::ranges::count_if(members, is_elsewhere) > std::ssize(members);
}

// The id that etcd gives a founder. A fresh start, which has another token, gives another.
uint64_t founders_id(const MemberAddress& member, const std::string& token) {
  const std::string text = "https://" + member.peer + token;
  std::array<uint8_t, SHA_DIGEST_LENGTH> hash{};
  SHA1(bytes_in(text).data(), text.size(), hash.data());
  return std::byteswap(millpond::load<uint64_t>(hash));
}

// Members publish their client addresses as soon as there is a quorum.
bool lists_only_founders(const nlohmann::json& members, const MemberOptions& options) {
  return std::ranges::all_of(options.members, [&](const MemberAddress& member) {
    const uint64_t id = founders_id(member, options.token);
    return std::ranges::any_of(members, [&](const auto& each) {
      return each.is_object() && each.value("id", nlohmann::json()) == id &&
             !each.contains("clientURLs");
    });
  });
}

uint64_t cluster_of(const Http::Response& response) {
  uint64_t cluster = 0;
  for (const auto& [name, value] : response.fields) {
    if (absl::EqualsIgnoreCase(name, "X-Etcd-Cluster-ID") && absl::SimpleHexAtoi(value, &cluster)) {
      return cluster;
    }
  }
  return 0;
}

}  // namespace

Task<rpc::Proved> RollCall::Quiet::as_server(std::unique_ptr<Stream> stream) const {
  Result<rpc::Proved> trusted = co_await attempt(real.as_server(std::move(stream)));
  if (!trusted) throw Error(Code::kUnavailable, "{}", trusted.error().what());
  co_return std::move(*trusted);
}

RollCall::RollCall(rpc::Network& network, const MemberOptions& options, std::optional<Log> log)
    : network_(network),
      options_(options),
      log_(log),
      vain_starts_(Shelf(options.directory).vain_starts()),
      began_(network.env().now()),
      http_(network.env(), options.credentials, {}),
      quiet_(network.handshake()),
      answering_(network.env(), quiet_),
      server_(answering_, network.env().listen(options.self().peer), router_) {
  router_.on(kRoll, std::bind_front(&RollCall::answer, this));
  router_.on(kDatabasePart, std::bind_front(&RollCall::give_database, this));
}

Task<pb::RollAnswer> RollCall::answer(pb::RollQuery query) {
  if (!query.excused().empty() && excused_.insert(query.excused()).second) {
    spdlog::warn("{} no longer waits for {}", options_.name, query.excused());
  }
  pb::RollAnswer answer;
  answer.set_name(options_.name);
  answer.set_founding(is_founding());
  answer.set_vain_starts(vain_starts_);
  if (log_) {
    answer.set_cluster(log_->cluster);
    answer.mutable_position()->set_term(log_->last.term);
    answer.mutable_position()->set_index(log_->last.index);
  }
  co_return answer;
}

Task<pb::DatabasePart> RollCall::give_database(pb::DatabaseQuery query) {
  if (!query.database() || !log_)
    throw Error(Code::kUnavailable, "{} has no such data", options_.name);
  const std::filesystem::path path = Shelf(options_.directory).database();
  std::ifstream file(path, std::ios::binary);
  std::string data(kMiB, '\0');
  file.seekg(static_cast<std::streamoff>(query.offset())).read(data.data(), std::ssize(data));
  if (!file && !file.eof()) throw Error(Code::kIo, "cannot read {}", path.native());
  pb::DatabasePart part;
  part.set_data(data.data(), file.gcount());
  co_return part;
}

bool RollCall::yields_tie_to(const pb::RollAnswer& other) const {
  if (other.vain_starts() != vain_starts_) {
    return other.vain_starts() < vain_starts_;
  }
  return other.name() < options_.name;
}

Task<RollCall::Other> RollCall::ask(MemberAddress member) {
  const std::string& name = member.name;
  const auto answer = co_await attempt(network_.peer(member.peer).call(kRoll, {}, kRollTimeout));
  if (answer && answer->name() == name) {
    learning_since_.erase(name);
    seen_waiting_.insert(name);
    const Position position{answer->position().term(), answer->position().index()};
    const bool ahead =
        answer->has_position() &&
        (!log_ || (position == log_->last ? yields_tie_to(*answer) : position > log_->last));
    co_return Other{.name = name,
                    .standing = ahead ? Standing::kAhead : Standing::kBehind,
                    .cluster = answer->cluster(),
                    .founding = answer->founding()};
  }
  // Its client address answers nothing until it has been part of a quorum.
  const std::string url = "https://" + member.peer + "/members";
  const Http::Response response = co_await http_.get(url, kRollTimeout);
  const nlohmann::json members = nlohmann::json::parse(response.body, nullptr, false);
  const uint64_t id = voters_id(members, member);
  if (response.status != 200 || id != 0) {
    learning_since_.erase(name);
    if (response.status != 200) co_return Other{name};
    co_return Other{name,
                    Standing::kRunning,
                    cluster_of(response),
                    lists_only_founders(members, options_),
                    member.peer,
                    id};
  }
  const Time now = network_.env().now();
  const Time since = learning_since_.try_emplace(name, now).first->second;
  co_return Other{.name = name,
                  .standing = now - since < kSettlingTime ? Standing::kUnheard : Standing::kBehind,
                  .has_moved = lists_most_elsewhere(members, options_)};
}

Task<std::vector<RollCall::Other>> RollCall::ask_all() {
  // An excuse counts from the next round, so that its answer has left before this server closes.
  const auto excused = excused_;
  std::vector<Task<Other>> questions;
  for (const MemberAddress& member : options_.members) {
    if (member.name != options_.name) questions.push_back(ask(member));
  }
  std::vector<Other> others = co_await gather(network_.env(), std::move(questions));
  std::erase_if(others, [&](const Other& other) {
    return excused.contains(other.name) &&
           (other.standing == Standing::kUnheard || (other.standing == Standing::kRunning && log_));
  });
  co_return others;
}

Task<bool> RollCall::may_found() {
  if (!is_founding()) co_return false;
  co_return std::ranges::all_of(co_await ask_all(), &Other::founding);
}

Task<std::string> RollCall::fetch_database(std::string member) {
  const std::string& peer = std::ranges::find(options_.members, member, &MemberAddress::name)->peer;
  const std::string path = options_.directory + "/fetched-database";
  os::create_private_directories(options_.directory);
  std::ofstream file(path, std::ios::binary);
  pb::DatabaseQuery query;
  query.set_database(true);
  while (file) {
    const pb::DatabasePart part =
        co_await network_.peer(peer).call(kDatabasePart, query, kDatabasePartTimeout);
    if (part.data().empty()) break;
    file << part.data();
    query.set_offset(query.offset() + part.data().size());
  }
  if (!file.flush()) throw Error(Code::kIo, "cannot write {}", path);
  co_return path;
}

// etcd refuses a database that is older than the start of its log.
Task<> RollCall::mend_database(std::vector<Other> others) {
  const Shelf shelf(options_.directory);
  if (vain_starts_ == 0 || is_whole_database(shelf.database())) co_return;
  for (const Other& other : others) {
    if (other.standing != Standing::kBehind || other.cluster != log_->cluster) continue;
    const Result<std::string> file = co_await attempt(fetch_database(other.name));
    if (!file || !is_whole_database(*file)) continue;
    spdlog::warn("the database of {} is damaged, so it takes that of {}", options_.name,
                 other.name);
    co_return shelf.replace_database(*file);
  }
}

void RollCall::require_kin(const std::vector<Other>& others) const {
  size_t kin = 1;
  std::vector<std::string> strangers;
  for (const Other& other : others) {
    if (other.cluster == 0 || other.founding) continue;
    if (other.cluster == log_->cluster) {
      ++kin;
    } else {
      strangers.push_back(other.name);
    }
  }
  if (strangers.size() >= kin) {
    throw Error(
        Code::kUnavailable,
        "its data belongs to another cluster of etcd than that of {}. If most members are "
        "of one, it joins that once it has a quorum. Otherwise run `millpond metadata recover`",
        absl::StrJoin(strangers, " and "));
  }
}

// Every commit is on one of the others, even if this disk is old, and so in the best of their logs.
// A member votes for no log that is worse than its own.
Task<std::optional<RollCall::Turn>> RollCall::find_turn_among_candidates(
    std::vector<Other> others) {
  if (others.size() + 1 != options_.members.size()) co_return std::nullopt;
  std::vector<Task<std::optional<Candidate>>> hearings;
  for (const Other& other : others) {
    if (other.standing != Standing::kRunning) co_return std::nullopt;
    hearings.push_back(
        hear_candidate(network_.env(), options_.credentials, *log_, other.peer, other.id));
  }
  std::vector<Candidate> candidates;
  for (const auto& candidate : co_await gather(network_.env(), std::move(hearings))) {
    if (!candidate) co_return std::nullopt;
    candidates.push_back(*candidate);
  }
  const Candidate best = std::ranges::max(candidates, {}, &Candidate::last);
  if (log_->last >= best.last) co_return Turn{};
  // Those that are left could get its vote, and must not.
  std::erase_if(candidates, [&](const Candidate& each) {
    return each.last == best.last || each.last < log_->last;
  });
  Turn turn{kFollowingFlags};
  if (candidates.empty()) co_return turn;
  // An ordinary election looks the same, until it ends.
  constexpr Duration kStalemate = 10s;
  if (std::exchange(undecided_at_, best.last) != best.last) undecided_since_ = kNever;
  undecided_since_ = std::min(undecided_since_, network_.env().now());
  if (network_.env().now() - undecided_since_ < kStalemate) co_return std::nullopt;
  std::vector<std::string> worse;
  worse.reserve(candidates.size());
  for (const Candidate& each : candidates) worse.push_back(each.certificate);
  const std::optional<std::string> flag = flag_to_admit(best.certificate, worse);
  if (!flag) co_return std::nullopt;
  turn.following.push_back(*flag);
  co_return turn;
}

Task<RollCall::Turn> RollCall::require_turn() {
  const std::vector<Other> others = co_await ask_all();
  const Turn turn = co_await find_turn(others);
  co_await mend_database(others);
  if (std::ranges::count(others, Standing::kRunning, &Other::standing) == 0)
    co_await network_.env().sleep(kLastAnswers);
  co_return turn;
}

Task<RollCall::Turn> RollCall::find_turn(std::vector<Other> others) {
  if (!log_ && !is_founding()) {
    throw Error(Code::kUnavailable,
                "it has no data, and no other member has a quorum. If most have no data, run "
                "`millpond metadata recover`");
  }
  std::vector<std::string> missing;
  std::vector<std::string> running;
  size_t ahead = 0;
  for (const Other& other : others) {
    if (other.standing == Standing::kUnheard) missing.push_back(other.name);
    if (log_ && other.cluster != 0 && other.cluster != log_->cluster) continue;
    if (other.standing == Standing::kRunning) running.push_back(other.name);
    ahead += other.standing == Standing::kAhead;
  }
  if (!missing.empty() && std::ranges::any_of(others, &Other::has_moved)) {
    throw Error(
        Code::kUnavailable,
        "etcd has no quorum, and knows most members by other addresses. If their machines "
        "have moved, start the managers and the nodes, and run `millpond metadata recover`");
  }
  if (!missing.empty()) {
    throw Error(Code::kUnavailable,
                "etcd has no quorum, and only {0} can show that {2}. Start {0}. If that cannot be "
                "done, and {3}, run `millpond start-without {1}`",
                absl::StrJoin(missing, " and "), absl::StrJoin(missing, " "),
                log_ ? "this member's disk is not an old copy" : "the cluster is a new one",
                log_ ? "no disk of etcd has been put back from a copy" : "it is new");
  }
  if (!log_) throw Error(Code::kUnavailable, "it has no data, and the others have no quorum yet");
  require_kin(others);
  const bool waited = network_.env().now() - began_ >= kSettlingTime;
  if (waited && running.size() > options_.members.size() / 2) {
    if (const auto turn = co_await find_turn_among_candidates(others)) co_return *turn;
    throw Error(Code::kUnavailable,
                "{} run, and have not chosen a leader. If that lasts, mend the network between "
                "them. If that cannot be done, and this member's disk has not been put back from a "
                "copy, run `millpond start-without {}`",
                absl::StrJoin(running, " and "), absl::StrJoin(running, " "));
  }
  const bool settled =
      seen_waiting_.size() + 1 == options_.members.size() || running.empty() || waited;
  if (running.size() + ahead > options_.members.size() / 2 || !settled) {
    throw Error(Code::kUnavailable, "other members come first, and have not chosen a leader yet");
  }
  co_return Turn{};
}

Task<bool> has_lost_most(rpc::Network& network, std::vector<MemberAddress> members) {
  size_t lost = 0;
  for (const MemberAddress& member : members) {
    const auto answer = co_await attempt(network.peer(member.peer).call(kRoll, {}, kRollTimeout));
    lost += answer && !answer->has_position() && !answer->founding();
  }
  co_return 2 * lost >= members.size();
}

Task<size_t> start_without(rpc::Network& network, std::vector<MemberAddress> members,
                           std::string absent) {
  pb::RollQuery query;
  query.set_excused(absent);
  std::erase_if(members, [&](const MemberAddress& member) { return member.name == absent; });
  std::set<std::string> told;
  // One that has just started looks for a quorum for seconds, before it answers.
  for (const Time deadline = network.env().now() + 5s;; co_await network.env().sleep(200ms)) {
    for (const MemberAddress& member : members) {
      if (told.contains(member.name)) continue;
      if (co_await attempt(network.peer(member.peer).call(kRoll, query, 2 * kRollTimeout))) {
        told.insert(member.name);
      }
    }
    if (told.size() == members.size() || network.env().now() >= deadline) co_return told.size();
  }
}

}  // namespace millpond::etcd
