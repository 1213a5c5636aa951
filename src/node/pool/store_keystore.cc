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

}  // namespace millpond::poolstore
