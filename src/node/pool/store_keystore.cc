#include "node/pool/store.h"
#include "protocol/keys/keystore.h"

namespace millpond::poolstore {

Task<pb::KeystoreCopy> Store::offer_keystore(pb::KeystoreCopy offer) {
  if (offer.keystore().size() > kMostKeystoreBytes) {
    throw Error(Code::kInvalid, "a keystore has at most {} bytes", kMostKeystoreBytes);
  }
  if (keys::extends(offer.keystore(), keystore_)) {
    const Promise<> done;
    tasks_.spawn(relay(write_keystore(offer.keystore()), done));
    co_await done.get();
  }
  offer.set_keystore(keystore_);
  co_return offer;
}

Task<> Store::write_keystore(std::string keystore) {
  const Semaphore::Permit alone = co_await superblock_at_rest_.acquire();
  if (!keys::extends(keystore, keystore_)) co_return;
  check_writable();
  // A write may tear, so the other superblock must be sound first.
  co_await audit_superblock(*file_, superblock_, keystore_);
  co_await write_superblock(*file_, superblock_, keystore);
  keystore_ = std::move(keystore);
}

Task<pb::KeyTableCopy> Store::merge_key_table(pb::KeyTableOffer offer) {
  if (offer.node() != id()) throw Error(Code::kUnavailable, "another node has that address now");
  const Promise<pb::KeyTableCopy> done;
  tasks_.spawn(relay(write_key_table(std::move(offer)), done));
  co_return co_await done.get();
}

// A pool that cannot write still gives the keys that it has.
Task<pb::KeyTableCopy> Store::write_key_table(pb::KeyTableOffer offer) {
  keys::Table entries = keys::Table::parse(bytes_in(offer.entries()));
  const Semaphore::Permit alone = co_await key_table_at_rest_.acquire();
  co_await open_key_table();
  if (!key_table_ && !entries.empty()) co_await create_key_table();
  pb::KeyTableCopy copy;
  if (!key_table_) {
    copy.set_digest(entries.digest());
    co_return copy;
  }
  copy.set_refusal(failure_);
  if (failure_.empty()) {
    const Result<> merged = co_await attempt(key_table_->merge(std::move(entries)));
    if (!merged) copy.set_refusal(merged.error().what());
  }
  copy.set_digest(key_table_->digest());
  copy.set_room(key_table_->room());
  if (offer.wants_entries()) copy.set_entries(std::string(key_table_->table().bytes()));
  co_return copy;
}

Task<> Store::open_key_table() {
  if (key_table_ || superblock_.version <= kPackedVersion) co_return;
  auto table = std::make_unique<KeyTableFile>(env_, *file_, superblock_);
  co_await table->load();
  key_table_ = std::move(table);
}

Task<> Store::create_key_table() {
  check_writable();
  co_await index_.confine(superblock_.index_pages - key_table_pages(superblock_));
  auto table = std::make_unique<KeyTableFile>(env_, *file_, superblock_);
  // An earlier pool may have left its own there.
  co_await table->audit();
  const Semaphore::Permit alone = co_await superblock_at_rest_.acquire();
  Superblock raised = superblock_;
  raised.version = kFormatVersion;
  co_await audit_superblock(*file_, superblock_, keystore_);
  co_await write_superblock(*file_, raised, keystore_);
  superblock_ = raised;
  key_table_ = std::move(table);
}

Task<uint64_t> Store::audit_key_table() {
  const Semaphore::Permit alone = co_await key_table_at_rest_.acquire();
  co_await open_key_table();
  co_return key_table_ ? co_await key_table_->audit() : 0;
}

}  // namespace millpond::poolstore
