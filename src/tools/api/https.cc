#include "tools/api/https.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <gnutls/gnutls.h>
#include <netdb.h>
#include <sys/socket.h>

#include <array>
#include <cstring>
#include <map>

namespace millpond::api {
namespace {

constexpr int kMostConnections = 2048;
constexpr int kMostFromOneAddress = 256;
constexpr size_t kLargestBody = 256 * kKiB;
// A client that is cut off as it sends may never read the refusal, so this much is read and
// dropped.
constexpr size_t kLargestDropped = 16 * kMiB;
constexpr Duration kRequestTime = 10s;
constexpr Duration kIdleTime = 60s;

const char* header(MHD_Connection* connection, const char* name) {
  return MHD_lookup_connection_value(connection, MHD_HEADER_KIND, name);
}

// The library would decode a path before it is split, and end it at an encoded zero.
size_t leave_encoded(void* /*self*/, MHD_Connection* /*connection*/, char* text) {
  return std::strlen(text);
}

std::string decoded(std::string text) {
  text.resize(MHD_http_unescape(text.data()));
  return text;
}

MHD_Result add_parameter(void* request, MHD_ValueKind /*kind*/, const char* name,
                         const char* value) {
  static_cast<Request*>(request)->query.emplace_back(decoded(name),
                                                     decoded(value == nullptr ? "" : value));
  return MHD_YES;
}

std::string source_of(MHD_Connection* connection) {
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(MHD_get_connection_info(connection, MHD_CONNECTION_INFO_CLIENT_ADDRESS)->client_addr,
              sizeof(sockaddr_in6), host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  return host.data();
}

Request request_on(MHD_Connection* connection, const char* method, const char* path) {
  Request request{.method = method, .source = source_of(connection)};
  request.path = absl::StrSplit(path, '/');
  for (std::string& segment : request.path) segment = decoded(std::move(segment));
  MHD_get_connection_values(connection, MHD_GET_ARGUMENT_KIND, add_parameter, &request);
  if (const char* value = header(connection, "Authorization")) request.authorization = value;
  if (const char* value = header(connection, "Idempotency-Key")) request.idempotency_key = value;
  return request;
}

Response too_large() {
  return Refusal(kTooLarge, "a request's body has at most {} bytes", kLargestBody).response();
}

// The library cannot answer a request that has not all arrived.
void say_too_slow(MHD_Connection* connection) {
  const std::string body =
      Refusal(kTooSlow, "a request must arrive within {} s", kRequestTime / 1s).response().body;
  const std::string whole = fmt::format(
      "HTTP/1.1 408 Request Timeout\r\nConnection: close\r\nContent-Type: application/json\r\n"
      "Content-Length: {}\r\n\r\n{}",
      body.size(), body);
  void* session =
      MHD_get_connection_info(connection, MHD_CONNECTION_INFO_GNUTLS_SESSION)->tls_session;
  gnutls_record_send(static_cast<gnutls_session_t>(session), whole.data(), whole.size());
}

class HttpsServer {
 public:
  HttpsServer(Env& env, Endpoint endpoint, std::function<Task<Response>(Request)> answer)
      : env_(env),
        endpoint_(std::move(endpoint)),
        answer_(std::move(answer)),
        daemon_(env, endpoint_.address, MHD_USE_TLS, on_request, this,
                {{MHD_OPTION_HTTPS_MEM_CERT, 0, endpoint_.certificate.data()},
                 {MHD_OPTION_HTTPS_MEM_KEY, 0, endpoint_.key.data()},
                 {MHD_OPTION_HTTPS_PRIORITIES, 0, versions_.data()},
                 {MHD_OPTION_CONNECTION_LIMIT, kMostConnections, nullptr},
                 {MHD_OPTION_PER_IP_CONNECTION_LIMIT, kMostFromOneAddress, nullptr},
                 {MHD_OPTION_UNESCAPE_CALLBACK, reinterpret_cast<intptr_t>(leave_encoded), this},
                 {MHD_OPTION_URI_LOG_CALLBACK, reinterpret_cast<intptr_t>(on_first_line), this},
                 {MHD_OPTION_NOTIFY_CONNECTION, reinterpret_cast<intptr_t>(on_connection), this}}) {
  }

  Task<> run() {
    TaskGroup tasks(env_);
    tasks.spawn(close_overdue());
    co_await daemon_.run();
  }

 private:
  struct Connection {
    Time deadline;
    bool in_request = false;
    bool has_headers = false;
    bool is_too_large = false;
    std::string body;
  };

  static void on_connection(void* server, MHD_Connection* connection, void** /*state*/,
                            MHD_ConnectionNotificationCode what) {
    auto* self = static_cast<HttpsServer*>(server);
    if (what == MHD_CONNECTION_NOTIFY_CLOSED) {
      self->connections_.erase(connection);
    } else {
      self->connections_[connection] = {.deadline = self->env_.now() + kRequestTime};
      self->connected_.notify_all();
    }
  }

  static void* on_first_line(void* server, const char* /*uri*/, MHD_Connection* connection) {
    auto* self = static_cast<HttpsServer*>(server);
    self->connections_.at(connection) = {.deadline = self->env_.now() + kRequestTime,
                                         .in_request = true};
    return nullptr;
  }

  // Called once the headers are in, for each piece of the body, and when the request is complete.
  static MHD_Result on_request(void* server, MHD_Connection* connection, const char* path,
                               const char* method, const char* /*version*/, const char* piece,
                               size_t* piece_size, void** /*state*/) {
    HttpsServer& self = *static_cast<HttpsServer*>(server);
    Connection& state = self.connections_.at(connection);
    if (!std::exchange(state.has_headers, true)) return check_length(connection, state);
    if (const size_t size = std::exchange(*piece_size, 0); size != 0) {
      if (!state.is_too_large) state.body.append(piece, size);
      return MHD_YES;
    }
    state.in_request = false;
    if (state.is_too_large) return respond(connection, too_large());
    Request request = request_on(connection, method, path);
    request.body = std::exchange(state.body, {});
    state.deadline = kNever;
    self.daemon_.respond_later(connection, self.answer(state, std::move(request)));
    return MHD_YES;
  }

  static MHD_Result check_length(MHD_Connection* connection, Connection& state) {
    if (header(connection, "Transfer-Encoding") != nullptr) {
      return respond(connection,
                     Refusal(kLengthRequired, "send a Content-Length, and no chunks").response());
    }
    size_t length = 0;
    const char* text = header(connection, "Content-Length");
    if (text != nullptr && !absl::SimpleAtoi(text, &length)) return MHD_NO;
    state.is_too_large = length > kLargestBody;
    const bool waits = header(connection, "Expect") != nullptr;
    if (length > (waits ? kLargestBody : kLargestDropped)) return respond(connection, too_large());
    return MHD_YES;
  }

  Task<Response> answer(Connection& state, Request request) {
    Response response = co_await answer_(std::move(request));
    state.deadline = env_.now() + kIdleTime;
    co_return response;
  }

  // The library's own timeout begins again with every byte.
  Task<> close_overdue() {
    for (;; co_await env_.sleep(500ms)) {
      if (connections_.empty()) co_await connected_.wait();
      for (auto& [connection, state] : connections_) {
        if (state.deadline > env_.now()) continue;
        if (std::exchange(state.in_request, false)) say_too_slow(connection);
        shutdown(MHD_get_connection_info(connection, MHD_CONNECTION_INFO_CONNECTION_FD)->connect_fd,
                 SHUT_RDWR);
      }
    }
  }

  Env& env_;
  Endpoint endpoint_;
  std::string versions_ = "NORMAL:-VERS-ALL:+VERS-TLS1.3:+VERS-TLS1.2";
  std::function<Task<Response>(Request)> answer_;
  std::map<MHD_Connection*, Connection> connections_;
  Condition connected_;
  monitor::Daemon daemon_;
};

}  // namespace

Task<> serve_https(Env& env, Endpoint endpoint, std::function<Task<Response>(Request)> answer) {
  HttpsServer server(env, std::move(endpoint), std::move(answer));
  co_await server.run();
}

}  // namespace millpond::api
