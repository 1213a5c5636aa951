#include "tools/monitor/http.h"

#include <absl/strings/match.h>
#include <arpa/inet.h>
#include <microhttpd.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <set>

#include "runtime/base/address.h"
#include "runtime/io/task_group.h"
#include "runtime/os/descriptor.h"
#include "runtime/os/endpoint.h"
#include "runtime/os/os.h"

namespace millpond::monitor {
namespace {

constexpr unsigned kMostConnections = 64;
constexpr unsigned kIdleSeconds = 30;
constexpr const char* kPlainText = "text/plain; charset=utf-8";
constexpr const char* kPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

int listen_at(const os::Endpoint& endpoint, const std::string& address) {
  os::Descriptor socket = endpoint.bind(address);
  os::must(listen(socket.get(), SOMAXCONN), "listen on", address);
  return socket.release();
}

MHD_Result respond(MHD_Connection* connection, unsigned status, const char* type,
                   std::string body) {
  MHD_Response* response =
      MHD_create_response_from_buffer(body.size(), body.data(), MHD_RESPMEM_MUST_COPY);
  if (response == nullptr) return MHD_NO;
  MHD_add_response_header(response, "Content-Type", type);
  MHD_add_response_header(response, "Allow", "GET, HEAD");
  MHD_add_response_header(response, "Cache-Control", "no-store");
  MHD_add_response_header(response, "Content-Security-Policy", kPolicy);
  MHD_add_response_header(response, "X-Content-Type-Options", "nosniff");
  const MHD_Result queued = MHD_queue_response(connection, status, response);
  MHD_destroy_response(response);
  return queued;
}

class Server {
 public:
  Server(Env& env, Site site) : env_(env), site_(std::move(site)), handlers_(env) {
    const os::Endpoint endpoint =
        os::Endpoint::resolve(site_.address, os::Endpoint::Lookup::kNames).at(0);
    if (endpoint.is_loopback()) site_.any_name = false;
    daemon_ = MHD_start_daemon(
        MHD_USE_EPOLL | MHD_ALLOW_SUSPEND_RESUME, 0, nullptr, nullptr, &Server::on_request, this,
        MHD_OPTION_LISTEN_SOCKET, listen_at(endpoint, site_.address), MHD_OPTION_CONNECTION_LIMIT,
        kMostConnections, MHD_OPTION_CONNECTION_TIMEOUT, kIdleSeconds, MHD_OPTION_END);
    if (daemon_ == nullptr) throw Error(Code::kIo, "cannot serve HTTP on {}", site_.address);
  }

  ~Server() {
    handlers_.cancel();
    for (MHD_Connection* connection : suspended_) MHD_resume_connection(connection);
    MHD_stop_daemon(daemon_);
  }

  Task<> run() {
    for (;;) {
      MHD_run(daemon_);
      MHD_UNSIGNED_LONG_LONG ms = 0;
      const bool timed = MHD_get_timeout(daemon_, &ms) == MHD_YES;
      TaskGroup watcher(env_);
      watcher.spawn(watch());
      co_await work_.wait_until(timed ? env_.now() + static_cast<int64_t>(ms) * 1ms : kNever);
    }
  }

 private:
  Task<> watch() {
    const int fd = MHD_get_daemon_info(daemon_, MHD_DAEMON_INFO_EPOLL_FD)->epoll_fd;
    co_await attempt(os::wait_ready(env_, fd, POLLIN));
    work_.notify_all();
  }

  // Called once the headers are in, and again when the request is complete.
  static MHD_Result on_request(void* self, MHD_Connection* connection, const char* path,
                               const char* method, const char* /*version*/, const char* /*upload*/,
                               size_t* upload_size, void** state) {
    if (method != std::string_view("GET") && method != std::string_view("HEAD")) {
      return respond(connection, MHD_HTTP_METHOD_NOT_ALLOWED, kPlainText, "This is read-only.\n");
    }
    if (std::exchange(*state, self) == nullptr) return MHD_YES;
    return *upload_size == 0 ? static_cast<Server*>(self)->route(connection, path) : MHD_NO;
  }

  MHD_Result route(MHD_Connection* connection, std::string_view path) {
    const char* host = MHD_lookup_connection_value(connection, MHD_HEADER_KIND, "Host");
    if (!site_.any_name && (host == nullptr || !is_own_host(host, site_.address))) {
      return respond(connection, MHD_HTTP_FORBIDDEN, kPlainText,
                     "Ask by IP address, as localhost, or by the name in millpond.toml.\n");
    }
    const auto found = site_.resources.find(path);
    if (found == site_.resources.end()) {
      return respond(connection, MHD_HTTP_NOT_FOUND, kPlainText, "Nothing is here.\n");
    }
    MHD_suspend_connection(connection);
    suspended_.insert(connection);
    handlers_.spawn(answer(connection, found->second));
    return MHD_YES;
  }

  Task<> answer(MHD_Connection* connection, const Resource& resource) {
    Result<std::string> body = co_await attempt(resource.body());
    if (body) {
      respond(connection, MHD_HTTP_OK, resource.type.c_str(), std::move(*body));
    } else {
      respond(connection, MHD_HTTP_SERVICE_UNAVAILABLE, kPlainText, body.error().what());
    }
    suspended_.erase(connection);
    MHD_resume_connection(connection);
    work_.notify_all();
  }

  Env& env_;
  Site site_;
  MHD_Daemon* daemon_ = nullptr;
  std::set<MHD_Connection*> suspended_;  // the library neither times these out nor frees them
  Condition work_;
  TaskGroup handlers_;
};

}  // namespace

bool is_own_host(std::string_view header, std::string_view address) {
  const std::string host = host_of(header);
  std::array<char, HOST_NAME_MAX + 1> machine{};
  in6_addr number{};
  return inet_pton(header.starts_with('[') ? AF_INET6 : AF_INET, host.c_str(), &number) == 1 ||
         absl::EqualsIgnoreCase(host, "localhost") ||
         absl::EqualsIgnoreCase(host, host_of(address)) ||
         (gethostname(machine.data(), machine.size() - 1) == 0 &&
          absl::EqualsIgnoreCase(host, machine.data()));
}

Task<> serve_http(Env& env, Site site) {
  Server server(env, std::move(site));
  co_await server.run();
}

}  // namespace millpond::monitor
