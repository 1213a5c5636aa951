#include "manager/etcd/gateway.h"

#include <absl/strings/numbers.h>

#include <nlohmann/json.hpp>

namespace millpond::etcd {

namespace {

// Status codes of gRPC.
constexpr int kInvalidArgument = 3;
constexpr int kOutOfRange = 11;

// A gRPC message follows a byte that says that it is not compressed, and its length.
constexpr size_t kFrameBytes = 5;

std::string frame_for(size_t length) {
  std::string frame(kFrameBytes, '\0');
  for (size_t i = kFrameBytes - 1; i > 0; --i, length >>= 8) frame[i] = static_cast<char>(length);
  return frame;
}

// Any other error, even that the database is full, may follow a commit that was applied.
Error refusal(const std::string& endpoint, int status, const std::string& message) {
  Code code = Code::kUnavailable;
  if (status == kInvalidArgument) code = Code::kInvalid;
  if (status == kOutOfRange) code = Code::kStale;
  return {code, "etcd at {} says \"{}\"", endpoint, message};
}

Error silence(const std::string& endpoint, const std::string& reason) {
  return {Code::kUnavailable, "no answer from etcd at {}: {:.200}", endpoint, reason};
}

Result<std::string> json_in(Http::Response& response, const std::string& endpoint) {
  if (response.status == 200) return std::move(response.body);
  const auto body = nlohmann::json::parse(response.body, nullptr, false);
  if (!body.contains("code") || !body.contains("message") || !body["code"].is_number_integer() ||
      !body["message"].is_string()) {
    return std::unexpected(silence(endpoint, response.body));
  }
  return std::unexpected(refusal(endpoint, body["code"], body["message"]));
}

Result<std::string> message_in(Http::Response& response, const std::string& endpoint) {
  int status = 0;
  if (response.status != 200) return std::unexpected(silence(endpoint, response.body));
  if (!absl::SimpleAtoi(response.fields["grpc-status"], &status)) {
    return std::unexpected(silence(endpoint, "it does not speak gRPC"));
  }
  if (status != 0)
    return std::unexpected(refusal(endpoint, status, response.fields["grpc-message"]));
  if (!response.body.starts_with(frame_for(response.body.size() - kFrameBytes))) {
    return std::unexpected(silence(endpoint, "its message is cut short"));
  }
  return std::move(response.body.erase(0, kFrameBytes));
}

// "hasleader" makes a member that has no leader refuse at once, instead of after seconds.
std::vector<std::string> headers_for(Gateway::Dialect dialect) {
  if (dialect == Gateway::Dialect::kJson) return {"Grpc-Metadata-hasleader: true"};
  return {"content-type: application/grpc", "te: trailers", "hasleader: true"};
}

}  // namespace

Gateway::Gateway(Env& env, std::vector<std::string> endpoints, Credentials credentials,
                 Dialect dialect)
    : env_(env),
      endpoints_(std::move(endpoints)),
      dialect_(dialect),
      http_(env, std::move(credentials), headers_for(dialect),
            dialect == Dialect::kJson ? Http::Version::k1 : Http::Version::k2) {
  if (endpoints_.empty()) throw Error(Code::kInvalid, "no member of etcd is configured");
}

Task<std::string> Gateway::call(std::string path, std::string request, Duration timeout) {
  const bool grpc = dialect_ == Dialect::kGrpc;
  if (grpc) request.insert(0, frame_for(request.size()));
  const Time deadline = env_.now() + timeout;
  for (size_t tries = 1;; ++tries) {
    const size_t tried = current_;
    const std::string& endpoint = endpoints_[tried];
    const std::string url =
        fmt::format("https://{}/{}{}", endpoint, grpc ? "etcdserverpb." : "v3/", path);
    Http::Response response = co_await http_.post(url, request, timeout);
    Result<std::string> reply = grpc ? message_in(response, endpoint) : json_in(response, endpoint);
    if (reply || reply.error().code() != Code::kUnavailable) co_return unwrap(std::move(reply));

    if (current_ == tried) current_ = (tried + 1) % endpoints_.size();
    if (response.was_sent || tries == endpoints_.size() || env_.now() >= deadline) {
      throw Error(reply.error());
    }
  }
}

}  // namespace millpond::etcd
