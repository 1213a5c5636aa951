#include "tools/offsite/order_secrets.h"

#include "protocol/keys/names.h"

namespace millpond::offsite {
namespace {

// A job goes on where it failed, so it loses little by telling of a failure soon.
constexpr Duration kMostPatience = 5s;

}  // namespace

OrderSecrets::OrderSecrets(Env& env, manager::KeyService& keys,
                           std::optional<bucket::Options> options)
    : keys_(keys), options_(std::move(options)), bucket_(env), storing_(env) {
  if (options_) options_->patience = std::min(options_->patience, kMostPatience);
}

Task<> OrderSecrets::add_to(pb::BackupOrder& order) {
  *order.mutable_access() = access_to(options_);
  const uint32_t number = order.key().tenant();
  const manager::KeyService::Secrets secrets = co_await keys_.secrets_of(number);
  const auto [place, is_new] = stored_.try_emplace({keys::fingerprint_of(secrets.master), number});
  if (is_new) {
    const bucket::TenantKey key{order.point().tenant().name(), number, secrets.tenant};
    const auto store = [secrets, key](bucket::Repository& repository, const std::stop_token&) {
      repository.store_keys(secrets.master, {key});
    };
    storing_.spawn(relay(bucket_.run(order.access(), store), place->second));
  }
  co_await place->second.get();
  if (order.has_last()) co_await add_keys_of_last(order, secrets.master);
}

Task<> OrderSecrets::add_keys_of_last(pb::BackupOrder& order, packing::Secret master) {
  const auto find = [master, last = order.last()](bucket::Repository& repository,
                                                  const std::stop_token&) {
    repository.unlock(master);
    return repository.keys_for(last);
  };
  const auto found = co_await attempt(bucket_.run(order.access(), find));
  if (!found && found.error().code() == Code::kUnavailable) throw Error(found.error());
  if (!found) co_return order.clear_last();
  for (const packing::Key& key : *found) {
    pb::GivenKey& given = *order.add_keys_of_last();
    *given.mutable_name() = keys::stored(key.name);
    given.set_secret(key.secret.data(), key.secret.size());
  }
}

}  // namespace millpond::offsite
