#include "manager/etcd/gateway.h"

#include <nlohmann/json.hpp>

namespace millpond::etcd {

namespace {

// Status codes of gRPC.
constexpr int kInvalidArgument = 3;
constexpr int kOutOfRange = 11;

Error error_in(const Http::Response& response, const std::string& endpoint) {
  const auto body = nlohmann::json::parse(response.body, nullptr, false);
  if (!body.contains("code") || !body.contains("message")) {
    return {Code::kUnavailable, "no answer from etcd at {}: {:.200}", endpoint, response.body};
  }
  // Any other error, even that the database is full, may follow a commit that was applied.
  Code code = Code::kUnavailable;
  if (body["code"] == kInvalidArgument) code = Code::kInvalid;
  if (body["code"] == kOutOfRange) code = Code::kStale;
  return {code, "etcd at {} says {}", endpoint, body["message"].dump()};
}

}  // namespace

// The header makes a member that has no leader refuse at once, instead of after seconds.
Gateway::Gateway(Env& env, std::vector<std::string> endpoints, Credentials credentials)
    : env_(env),
      endpoints_(std::move(endpoints)),
      http_(env, std::move(credentials), {"Grpc-Metadata-hasleader: true"}) {
  if (endpoints_.empty()) throw Error(Code::kInvalid, "no member of etcd is configured");
}

Task<std::string> Gateway::call(std::string path, std::string request, Duration timeout) {
  const Time deadline = env_.now() + timeout;
  for (size_t tries = 1;; ++tries) {
    const size_t tried = current_;
    const std::string url = fmt::format("https://{}/v3/{}", endpoints_[tried], path);
    Http::Response response = co_await http_.post(url, request, timeout);
    if (response.status == 200) co_return std::move(response.body);

    const Error error = error_in(response, endpoints_[tried]);
    if (error.code() != Code::kUnavailable) throw Error(error);
    if (current_ == tried) current_ = (tried + 1) % endpoints_.size();
    if (response.was_sent || tries == endpoints_.size() || env_.now() >= deadline) {
      throw Error(error);
    }
  }
}

}  // namespace millpond::etcd
