// The API's errors. Their codes are in docs/openapi.yaml, and programs rely on them.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "runtime/base/error.h"
#include "tools/monitor/daemon.h"

namespace millpond::api {

using Json = nlohmann::json;
using monitor::Response;

struct Reason {
  unsigned status;
  std::string_view code;
};

inline constexpr Reason kUnauthenticated{401, "unauthenticated"};
inline constexpr Reason kForbidden{403, "forbidden"};
inline constexpr Reason kNoSuchRoute{404, "no_such_route"};
inline constexpr Reason kMethodNotAllowed{405, "method_not_allowed"};
inline constexpr Reason kTooSlow{408, "too_slow"};
inline constexpr Reason kLengthRequired{411, "length_required"};
inline constexpr Reason kTooLarge{413, "too_large"};
inline constexpr Reason kKeyReused{422, "key_reused"};
inline constexpr Reason kTooFrequent{429, "too_frequent"};

// What the API itself refuses. It is no Error, so attempt() lets it pass.
class Refusal : public std::runtime_error {
 public:
  template <class... Args>
  Refusal(Reason reason, fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)), reason_(reason) {}
  // A manager's error, in the names that `tenant` uses.
  Refusal(const Error& error, std::string_view tenant);

  Json json() const;
  Response response() const;

 private:
  Reason reason_;
};

Response json_response(unsigned status, std::string body);
std::string json_text(const Json& value);

}  // namespace millpond::api
