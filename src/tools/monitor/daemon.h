// libmicrohttpd on one event loop, with coroutines for handlers. It has no timer while it has no
// connection.
#pragma once

#include <microhttpd.h>

#include <set>
#include <string>
#include <vector>

#include "runtime/io/env.h"
#include "runtime/io/task_group.h"

namespace millpond::monitor {

struct Response {
  unsigned status = MHD_HTTP_OK;
  std::string body;
  std::vector<std::pair<std::string, std::string>> headers;
};

MHD_Result respond(MHD_Connection* connection, Response response);

class Daemon {
 public:
  // Throws if it cannot listen. `env` is from os::run.
  Daemon(Env& env, const std::string& address, unsigned flags, MHD_AccessHandlerCallback on_request,
         void* self, std::vector<MHD_OptionItem> options);
  ~Daemon();

  // Until it is cancelled.
  Task<> run();
  void respond_later(MHD_Connection* connection, Task<Response> response);

 private:
  Task<> watch();
  Task<> finish(MHD_Connection* connection, Task<Response> response);

  Env& env_;
  MHD_Daemon* daemon_ = nullptr;
  std::set<MHD_Connection*> suspended_;  // the library neither times these out nor frees them
  Condition work_;
  TaskGroup handlers_;
};

}  // namespace millpond::monitor
