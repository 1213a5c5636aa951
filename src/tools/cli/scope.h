// What `--tenant` does: commands use that tenant's local names, and managers full ones. See
// protocol/meta/tenants.h. Fields are known by their names, so a new request needs nothing here.
#pragma once

#include <google/protobuf/message.h>

#include <string>
#include <string_view>

namespace millpond::cli {

// As the `tenant` of a request with a `prefix`, which is otherwise for one tenant.
inline constexpr std::string_view kAllTenants = "*";

struct Scope {
  // Empty without `--tenant`. Names are then full ones, so plain ones are those of `default`.
  std::string tenant;

  bool includes(std::string_view full_name) const;
  std::string full(std::string_view local_name) const;
  std::string local(std::string_view full_name) const;
  // For people. The commands that it advises get `--tenant` too.
  std::string text(std::string_view message) const;

  void to_full(google::protobuf::Message& request) const;
  void to_local(google::protobuf::Message& reply) const;
};

}  // namespace millpond::cli
