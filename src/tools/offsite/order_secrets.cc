#include "tools/offsite/order_secrets.h"

#include "protocol/keys/keystore.h"

namespace millpond::offsite {
OrderSecrets::OrderSecrets(Env& env, manager::KeyService& keys,
                           std::optional<bucket::Options> options)
    : keys_(keys), options_(std::move(options)), bucket_(env), look_(env) {}

Task<> OrderSecrets::store_keys(const pb::BucketAccess& access, const OwnKeys& own) {
  const auto store = [own](bucket::Repository& repository, const std::stop_token&) {
    return repository.store_keys(own.master, own.keys);
  };
  opened_ = co_await bucket_.run(access, store);
}

Task<> OrderSecrets::add_to(pb::BackupOrder& order, Time asked) {
  *order.mutable_access() = access_to(options_);
  const OwnKeys own = co_await own_keys(keys_, order.point().tenant().name(), order.key().tenant());
  const auto look = [&] { return store_keys(order.access(), own); };
  const auto has_own = [&] {
    return std::ranges::any_of(opened_, [&](const bucket::TenantKey& key) {
      return key.secret == own.keys.back().secret && key.master == keys::fingerprint_of(own.master);
    });
  };
  co_await look_.since(asked, look, has_own);
  *order.mutable_keys() = to_messages(opened_);
}

}  // namespace millpond::offsite
