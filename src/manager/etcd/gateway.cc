#include "manager/etcd/gateway.h"

#include <absl/strings/numbers.h>

#include <bit>
#include <cstring>
#include <nlohmann/json.hpp>

namespace millpond::etcd {

namespace {

// Status codes of gRPC.
constexpr int kInvalidArgument = 3;
constexpr int kOutOfRange = 11;

// With a manager's look at etcd each second, these find a dead machine by when a host on it is
// called silent.
constexpr Duration kSlowCall = 200ms;
constexpr Duration kSlowPing = 300ms;
constexpr Duration kPingTimeout = 5s;

// A gRPC message follows a byte that says that it is not compressed, and its length.
constexpr size_t kFrameBytes = 5;

std::string frame_for(size_t length) {
  std::string frame(kFrameBytes, '\0');
  for (size_t i = kFrameBytes - 1; i > 0; --i, length >>= 8) frame[i] = static_cast<char>(length);
  return frame;
}

size_t length_in(std::string_view frame) {
  size_t length = 0;
  for (size_t i = 1; i < kFrameBytes; ++i) length = length << 8 | static_cast<uint8_t>(frame[i]);
  return length;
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
  // The messages of a stream, run together, parse as one.
  std::string& body = response.body;
  size_t kept = 0;
  for (size_t at = 0; at == 0 || at < body.size();) {
    const std::string_view rest = std::string_view(body).substr(at);
    const size_t length =
        rest.size() < kFrameBytes ? 0 : std::byteswap(load<uint32_t>(bytes_in(rest.substr(1))));
    if (!rest.starts_with(frame_for(length)) || rest.size() < kFrameBytes + length) {
      return std::unexpected(silence(endpoint, "its message is cut short"));
    }
    std::memmove(&body[kept], &body[at + kFrameBytes], length);
    kept += length;
    at += kFrameBytes + length;
  }
  body.resize(kept);
  return std::move(body);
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
            dialect == Dialect::kJson ? Http::Version::k1 : Http::Version::k2),
      desertions_(endpoints_.size()),
      inquiry_(env) {
  if (endpoints_.empty()) throw Error(Code::kInvalid, "no member of etcd is configured");
}

std::string Gateway::url_of(size_t member, const std::string& path) const {
  return fmt::format("https://{}/{}{}", endpoints_[member],
                     dialect_ == Dialect::kGrpc ? "etcdserverpb." : "v3/", path);
}

Task<Http::Response> Gateway::post(size_t member, std::string url, std::string request,
                                   Duration timeout, Sending sending) {
  if (dialect_ != Dialect::kGrpc || endpoints_.size() == 1) {
    co_return co_await http_.post(url, request, timeout, sending);
  }
  const uint64_t desertions = desertions_[member];
  std::optional<Result<Http::Response>> response;
  TaskGroup sender(env_);
  sender.spawn(deliver(http_.post(url, request, timeout, sending), response, news_));
  for (Time slow_at = env_.now() + kSlowCall; !response;) {
    if (desertions_[member] != desertions) {
      throw silence(endpoints_[member], "it has fallen silent");
    }
    if (env_.now() >= slow_at) {
      slow_at = env_.now() + kSlowCall;
      if (inquiry_.empty()) inquiry_.spawn(leave_if_silent(member));
    }
    co_await news_.wait_until(slow_at);
  }
  co_return unwrap(std::move(*response));
}

// There is no such method, so a member says so without its drive or a leader. Even its status waits
// for a sync.
Task<Http::Response> Gateway::ping(size_t member) {
  const std::string url = url_of(member, "Maintenance/Ping");
  const std::string request = frame_for(0);
  co_return co_await http_.post(url, request, kPingTimeout, Sending::kRepeatable);
}

Task<> Gateway::leave_if_silent(size_t member) {
  const size_t next = (member + 1) % endpoints_.size();
  std::optional<Result<Http::Response>> own;
  std::optional<Result<Http::Response>> other;
  Condition answered;
  TaskGroup pings(env_);
  pings.spawn(deliver(ping(member), own, answered));
  co_await answered.wait_until(env_.now() + kSlowPing);
  if (own) co_return;
  pings.spawn(deliver(ping(next), other, answered));
  co_await answered.wait();
  if (own || !other || !*other || (*other)->status != 200) co_return;
  if (current_ == member) current_ = next;
  ++desertions_[member];
  news_.notify_all();
}

Task<Error> Gateway::stream(size_t member, std::string path, std::string request,
                            std::function<bool(std::string_view)> hear) {
  const Http::Drain drain = [&](std::string& body) {
    std::string_view rest = body;
    while (rest.size() >= kFrameBytes && rest.size() - kFrameBytes >= length_in(rest)) {
      if (!hear(rest.substr(kFrameBytes, length_in(rest)))) return false;
      rest.remove_prefix(kFrameBytes + length_in(rest));
    }
    body.erase(0, body.size() - rest.size());
    return true;
  };
  const std::string url = url_of(member, path);
  request.insert(0, frame_for(request.size()));
  Http::Response response = co_await http_.stream(url, request, drain);
  co_return silence(endpoints_[member],
                    response.status == 0 ? response.body : response.fields["grpc-message"]);
}

Task<std::string> Gateway::call(std::string path, std::string request, Duration timeout,
                                Sending sending, size_t* answerer) {
  const bool grpc = dialect_ == Dialect::kGrpc;
  if (grpc) request.insert(0, frame_for(request.size()));
  const Time deadline = env_.now() + timeout;
  for (size_t tries = 1;; ++tries) {
    const size_t tried = current_;
    if (answerer != nullptr) *answerer = tried;
    const std::string& endpoint = endpoints_[tried];
    Http::Response response = co_await post(tried, url_of(tried, path), request, timeout, sending);
    Result<std::string> reply = grpc ? message_in(response, endpoint) : json_in(response, endpoint);
    if (reply || reply.error().code() != Code::kUnavailable) co_return unwrap(std::move(reply));

    // This member is sound, and the next may be the leader that has died.
    const bool saw_election = std::string_view(reply.error().what()).contains("leader changed");
    if (saw_election && sending == Sending::kRepeatable && env_.now() < deadline) {
      --tries;
      continue;
    }
    if (current_ == tried) current_ = (tried + 1) % endpoints_.size();
    if (response.was_sent || tries == endpoints_.size() || env_.now() >= deadline) {
      throw Error(reply.error());
    }
  }
}

}  // namespace millpond::etcd
