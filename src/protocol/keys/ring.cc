#include "protocol/keys/ring.h"

#include "protocol/keys/names.h"
#include "protocol/meta/retry.h"
#include "runtime/base/probe.h"

namespace millpond::keys {
namespace {

constexpr Duration kPatience = 5s;
constexpr int kMostInOneCall = 2048;

Error tenant_was_erased(packing::KeyName name) {
  return {Code::kNoKey, "{} cannot be had: that tenant was erased", describe(name)};
}

}  // namespace

Ring::Ring(meta::Client meta) : meta_{meta.env, meta.store, kPatience}, fetching_(meta.env) {}

const packing::Key* Ring::find(packing::KeyName name) const {
  const std::lock_guard lock(known_->mutex);
  const auto found = known_->keys.find(name);
  return found == known_->keys.end() ? nullptr : &found->second;
}

bool Ring::want(packing::KeyName name) {
  if (is_erased(name.tenant)) return false;
  if (find(name) != nullptr) return true;
  if (wanted_.empty()) fetching_.spawn(fetch_wanted());
  wanted_.try_emplace(name);
  return false;
}

Task<packing::Keys> Ring::get(std::vector<packing::KeyName> names) {
  // A call that is under way may have been sent before this caller earned its right to a key.
  const auto is_wanted = [this](packing::KeyName name) { return wanted_.contains(name); };
  for (bool may_be_early = std::ranges::any_of(names, is_wanted);; may_be_early = false) {
    std::vector<Promise<>> awaited;
    for (const packing::KeyName name : names) {
      if (!is_erased(name.tenant) && !want(name)) awaited.push_back(wanted_.at(name));
    }
    try {
      for (const Promise<>& arrival : awaited) co_await arrival.get();
      break;
    } catch (const Error& error) {
      if (!may_be_early || error.code() != Code::kNoKey) throw;
    }
    probe("keys.asked_again");
  }
  packing::Keys keys;
  for (const packing::KeyName name : names) {
    if (is_erased(name.tenant)) throw tenant_was_erased(name);
    keys.add(*find(name));
  }
  co_return keys;
}

bool Ring::is_erased(uint32_t tenant) const {
  const std::lock_guard lock(known_->mutex);
  return known_->erased.contains(tenant);
}

void Ring::forget(uint32_t tenant) {
  if (packing::customer_of(tenant) == packing::kDefaultTenant) return;
  const std::lock_guard lock(known_->mutex);
  if (!known_->erased.insert(tenant).second) return;
  std::array<uint64_t, 4> noise{};
  std::ranges::generate(noise, std::ref(meta_.env));
  for (auto& [name, key] : known_->keys) {
    if (name.tenant == tenant) key.secret = std::bit_cast<packing::Secret>(noise);
  }
}

Task<> Ring::fetch_wanted() {
  while (!wanted_.empty()) {
    pb::KeyNames batch;
    for (const auto& [name, arrival] : wanted_) {
      *batch.add_names() = stored(name);
      if (batch.names_size() == kMostInOneCall) break;
    }
    const Result<pb::DerivedKeys> reply = co_await attempt(ask(batch));
    for (int i = 0; i < batch.names_size(); ++i) {
      const Promise<> arrival = wanted_.extract(name_of(batch.names(i))).mapped();
      const Result<> kept =
          reply ? keep(batch.names(i), reply->keys(i)) : Result<>(std::unexpected(reply.error()));
      kept ? arrival.set() : arrival.fail(kept.error());
    }
  }
}

Task<pb::DerivedKeys> Ring::ask(pb::KeyNames names) {
  for (meta::Retry retry(meta_, meta::Urgency::kUrgent);;) {
    Result<pb::DerivedKeys> reply = co_await attempt(meta_.store.derive_keys(names));
    if (reply && reply->keys_size() != names.names_size()) {
      throw Error(Code::kInvalid, "a manager gave {} keys for {} names", reply->keys_size(),
                  names.names_size());
    }
    if (reply) co_return std::move(*reply);
    co_await retry.after(reply.error());
  }
}

Result<> Ring::keep(const pb::KeyName& asked, const pb::DerivedKey& given) {
  packing::Key key{.name = name_of(asked)};
  const std::lock_guard lock(known_->mutex);
  if (known_->erased.contains(key.name.tenant)) return std::unexpected(tenant_was_erased(key.name));
  if (name_of(given.name()) != key.name || given.secret().size() != key.secret.size()) {
    return std::unexpected(
        Error(Code::kNoKey, "{} cannot be had: {}", describe(key.name), given.refusal()));
  }
  std::ranges::copy(given.secret(), key.secret.begin());
  known_->keys.emplace(key.name, key);
  return {};
}

}  // namespace millpond::keys
