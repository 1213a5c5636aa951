// Where the HTTP API's tokens are stored. Their record is in protocol/admin/tokens.proto.
#pragma once

#include <string_view>

namespace millpond::meta {

inline constexpr std::string_view kTokenKeys = "token/";  // by tenant and name

}  // namespace millpond::meta
