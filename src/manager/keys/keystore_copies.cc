#include "manager/keys/keystore_copies.h"

#include <set>

#include "protocol/cluster/methods.h"
#include "protocol/keys/keystore.h"
#include "protocol/keys/methods.h"

namespace millpond::manager {
namespace {

constexpr Duration kAskInterval = 1s;
constexpr Duration kAskTimeout = 1s;
constexpr Duration kOfferTimeout = 3s;

}  // namespace

void KeystoreCopies::offer(const std::string& keystore) {
  const Time now = network_.env().now();
  auto earlier = std::exchange(copies_, {});
  for (const pb::Node& node : roster_.records().nodes) {
    copies_.insert(earlier.extract(node.boot()));
    std::shared_ptr<Copy>& copy = copies_[node.boot()];
    if (!copy) copy = std::make_shared<Copy>(Copy{.listed = now});
    if (copy->keystore && !keystore.empty() && !keys::extends(keystore, *copy->keystore)) continue;
    if (copy->is_awaited || now < copy->next_try) continue;
    if (keystore.empty() && now < copy->answered + kAskInterval) continue;
    if (liveness_.settled() && !liveness_.node_up(node.boot())) continue;
    copy->is_awaited = true;
    calls_.spawn(ask(node.pool_address(), keystore, copy));
  }
}

Task<> KeystoreCopies::ask(std::string address, std::string keystore, std::shared_ptr<Copy> copy) {
  pb::KeystoreCopy offer;
  offer.set_keystore(keystore);
  const Result<pb::KeystoreCopy> held = co_await attempt(
      network_.peer(address, cluster::kQuietLane)
          .call(keys::kOfferKeystore, offer, keystore.empty() ? kAskTimeout : kOfferTimeout));
  copy->is_awaited = false;
  if (held) {
    copy->keystore = held->keystore();
    copy->answered = network_.env().now();
  }
  if (!held || keys::extends(keystore, held->keystore())) {
    copy->next_try = network_.env().now() + copy->backoff.next();
  }
  changed_.notify_all();
}

const std::string* KeystoreCopies::held_by(const pb::Node& node) const {
  const auto found = copies_.find(node.boot());
  return found != copies_.end() && found->second->keystore ? &*found->second->keystore : nullptr;
}

bool are_enough_nodes(const Roster& roster, const std::function<bool(const pb::Node&)>& counts) {
  std::set<std::string_view> all_domains;
  std::set<std::string_view> domains;
  size_t nodes = 0;
  for (const pb::Node& node : roster.records().nodes) {
    all_domains.insert(node.domain());
    if (!counts(node)) continue;
    domains.insert(node.domain());
    ++nodes;
  }
  const size_t needed = roster.records().cluster.copies();
  return nodes >= needed && domains.size() >= std::min(needed, all_domains.size());
}

bool KeystoreCopies::are_enough(const std::function<bool(const std::string&)>& counts) const {
  return are_enough_nodes(roster_, [&](const pb::Node& node) {
    const std::string* held = held_by(node);
    return held != nullptr && counts(*held);
  });
}

std::optional<std::string> KeystoreCopies::commonest() const {
  if (!are_enough([](const std::string& /*held*/) { return true; })) return std::nullopt;
  std::map<std::string, int> votes{{"", 0}};
  for (const auto& [boot, copy] : copies_) {
    if (!copy->keystore && network_.env().now() < copy->listed + kReconnection) return std::nullopt;
    if (copy->keystore && !copy->keystore->empty()) ++votes[*copy->keystore];
  }
  return std::ranges::max_element(votes, {}, [](const auto& each) { return each.second; })->first;
}

std::string KeystoreCopies::find(const std::function<bool(const std::string&)>& fits) const {
  for (const auto& [boot, copy] : copies_) {
    if (copy->keystore && fits(*copy->keystore)) return *copy->keystore;
  }
  return {};
}

bool KeystoreCopies::is_durable(const std::string& keystore) const {
  return are_enough([&](const std::string& held) { return held == keystore; });
}

std::vector<std::string> KeystoreCopies::nodes_with_other_than(const std::string& keystore) const {
  std::vector<std::string> names;
  for (const pb::Node& node : roster_.records().nodes) {
    const std::string* held = held_by(node);
    if (held != nullptr && !keystore.starts_with(*held)) names.push_back(node.name());
  }
  return names;
}

}  // namespace millpond::manager
