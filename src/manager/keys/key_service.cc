#include "manager/keys/key_service.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "manager/health/problems.h"
#include "manager/keys/unused_keys.h"
#include "protocol/cluster/methods.h"
#include "protocol/keys/methods.h"

namespace millpond::manager {
namespace {

constexpr Duration kMasterKeyInterval = 2s;
constexpr Duration kStepInterval = 1s;
constexpr Duration kHurriedStepInterval = 50ms;
constexpr Duration kLongestWait = 2s;

constexpr std::string_view kRestoreRemedy =
    "on that manager's machine, give the recovery key to `millpond key restore`";

}  // namespace

KeyService::KeyService(rpc::Network& network, meta::Client meta, Roster& roster,
                       const Liveness& liveness, Peers& peers, MasterKeySource source)
    : network_(network),
      meta_{meta.env, meta.store, kLongestWait},
      roster_(roster),
      peers_(peers),
      copies_(network, roster, liveness, wake_),
      table_(network, roster, liveness, wake_),
      source_(std::move(source)),
      tasks_(meta.env) {
  tasks_.spawn(follow_master_key());
  tasks_.spawn(follow_roster());
  tasks_.spawn(run());
}

void KeyService::route(rpc::Router& router) {
  router.on(cluster::kDeriveKeys, std::bind_front(&KeyService::derive, this));
  router.on(keys::kDeriveForPeer, std::bind_front(&KeyService::derive_here, this));
  router.on(keys::kMakeKeyForPeer, std::bind_front(&KeyService::make_key_here, this));
  router.on(keys::kCheckMasterKey, std::bind_front(&KeyService::check, this));
}

bool KeyService::serves() const {
  return !tenants_.empty() && record().digest() == digest_ && record().is_on_nodes();
}

Error KeyService::locked_error() const {
  return {Code::kNoKey, "the manager at {} cannot open the keystore, since {}; {}",
          peers_.self().address, trouble_.empty() ? "it lacks the master key" : trouble_,
          kRestoreRemedy};
}

// So a key that is restored needs no restart, and one that is lost is reported before the next.
Task<> KeyService::follow_master_key() {
  for (;; co_await meta_.env.sleep(kMasterKeyInterval)) {
    master_ = co_await attempt(compute(meta_.env, source_));
    wake_.notify_all();
  }
}

Task<> KeyService::follow_roster() {
  for (;; wake_.notify_all()) co_await roster_.changed().wait();
}

Task<> KeyService::run() {
  while (!master_ || roster_.records().revision == 0) co_await wake_.wait();
  for (;;) {
    if (record().digest().empty()) co_await attempt(create());
    if (!record().digest().empty()) {
      open(co_await may_begin_replacement());
      const std::string& latest = second_.empty() ? keystore_ : second_;
      copies_.offer(latest);
      if (!record().is_on_nodes() || !second_.empty()) co_await attempt(record_if_durable(latest));
    }
    note_trouble();
    stepped_.notify_all();
    const bool is_wanted = !serves() && !is_locked() && was_asked_;
    co_await wake_.wait_until(meta_.env.now() + (is_wanted ? kHurriedStepInterval : kStepInterval));
  }
}

// The metadata may be older than the keystore, so the nodes are asked first.
Task<> KeyService::create() {
  copies_.offer({});
  std::optional<std::string> keystore = copies_.commonest();
  const bool may_make_one = *master_ && !(*master_)->is_on_every_machine;
  if (!keystore || (keystore->empty() && !may_make_one)) co_return;
  if (keystore->empty()) keystore = keys::first_keystore((*master_)->secret);
  co_await change_record([&](pb::KeystoreRecord& stored) {
    if (!stored.digest().empty()) return false;
    stored = keys::record_of(*keystore);
    return true;
  });
}

void KeyService::open(bool may_replace) {
  if (std::exchange(digest_, record().digest()) != record().digest()) {
    keystore_.clear();
    tenants_.clear();
  }
  const auto is_recorded = [this](const std::string& keystore) {
    return keys::record_of(keystore).digest() == digest_;
  };
  if (keystore_.empty()) keystore_ = copies_.find(is_recorded);
  second_ = choose_second(may_replace);
  if (!tenants_.empty()) return;
  if (const keys::Secret* master = key_in_use()) {
    const std::optional<keys::Secret>& former = (*master_)->former;
    std::string made = former && record().tenant() != packing::kDefaultTenant
                           ? keys::second_keystore(*former, *master)
                           : keys::first_keystore(*master);
    if (is_recorded(made)) keystore_ = std::move(made);
    tenants_ = keys::unwrap_keys(*master, keystore_);
  } else if (!second_.empty()) {
    tenants_ = keys::unwrap_keys((*master_)->secret, second_);
    tenants_.erase(packing::kSecondTenant);
  }
}

const keys::Secret* KeyService::key_in_use() const {
  if (!*master_) return nullptr;
  const MasterKey& own = **master_;
  if (keys::fingerprint_of(own.secret) == record().master()) return &own.secret;
  return own.former && keys::fingerprint_of(*own.former) == record().master() ? &*own.former
                                                                              : nullptr;
}

std::string KeyService::find_second(uint64_t master) const {
  return copies_.find([&](const std::string& held) {
    const std::string first = keys::first_part_of(held);
    return held != first && keys::record_of(first).digest() == record().digest() &&
           (master == 0 || keys::record_of(held).master() == master);
  });
}

std::vector<std::string> KeyService::managers_without(uint64_t master) const {
  std::vector<std::string> addresses;
  for (const Peers::Peer& peer : peers_.all()) {
    if (peer.master != master) addresses.push_back(peer.address);
  }
  return addresses;
}

const Peers::Peer* KeyService::manager_ahead() const {
  const auto ahead = std::ranges::find_if(peers_.all(), [this](const Peers::Peer& peer) {
    return peer.master != 0 && peer.master != record().master() && peer.key_trouble.empty();
  });
  return ahead == peers_.all().end() ? nullptr : &*ahead;
}

bool KeyService::is_replacement_agreed() const {
  const keys::Secret* former = key_in_use();
  return former != nullptr && former != &(*master_)->secret &&
         keystore_ == keys::first_keystore(*former) &&
         managers_without(keys::fingerprint_of((*master_)->secret)).empty() && copies_.commonest();
}

// No tenant is made once a manager has the new key, so a search that begins then misses none.
Task<bool> KeyService::may_begin_replacement() {
  if (!is_replacement_agreed()) co_return false;
  co_await look_for_customers();
  co_return !has_customers();
}

// A node's copy proves that every manager has had the key, so metadata that has gone back catches
// up without them.
std::string KeyService::choose_second(bool may_replace) const {
  if (!*master_ || record().tenant() != packing::kDefaultTenant) return {};
  const uint64_t own = keys::fingerprint_of((*master_)->secret);
  if (own == record().master()) return {};
  if (!find_second(0).empty()) return find_second(own);
  if (!may_replace || !is_replacement_agreed()) return {};
  return keys::second_keystore(*key_in_use(), (*master_)->secret);
}

Task<> KeyService::record_if_durable(std::string keystore) {
  if (keystore.empty() || !copies_.is_durable(keystore)) co_return;
  co_await change_record([&](pb::KeystoreRecord& stored) {
    if (stored.digest() != digest_) return false;
    if (keystore == second_) {
      stored = keys::record_of(keystore);
      stored.set_master_was_shown(true);  // it came from the operator's file
    }
    stored.set_is_on_nodes(true);
    return true;
  });
}

void KeyService::note_trouble() {
  std::string trouble;
  if (!*master_) {
    trouble = fmt::format("it has no master key: {}", master_->error().what());
  } else if (const uint64_t own = keys::fingerprint_of((*master_)->secret);
             !record().digest().empty() && key_in_use() == nullptr && second_.empty()) {
    trouble = fmt::format("its master key has the fingerprint {:016x}, and the cluster's {:016x}",
                          own, record().master());
  } else if (record().digest().empty() && (*master_)->is_on_every_machine &&
             copies_.commonest() == "") {
    trouble =
        "there is none yet, and its master key comes from cluster.key, which every machine has: "
        "make "
        "a recovery key for all managers with `openssl rand -hex 32`";
  }
  if (trouble != trouble_ && !trouble.empty()) {
    spdlog::error("this manager cannot open the keystore, since {}", trouble);
  }
  peers_.self().key_trouble = trouble_ = trouble;
  peers_.self().master = *master_ ? keys::fingerprint_of((*master_)->secret) : 0;
}

Task<> KeyService::change_record(std::function<bool(pb::KeystoreRecord&)> change) {
  for (;;) {
    meta::Reader reader(meta_, meta::Urgency::kUrgent);
    auto cluster = co_await reader.get(meta::cluster_key());
    if (!cluster) throw Error(Code::kUnavailable, "the cluster has no record yet");
    pb::KeystoreRecord& stored = *cluster->record.mutable_keystore();
    const std::string before = stored.SerializeAsString();
    if (!change(stored) || stored.SerializeAsString() == before) break;
    meta::Transaction transaction(meta_, meta::Urgency::kUrgent);
    transaction.expect(meta::cluster_key(), cluster->revision);
    transaction.put(meta::cluster_key(), cluster->record);
    if (const std::optional<Revision> revision = co_await transaction.commit()) {
      peers_.announce(*revision);
      break;
    }
  }
  co_await roster_.refresh(kLongestWait);
}

Task<> KeyService::wait_until_open() {
  if (!std::exchange(was_asked_, true)) wake_.notify_all();
  for (const Time deadline = meta_.env.now() + kLongestWait; !serves();) {
    if (is_locked()) throw locked_error();
    if (co_await stepped_.wait_until(deadline)) continue;
    throw Error(Code::kUnavailable, "the keystore is not on enough nodes yet");
  }
}

Task<pb::DerivedKeys> KeyService::derive_here(pb::KeyNames names) {
  co_await wait_until_open();
  co_await look_for_tenants(names);
  pb::DerivedKeys reply;
  for (const pb::KeyName& name : names.names()) {
    if (const Result<keys::Secret> key = key_of(name.tenant())) {
      *reply.add_keys() = keys::derive_key(*key, name);
    } else {
      reply.add_keys()->set_refusal(key.error().what());
    }
  }
  co_return reply;
}

Task<pb::DerivedKeys> KeyService::derive(pb::KeyNames names) {
  Result<pb::DerivedKeys> own = co_await attempt(
      here_or_at_peer(&KeyService::derive_here, keys::kDeriveForPeer, names, kLongestWait + 1s));
  if (own) co_return std::move(*own);
  if (own.error().code() != Code::kNoKey) throw Error(Code::kUnavailable, "{}", own.error().what());
  pb::DerivedKeys refusals;
  while (refusals.keys_size() < names.names_size()) {
    refusals.add_keys()->set_refusal(own.error().what());
  }
  co_return refusals;
}

Task<pb::MasterKeyCheck> KeyService::check(pb::MasterKeyCheck request) {
  co_await roster_.refresh(kLongestWait);
  if (record().digest().empty()) {
    const bool has_one = master_ && *master_ && !(*master_)->is_on_every_machine;
    if (!has_one || request.master() == keys::fingerprint_of((*master_)->secret)) co_return {};
    throw Error(Code::kNoKey,
                "the manager at {} has another master key, and no keystore says yet which is right",
                peers_.self().address);
  }
  request.set_is_second(record().tenant() != packing::kDefaultTenant || !find_second(0).empty());
  if (request.master() != record().master() && find_second(request.master()).empty()) {
    throw Error(Code::kNoKey,
                "that is not this cluster's recovery key: its fingerprint is {:016x}, and the "
                "cluster's {:016x}",
                request.master(), record().master());
  }
  if (request.shown()) {
    co_await change_record([&](pb::KeystoreRecord& stored) {
      stored.set_master_was_shown(true);
      return stored.master() == request.master();
    });
  }
  if (request.asks_for_tenants()) {
    co_await look_for_customers();
    request.set_has_tenants(has_customers());
    if (const auto names = co_await forgotten_tenants(meta_); !names.empty()) {
      throw Error(Code::kInvalid,
                  "the nodes have keys of tenants that a forced recovery may have forgotten, and "
                  "only the present master key opens their backups. Restore what you need, and "
                  "then run `millpond tenant rm NAME --erase` for {}",
                  fmt::join(names, ", "));
    }
  }
  co_return request;
}

void KeyService::describe_replacement(pb::ClusterStatus& status) const {
  const Peers::Peer* ahead = manager_ahead();
  if (ahead != nullptr && second_.empty() && has_customers()) {
    add(status, "key-change", pb::Problem::WARNING, "the new master key cannot be used",
        "there are tenants, and their keys cannot be replaced",
        "give the former recovery key to `millpond key restore` on every manager's machine");
  } else if (ahead != nullptr) {
    const std::vector<std::string> behind = managers_without(ahead->master);
    add(status, "key-change", pb::Problem::WARNING, "the new master key is not in use yet",
        "it waits for " + (behind.empty() ? "the nodes" : names_text("manager", behind)),
        "start them, and give the same file to `millpond key replace` on every manager's machine");
  } else if (trouble_.empty() && *master_ && (*master_)->is_on_every_machine) {
    add(status, "key-exposed", pb::Problem::WARNING, "any machine's files give the master key",
        "it was derived from cluster.key",
        "write a new recovery key to a file with `openssl rand -hex 32`, and give that to "
        "`millpond key replace` on every manager's machine");
  }
}

void KeyService::describe(pb::ClusterStatus& status, std::optional<size_t> unconverted) const {
  const auto is_sound = [](const Peers::Peer& peer) { return peer.up && peer.key_trouble.empty(); };
  const bool keys_can_be_had = !is_locked() || std::ranges::any_of(peers_.all(), is_sound);
  const auto severity = keys_can_be_had ? pb::Problem::DEGRADED : pb::Problem::UNAVAILABLE;
  for (const Peers::Peer& peer : peers_.all()) {
    if (peer.key_trouble.empty()) continue;
    add(status, "key-missing", severity,
        fmt::format("the manager at {} cannot open the keystore", peer.address), peer.key_trouble,
        std::string(kRestoreRemedy));
  }
  if (record().tenant() != packing::kDefaultTenant && unconverted != 0) {
    add(status, "key-change", pb::Problem::WARNING,
        "the former master key may still open some data",
        unconverted ? fmt::format("disks and snapshots left to convert: {}", *unconverted)
                    : "this manager has not looked yet",
        "wait. The conversion needs free room and those disks' hosts, and stops while deletion "
        "does");
  }
  describe_table(status);
  if (!serves()) return;
  if (const std::string later = find_second(0); second_.empty() && !later.empty()) {
    add(status, "key-change", pb::Problem::WARNING,
        "the master key has been replaced, but the metadata names the former",
        fmt::format("what was written since needs the key with the fingerprint {:016x}",
                    keys::record_of(later).master()),
        "on every manager's machine, give the new recovery key to `millpond key restore`");
  } else if (const auto nodes =
                 copies_.nodes_with_other_than(second_.empty() ? keystore_ : second_);
             !nodes.empty()) {
    add(status, "key-change", pb::Problem::WARNING,
        "another keystore is on " + names_text("node", nodes),
        "the cluster has had another master key. What was written then needs that key, and the "
        "metadata of that time",
        "if none of it is wanted, retire those nodes one at a time, and add them again blank");
  }
  describe_replacement(status);
  if (trouble_.empty() && *master_ && (*master_)->is_derived && !record().master_was_shown()) {
    add(status, "recovery-key-unsaved", pb::Problem::WARNING, "the recovery key has not been saved",
        "disks are now encrypted, and without it they are lost with the managers' machines",
        "on a manager's machine run `millpond key show`, and keep what it prints in a safe place");
  }
}

}  // namespace millpond::manager
