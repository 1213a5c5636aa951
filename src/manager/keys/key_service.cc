#include "manager/keys/key_service.h"

#include <spdlog/spdlog.h>

#include "manager/health/problems.h"
#include "protocol/cluster/level.h"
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
                       const Liveness& liveness, Peers& peers, Overview& overview,
                       MasterKeySource source)
    : network_(network),
      meta_{meta.env, meta.store, kLongestWait},
      roster_(roster),
      peers_(peers),
      overview_(overview),
      copies_(network, roster, liveness, wake_),
      tasks_(meta.env) {
  tasks_.spawn(follow_master_key(std::move(source)));
  tasks_.spawn(follow_roster());
  tasks_.spawn(run());
}

void KeyService::route(rpc::Router& router) {
  router.on(cluster::kDeriveKeys, std::bind_front(&KeyService::derive, this));
  router.on(keys::kDeriveForPeer, std::bind_front(&KeyService::derive_here, this));
  router.on(keys::kCheckMasterKey, std::bind_front(&KeyService::check, this));
}

bool KeyService::serves() const {
  return !tenants_.empty() && record().digest() == digest_ && record().is_on_nodes();
}

// So a key that is restored needs no restart, and one that is lost is reported before the next.
Task<> KeyService::follow_master_key(MasterKeySource source) {
  for (;; co_await meta_.env.sleep(kMasterKeyInterval)) {
    master_ = co_await attempt(compute(meta_.env, source));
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
      open();
      copies_.offer(keystore_);
      if (!record().is_on_nodes() && !keystore_.empty() && copies_.is_durable(keystore_)) {
        co_await attempt(change_record([this](pb::KeystoreRecord& stored) {
          stored.set_is_on_nodes(true);
          return stored.digest() == digest_;
        }));
      }
    }
    note_trouble();
    stepped_.notify_all();
    const bool is_wanted = !serves() && !is_locked() && was_asked_;
    co_await wake_.wait_until(meta_.env.now() + (is_wanted ? kHurriedStepInterval : kStepInterval));
  }
}

// The metadata may be older than the keystore, so the nodes are asked first. A host that asks for a
// key has seen the level, which this manager may not know while another is away.
Task<> KeyService::create() {
  const bool is_due =
      was_asked_ || std::max(overview_.level(), overview_.programs_level()) >= cluster::kRacksLevel;
  copies_.offer({});
  std::optional<std::string> keystore = copies_.commonest();
  const bool may_make_one = is_due && *master_ && !(*master_)->is_on_every_machine;
  if (!keystore || (keystore->empty() && !may_make_one)) co_return;
  if (keystore->empty()) keystore = keys::first_keystore((*master_)->secret);
  co_await change_record([&](pb::KeystoreRecord& stored) {
    if (!stored.digest().empty()) return false;
    stored = keys::record_of(*keystore);
    return true;
  });
}

void KeyService::open() {
  if (std::exchange(digest_, record().digest()) != record().digest()) {
    keystore_.clear();
    tenants_.clear();
  }
  if (keystore_.empty()) keystore_ = copies_.find(record());
  if (!tenants_.empty() || !*master_) return;
  const keys::Secret& master = (*master_)->secret;
  if (keystore_.empty()) {
    std::string first = keys::first_keystore(master);
    if (keys::record_of(first).digest() == digest_) keystore_ = std::move(first);
  }
  tenants_ = keys::unwrap_keys(master, keystore_);
}

void KeyService::note_trouble() {
  std::string trouble;
  if (!*master_) {
    trouble = fmt::format("it has no master key: {}", master_->error().what());
  } else if (const uint64_t own = keys::fingerprint_of((*master_)->secret);
             !record().digest().empty() && own != record().master()) {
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

Task<pb::DerivedKeys> KeyService::derive_here(pb::KeyNames names) {
  if (!std::exchange(was_asked_, true)) wake_.notify_all();
  for (const Time deadline = meta_.env.now() + kLongestWait; !serves();) {
    if (is_locked()) {
      throw Error(Code::kNoKey, "the manager at {} cannot open the keystore, since {}; {}",
                  peers_.self().address, trouble_, kRestoreRemedy);
    }
    if (co_await stepped_.wait_until(deadline)) continue;
    throw Error(Code::kUnavailable, "the keystore is not on enough nodes yet");
  }
  pb::DerivedKeys reply;
  for (const pb::KeyName& name : names.names()) {
    if (const auto tenant = tenants_.find(name.tenant()); tenant != tenants_.end()) {
      *reply.add_keys() = keys::derive_key(tenant->second, name);
    } else {
      reply.add_keys()->set_refusal("the keystore has no key for that tenant");
    }
  }
  co_return reply;
}

Task<pb::DerivedKeys> KeyService::derive(pb::KeyNames names) {
  Result<pb::DerivedKeys> own = co_await attempt(derive_here(names));
  if (own || own.error().code() != Code::kNoKey) co_return unwrap(std::move(own));
  std::optional<Error> passing;
  for (const Peers::Peer& peer : peers_.all()) {
    if (!peer.up || &peer == &peers_.self()) continue;
    Result<pb::DerivedKeys> theirs = co_await attempt(
        network_.peer(peer.address).call(keys::kDeriveForPeer, names, kLongestWait + 1s));
    if (theirs) co_return std::move(*theirs);
    if (theirs.error().code() != Code::kNoKey) passing = theirs.error();
  }
  if (passing) throw Error(Code::kUnavailable, "{}", passing->what());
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
  if (request.master() != record().master()) {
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
  co_return request;
}

void KeyService::describe(pb::ClusterStatus& status) const {
  const auto is_sound = [](const Peers::Peer& peer) { return peer.up && peer.key_trouble.empty(); };
  const bool keys_can_be_had = !is_locked() || std::ranges::any_of(peers_.all(), is_sound);
  const auto severity = overview_.level() < cluster::kRacksLevel ? pb::Problem::WARNING
                        : keys_can_be_had                        ? pb::Problem::DEGRADED
                                                                 : pb::Problem::UNAVAILABLE;
  for (const Peers::Peer& peer : peers_.all()) {
    if (peer.key_trouble.empty()) continue;
    add(status, severity, fmt::format("the manager at {} cannot open the keystore", peer.address),
        peer.key_trouble, std::string(kRestoreRemedy));
  }
  if (!serves()) return;
  if (const auto nodes = copies_.nodes_with_other_than(keystore_); !nodes.empty()) {
    add(status, pb::Problem::WARNING, "another keystore is on " + names_text("node", nodes),
        "the cluster has had another master key. What was written then needs that key, and the "
        "metadata of that time",
        "if none of it is wanted, retire those nodes one at a time, and add them again blank");
  }
  if (trouble_.empty() && *master_ && (*master_)->is_on_every_machine) {
    add(status, pb::Problem::WARNING, "any machine's files give the master key",
        "it was derived from cluster.key",
        "once every manager's machine has master.key, stop all roles and replace cluster.key");
  }
  if (trouble_.empty() && *master_ && (*master_)->is_derived && !record().master_was_shown()) {
    add(status, pb::Problem::WARNING, "the recovery key has not been saved",
        "disks are now encrypted, and without it they are lost with the managers' machines",
        "on a manager's machine run `millpond key show`, and keep what it prints in a safe place");
  }
}

}  // namespace millpond::manager
