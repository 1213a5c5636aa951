// Which commands set Intent.must_be_noted.
#pragma once

#include <concepts>

#include "protocol/admin/admin.pb.h"

namespace millpond::admin {

template <class T, class... Others>
inline constexpr bool kIsAnyOf = (std::same_as<T, Others> || ...);

// Not what an operator does about nodes that are gone, or to read what the others still have. If
// the metadata lost such a change, no disk would be any different.
template <class Request>
bool must_be_noted(const Request& request) {
  if constexpr (requires { request.temporary(); }) return !request.temporary();
  if constexpr (std::same_as<Request, pb::RemoveRequest>) return request.made_by() == 0;
  return !kIsAnyOf<Request, pb::MemberRequest, pb::ResumeDeletionRequest, pb::AttachRequest,
                   pb::DetachRequest, pb::MigrateRequest, pb::RenewalRequest>;
}

}  // namespace millpond::admin
