#include "tools/monitor/http.h"

#include <absl/strings/match.h>
#include <arpa/inet.h>
#include <unistd.h>

#include <array>
#include <climits>

#include "runtime/base/address.h"
#include "runtime/os/endpoint.h"
#include "tools/monitor/daemon.h"

namespace millpond::monitor {
namespace {

constexpr unsigned kMostConnections = 64;
constexpr unsigned kIdleSeconds = 30;
constexpr const char* kPlainText = "text/plain; charset=utf-8";
constexpr const char* kPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

Response page_response(unsigned status, std::string type, std::string body) {
  return {status,
          std::move(body),
          {{"Content-Type", std::move(type)},
           {"Allow", "GET, HEAD"},
           {"Content-Security-Policy", kPolicy}}};
}

MHD_Result refuse(MHD_Connection* connection, unsigned status, std::string why) {
  return respond(connection, page_response(status, kPlainText, std::move(why)));
}

class Server {
 public:
  Server(Env& env, Site site)
      : site_(std::move(site)),
        daemon_(env, site_.address, 0, &Server::on_request, this,
                {{MHD_OPTION_CONNECTION_LIMIT, kMostConnections, nullptr},
                 {MHD_OPTION_CONNECTION_TIMEOUT, kIdleSeconds, nullptr}}) {
    if (os::Endpoint::resolve(site_.address, os::Endpoint::Lookup::kNames).at(0).is_loopback()) {
      site_.any_name = false;
    }
  }

  Task<> run() { return daemon_.run(); }

 private:
  // Called once the headers are in, and again when the request is complete.
  static MHD_Result on_request(void* self, MHD_Connection* connection, const char* path,
                               const char* method, const char* /*version*/, const char* /*upload*/,
                               size_t* upload_size, void** state) {
    if (method != std::string_view("GET") && method != std::string_view("HEAD")) {
      return refuse(connection, MHD_HTTP_METHOD_NOT_ALLOWED, "This is read-only.\n");
    }
    if (std::exchange(*state, self) == nullptr) return MHD_YES;
    return *upload_size == 0 ? static_cast<Server*>(self)->route(connection, path) : MHD_NO;
  }

  MHD_Result route(MHD_Connection* connection, std::string_view path) {
    const char* host = MHD_lookup_connection_value(connection, MHD_HEADER_KIND, "Host");
    if (!site_.any_name && (host == nullptr || !is_own_host(host, site_.address))) {
      return refuse(connection, MHD_HTTP_FORBIDDEN,
                    "Ask by IP address, as localhost, or by the name in millpond.toml.\n");
    }
    const auto found = site_.resources.find(path);
    if (found == site_.resources.end()) {
      return refuse(connection, MHD_HTTP_NOT_FOUND, "Nothing is here.\n");
    }
    const char* disk = MHD_lookup_connection_value(connection, MHD_GET_ARGUMENT_KIND, "disk");
    daemon_.respond_later(connection, answer(found->second, disk != nullptr ? disk : ""));
    return MHD_YES;
  }

  static Task<Response> answer(const Resource& resource, std::string disk) {
    Task<std::string> making =
        resource.of_disk ? resource.of_disk(std::move(disk)) : resource.body();
    Result<std::string> body = co_await attempt(std::move(making));
    if (body) co_return page_response(MHD_HTTP_OK, resource.type, std::move(*body));
    co_return page_response(MHD_HTTP_SERVICE_UNAVAILABLE, kPlainText, body.error().what());
  }

  Site site_;
  Daemon daemon_;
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
