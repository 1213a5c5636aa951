#include "manager/keys/table_copies.h"

#include "manager/keys/keystore_copies.h"
#include "protocol/cluster/level.h"
#include "protocol/cluster/methods.h"
#include "protocol/keys/methods.h"

namespace millpond::manager {
namespace {

// In this time a change reaches every node though the manager that made it has stopped.
constexpr Duration kSurveyInterval = 10s;
constexpr Duration kAbsentNodeInterval = 500ms;
constexpr Duration kExchangeTimeout = 3s;

}  // namespace

TableCopies::TableCopies(rpc::Network& network, Roster& roster, const Liveness& liveness,
                         Condition& changed)
    : network_(network),
      roster_(roster),
      liveness_(liveness),
      changed_(changed),
      outline_(std::make_shared<Outline>()),
      tasks_(network.env()) {
  tasks_.spawn(follow_roster());
  tasks_.spawn(run());
}

void TableCopies::merge(const keys::Table& entries) {
  if (!table_.merge(entries)) return;
  outline_ = std::make_shared<Outline>(Outline{table_.outline(), table_.digest()});
  wake_.notify_all();
  changed_.notify_all();
}

void TableCopies::survey() {
  surveyed_ = network_.env().now();
  wake_.notify_all();
}

Task<> TableCopies::follow_roster() {
  for (;; wake_.notify_all()) co_await roster_.changed().wait();
}

Task<> TableCopies::run() {
  for (;;) co_await wake_.wait_until(step());
}

bool TableCopies::may_be_up(const pb::Node& node) const {
  return node.level() >= cluster::kTenantsLevel &&
         (!liveness_.settled() || liveness_.node_up(node.boot()));
}

// Returns when the next is due.
Time TableCopies::step() {
  const Time now = network_.env().now();
  Time next = now + kSurveyInterval;
  auto earlier = std::exchange(copies_, {});
  for (const pb::Node& node : roster_.records().nodes) {
    copies_.insert(earlier.extract(node.boot()));
    std::shared_ptr<Copy>& copy = copies_[node.boot()];
    if (!copy) copy = std::make_shared<Copy>();
    if (copy->is_awaited) continue;
    const bool agrees =
        copy->held && copy->held->digest == outline_->digest && copy->asked >= surveyed_;
    Time due = std::max(copy->next_try, agrees ? copy->asked + kSurveyInterval : now);
    if (!may_be_up(node)) due = now + kAbsentNodeInterval;
    if (due > now) {
      next = std::min(next, due);
      continue;
    }
    copy->is_awaited = true;
    tasks_.spawn(exchange(node, copy));
  }
  return next;
}

Task<> TableCopies::exchange(pb::Node node, std::shared_ptr<Copy> copy) {
  const Time began = network_.env().now();
  const Result<> done = co_await attempt(try_exchange(node, *copy));
  copy->is_awaited = false;
  copy->refusal = done || done.error().code() == Code::kUnavailable ? "" : done.error().what();
  if (done) {
    copy->asked = began;
    copy->backoff.reset();
  } else {
    copy->next_try = network_.env().now() + copy->backoff.next();
  }
  wake_.notify_all();
  answered_.notify_all();
}

// Only what the node lacks is sent, and a table that many nodes have is fetched from few.
Task<> TableCopies::try_exchange(const pb::Node& node, Copy& copy) {
  const std::shared_ptr<const Outline> offered = outline_;
  pb::KeyTableOffer offer;
  if (copy.held && copy.held->digest != offered->digest) {
    const keys::Table lacked = table_.beyond(copy.held->entries);
    offer.set_entries(std::string((lacked.empty() ? table_ : lacked).bytes()));
  }
  const pb::KeyTableCopy reply = co_await call(node, std::move(offer));
  copy.room = reply.room();
  auto held = reply.digest() == offered->digest ? offered : find(reply.digest());
  Semaphore::Permit turn;
  if (!held) {
    turn = co_await fetching_.acquire();
    held = find(reply.digest());
  }
  if (!held) {
    pb::KeyTableOffer question;
    question.set_wants_entries(true);
    const auto theirs = keys::Table::parse(bytes_in((co_await call(node, question)).entries()));
    merge(theirs);
    held = std::make_shared<Outline>(Outline{theirs.outline(), theirs.digest()});
  }
  if (!reply.refusal().empty()) throw Error(Code::kIo, "{}", reply.refusal());
  copy.held = std::move(held);
}

Task<pb::KeyTableCopy> TableCopies::call(const pb::Node& node, pb::KeyTableOffer offer) {
  offer.set_node(node.id());
  co_return co_await network_.peer(node.pool_address(), cluster::kQuietLane)
      .call(keys::kMergeKeyTable, std::move(offer), kExchangeTimeout);
}

std::shared_ptr<const TableCopies::Outline> TableCopies::find(const std::string& digest) const {
  if (outline_->digest == digest) return outline_;
  for (const auto& [boot, copy] : copies_) {
    if (copy->held && copy->held->digest == digest) return copy->held;
  }
  return nullptr;
}

const TableCopies::Copy* TableCopies::copy_on(const pb::Node& node) const {
  const auto found = copies_.find(node.boot());
  return found == copies_.end() ? nullptr : found->second.get();
}

bool TableCopies::has_shown(const pb::Node& node, const keys::Table& entries, Time since) const {
  const Copy* copy = copy_on(node);
  if (copy == nullptr || !copy->held || copy->asked < since) return false;
  return copy->held->digest == outline_->digest ||
         std::ranges::all_of(entries.entries(),
                             std::bind_front(&keys::Table::covers, &copy->held->entries));
}

bool TableCopies::are_durable(const keys::Table& entries, Time since) const {
  return are_enough_nodes(roster_,
                          [&](const pb::Node& node) { return has_shown(node, entries, since); });
}

std::vector<const pb::Node*> TableCopies::lacking(const keys::Table& entries, Time since) const {
  std::vector<const pb::Node*> nodes;
  for (const pb::Node& node : roster_.records().nodes) {
    if (!has_shown(node, entries, since)) nodes.push_back(&node);
  }
  return nodes;
}

Task<Time> TableCopies::spread(keys::Table entries, Duration patience) {
  const Time began = network_.env().now();
  merge(entries);
  survey();
  const auto is_expected = [this](const pb::Node* node) {
    const Copy* copy = copy_on(*node);
    return may_be_up(*node) && (copy == nullptr || copy->refusal.empty());
  };
  while (std::ranges::any_of(lacking(entries, began), is_expected)) {
    if (!co_await answered_.wait_until(began + patience)) break;
  }
  co_return began;
}

size_t TableCopies::room() const {
  size_t least = SIZE_MAX;
  for (const auto& [boot, copy] : copies_) {
    if (copy->room != 0) least = std::min(least, copy->room);
  }
  return least;
}

std::map<std::string, std::string> TableCopies::refusals() const {
  std::map<std::string, std::string> all;
  for (const pb::Node& node : roster_.records().nodes) {
    const Copy* copy = copy_on(node);
    if (copy != nullptr && !copy->refusal.empty()) all[node.name()] = copy->refusal;
  }
  return all;
}

}  // namespace millpond::manager
