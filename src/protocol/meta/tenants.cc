#include "protocol/meta/tenants.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "protocol/meta/catalog.h"

namespace millpond::meta {
namespace {

std::string_view without_tenant(std::string_view name) { return name.substr(name.find(':') + 1); }

std::string with_tenant(std::string_view tenant, std::string_view name) {
  // Or "default:acme:disk" would become a name of acme's.
  const bool is_plain = tenant == kDefaultTenantName && !name.contains(':');
  return is_plain ? std::string(name) : fmt::format("{}:{}", tenant, name);
}

pb::Tenant default_tenant() {
  pb::Tenant tenant;
  tenant.set_name(std::string(kDefaultTenantName));
  return tenant;
}

}  // namespace

void check_tenant_name(std::string_view tenant) { check_name(tenant); }

std::string parse_full_name(std::string_view text) {
  check_tenant_name(tenant_of(text));
  check_name(without_tenant(text));
  return with_tenant(tenant_of(text), without_tenant(text));
}

std::string_view tenant_of(std::string_view full_name) {
  const size_t colon = full_name.find(':');
  return colon == std::string_view::npos ? kDefaultTenantName : full_name.substr(0, colon);
}

std::string local_name(std::string_view tenant, std::string_view full_name) {
  const std::string_view name = without_tenant(full_name);
  if (name.empty() || tenant_of(full_name) == tenant) return std::string(name);
  return fmt::format("{}:{}", tenant_of(full_name), name);
}

std::string full_name(std::string_view tenant, std::string_view local_name) {
  if (local_name.contains(':') && tenant_of(local_name) != tenant) {
    check_tenant_name(tenant_of(local_name));
    throw Error(Code::kInvalid,
                "names that start with '{}:' are not tenant {}'s. It can only clone what another "
                "offers, or reset a disk to that",
                tenant_of(local_name), tenant);
  }
  return with_tenant(tenant, without_tenant(local_name));
}

std::string full_image_name(std::string_view tenant, std::string_view local_name) {
  return full_name(local_name.contains(':') ? tenant_of(local_name) : tenant, local_name);
}

std::string local_message(std::string_view tenant, std::string_view message) {
  const std::string prefix = fmt::format("{}:", tenant);
  std::string local;
  for (size_t at = 0; at < message.size(); ++at) {
    const std::string_view rest = message.substr(at);
    const bool starts_word = at == 0 || std::string_view(" `'(").contains(message[at - 1]);
    if (starts_word && rest.starts_with(prefix) && rest.size() > prefix.size() &&
        absl::ascii_isalnum(static_cast<unsigned char>(rest[prefix.size()]))) {
      at += prefix.size();
    }
    local += message[at];
  }
  return local;
}

Task<Versioned<pb::Tenant>> find_tenant(Reader& reader, std::string name) {
  check_tenant_name(name);
  if (auto tenant = co_await reader.get(tenants() / name)) co_return std::move(*tenant);
  if (name == kDefaultTenantName) co_return Versioned<pb::Tenant>{default_tenant()};
  throw Error(Code::kNotFound, "there is no tenant named {}; `millpond tenant ls` lists them",
              name);
}

Task<std::vector<pb::Tenant>> all_tenants(Reader& reader) {
  std::vector<pb::Tenant> all;
  for (auto& tenant : co_await reader.list(tenants())) all.push_back(std::move(tenant.record));
  const auto place = std::ranges::lower_bound(all, kDefaultTenantName, {}, &pb::Tenant::name);
  if (place == all.end() || place->name() != kDefaultTenantName)
    all.insert(place, default_tenant());
  co_return all;
}

}  // namespace millpond::meta
