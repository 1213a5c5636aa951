#include "tools/monitor/daemon.h"

#include <poll.h>

#include "runtime/os/descriptor.h"
#include "runtime/os/endpoint.h"
#include "runtime/os/os.h"

namespace millpond::monitor {
namespace {

unsigned connections_of(MHD_Daemon* daemon) {
  return MHD_get_daemon_info(daemon, MHD_DAEMON_INFO_CURRENT_CONNECTIONS)->num_connections;
}

}  // namespace

MHD_Result respond(MHD_Connection* connection, Response response) {
  MHD_Response* made = MHD_create_response_from_buffer(response.body.size(), response.body.data(),
                                                       MHD_RESPMEM_MUST_COPY);
  if (made == nullptr) return MHD_NO;
  for (const auto& [name, value] : response.headers) {
    MHD_add_response_header(made, name.c_str(), value.c_str());
  }
  MHD_add_response_header(made, "Cache-Control", "no-store");
  MHD_add_response_header(made, "X-Content-Type-Options", "nosniff");
  const MHD_Result queued = MHD_queue_response(connection, response.status, made);
  MHD_destroy_response(made);
  return queued;
}

Daemon::Daemon(Env& env, const std::string& address, unsigned flags,
               MHD_AccessHandlerCallback on_request, void* self,
               std::vector<MHD_OptionItem> options)
    : env_(env), handlers_(env) {
  os::Descriptor socket =
      os::Endpoint::resolve(address, os::Endpoint::Lookup::kNames).at(0).bind(address);
  os::must(listen(socket.get(), SOMAXCONN), "listen on", address);
  options.push_back({MHD_OPTION_LISTEN_SOCKET, socket.release(), nullptr});
  options.push_back({MHD_OPTION_END, 0, nullptr});
  daemon_ = MHD_start_daemon(flags | MHD_USE_EPOLL | MHD_ALLOW_SUSPEND_RESUME, 0, nullptr, nullptr,
                             on_request, self, MHD_OPTION_ARRAY, options.data(), MHD_OPTION_END);
  if (daemon_ == nullptr) throw Error(Code::kIo, "cannot serve HTTP on {}", address);
}

Daemon::~Daemon() {
  handlers_.cancel();
  for (MHD_Connection* connection : suspended_) MHD_resume_connection(connection);
  MHD_stop_daemon(daemon_);
}

Task<> Daemon::run() {
  for (;;) {
    // At its limit the library stops listening, and starts again only in the run after the one
    // that closed a connection. Nothing may be left to ask for that run.
    for (bool has_closed_some = true; has_closed_some;) {
      const unsigned before = connections_of(daemon_);
      MHD_run(daemon_);
      has_closed_some = connections_of(daemon_) < before;
    }
    MHD_UNSIGNED_LONG_LONG ms = 0;
    const bool timed = MHD_get_timeout(daemon_, &ms) == MHD_YES;
    TaskGroup watcher(env_);
    watcher.spawn(watch());
    co_await work_.wait_until(timed ? env_.now() + static_cast<int64_t>(ms) * 1ms : kNever);
  }
}

void Daemon::respond_later(MHD_Connection* connection, Task<Response> response) {
  MHD_suspend_connection(connection);
  suspended_.insert(connection);
  handlers_.spawn(finish(connection, std::move(response)));
}

Task<> Daemon::watch() {
  const int fd = MHD_get_daemon_info(daemon_, MHD_DAEMON_INFO_EPOLL_FD)->epoll_fd;
  co_await attempt(os::wait_ready(env_, fd, POLLIN));
  work_.notify_all();
}

Task<> Daemon::finish(MHD_Connection* connection, Task<Response> response) {
  respond(connection, co_await response);
  suspended_.erase(connection);
  MHD_resume_connection(connection);
  work_.notify_all();
}

}  // namespace millpond::monitor
