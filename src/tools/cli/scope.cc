#include "tools/cli/scope.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <functional>

#include "protocol/admin/admin.pb.h"
#include "protocol/admin/bulk.pb.h"
#include "protocol/meta/tenants.h"

namespace millpond::cli {
namespace {

using google::protobuf::FieldDescriptor;
using Rewriting = std::function<std::string(const FieldDescriptor&, const std::string&)>;

bool is_among(std::string_view name, std::initializer_list<std::string_view> names) {
  return std::ranges::count(names, name) != 0;
}

// Of every string field, even if it is empty, in the message and in those that it holds.
void rewrite_strings(google::protobuf::Message& message, const Rewriting& rewrite) {
  const google::protobuf::Reflection& all = *message.GetReflection();
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor* field = message.GetDescriptor()->field(index);
    const bool is_string = field->type() == FieldDescriptor::TYPE_STRING;
    const bool is_message = field->type() == FieldDescriptor::TYPE_MESSAGE && !field->is_map();
    for (int i = 0; field->is_repeated() && i < all.FieldSize(message, field); ++i) {
      if (is_message) rewrite_strings(*all.MutableRepeatedMessage(&message, field, i), rewrite);
      if (!is_string) continue;
      all.SetRepeatedString(&message, field, i,
                            rewrite(*field, all.GetRepeatedString(message, field, i)));
    }
    if (field->is_repeated() || (field->has_presence() && !all.HasField(message, field))) continue;
    if (is_message) rewrite_strings(*all.MutableMessage(&message, field), rewrite);
    if (is_string) all.SetString(&message, field, rewrite(*field, all.GetString(message, field)));
  }
}

}  // namespace

bool Scope::includes(std::string_view full_name) const {
  return tenant.empty() || meta::tenant_of(full_name) == tenant;
}

std::string Scope::full(std::string_view local_name) const {
  return tenant.empty() ? meta::full_image_name(meta::kDefaultTenantName, local_name)
                        : meta::full_name(tenant, local_name);
}

std::string Scope::local(std::string_view full_name) const {
  return tenant.empty() ? std::string(full_name) : meta::local_name(tenant, full_name);
}

std::string Scope::text(std::string_view message) const {
  if (tenant.empty()) return std::string(message);
  return absl::StrReplaceAll(meta::local_message(tenant, message),
                             {{"`millpond --tenant", "`millpond --tenant"},
                              {"`millpond ", "`millpond --tenant " + tenant + " "}});
}

void Scope::to_full(google::protobuf::Message& request) const {
  if (auto* each = dynamic_cast<pb::EachDiskRequest*>(&request);
      each != nullptr && each->disks().all() && !tenant.empty()) {
    each->mutable_disks()->set_all(false);
    each->mutable_disks()->set_prefix(tenant + ":");
  }
  std::string prefix;
  rewrite_strings(request, [&](const FieldDescriptor& field, const std::string& value) {
    const std::string& message = field.containing_type()->name();
    const std::string& name = field.name();
    if (name == "prefix") prefix = value;
    if (name == "tenant") {
      if (!value.empty()) return value == kAllTenants ? tenant : value;
      const bool selects = field.containing_type()->FindFieldByName("prefix") != nullptr;
      return selects && tenant.empty() ? std::string(meta::tenant_of(prefix)) : tenant;
    }
    // These name even the tenant `default`, since a star alone covers every tenant.
    if (name == "patterns" && !tenant.empty()) return tenant + ":" + local(full(value));
    if (tenant.empty() || value.empty() ||
        is_among(message, {"MemberRequest", "AllowRequest", "RevokeRequest"}) ||
        message.contains("Tenant") || message.contains("Token")) {
      return value;
    }
    if (name == "prefix" && value == tenant + ":") return value;
    if (is_among(name, {"snapshot", "next_image"}) && value.contains('@')) {
      const bool is_image =
          name != "snapshot" || is_among(message, {"CloneRequest", "ResetRequest"});
      return is_image ? meta::full_image_name(tenant, value) : full(value);
    }
    const bool is_name =
        is_among(name, {"name", "names", "new_name", "disk", "staged", "base", "prefix", "after"});
    return is_name ? full(value) : value;
  });
}

void Scope::to_local(google::protobuf::Message& reply) const {
  if (tenant.empty()) return;
  if (auto* status = dynamic_cast<pb::ClusterStatus*>(&reply)) {
    for (pb::ImageStatus& image : std::exchange(*status->mutable_images(), {})) {
      if (includes(image.name())) *status->add_images() = std::move(image);
    }
  }
  rewrite_strings(reply, [&](const FieldDescriptor& field, const std::string& value) {
    const std::string& name = field.name();
    if (is_among(name, {"error", "warning"})) return text(value);
    const bool is_image = is_among(name, {"parent", "removed_parent", "next_image", "snapshot"}) &&
                          value.contains('@');
    const bool is_own = is_among(name, {"name", "names", "disk"}) && includes(value);
    return is_image || is_own ? local(value) : value;
  });
}

}  // namespace millpond::cli
