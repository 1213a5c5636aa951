#include "tools/api/refusal.h"

#include "protocol/meta/tenants.h"
#include "runtime/base/outcome.h"

namespace millpond::api {
namespace {

constexpr Reason kUnavailable{503, "unavailable"};

Reason reason_for(Code code) {
  switch (code) {
    case Code::kInvalid:
      return {400, "invalid"};
    case Code::kDenied:
      return kForbidden;
    case Code::kNotFound:
      return {404, "not_found"};
    case Code::kExists:
      return {409, "exists"};
    case Code::kBusy:
      return {409, "busy"};
    case Code::kOverQuota:
      return {409, "over_quota"};
    case Code::kNoSpace:
      return {409, "no_space"};
    // A client gives up with this only if a key has fixed a revision that etcd no longer keeps.
    case Code::kStale:
      return {410, "key_expired"};
    case Code::kUnavailable:
    case Code::kUndecided:
    case Code::kFenced:
      return kUnavailable;
    default:
      return {500, "internal"};
  }
}

}  // namespace

Refusal::Refusal(const Error& error, std::string_view tenant)
    : Refusal(reason_for(error.code()), "{}", meta::local_message(tenant, error.what())) {}

Json Refusal::json() const {
  return {{"code", reason_.code}, {"message", what()}, {"outcome_unknown", says_left_open(what())}};
}

Response Refusal::response() const {
  return json_response(reason_.status, json_text({{"error", json()}}));
}

Response json_response(unsigned status, std::string body) {
  Response response{status, std::move(body), {{"Content-Type", "application/json"}}};
  if (status == kUnauthenticated.status)
    response.headers.emplace_back("WWW-Authenticate", "Bearer");
  if (status == kTooFrequent.status || status == kUnavailable.status) {
    response.headers.emplace_back("Retry-After", "1");
  }
  return response;
}

std::string json_text(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace millpond::api
