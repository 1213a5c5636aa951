// A read-only HTTP server on one event loop: libmicrohttpd, with coroutines for handlers. It has no
// timer while it has no connection.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "runtime/io/env.h"

namespace millpond::monitor {

struct Resource {
  std::string type;
  // An Error becomes status 503, with its message.
  std::function<Task<std::string>()> body;
  // In place of that, for one that is about the disk which the query names.
  std::function<Task<std::string>(std::string disk)> of_disk{};
};

struct Site {
  std::string address;
  std::map<std::string, Resource, std::less<>> resources;  // by path
  // Off loopback, answer whatever name it is asked by. Never for what a browser should not leak.
  bool any_name = false;
};

// Whether a Host header names `address`, this machine, or an IP address. A foreign web page can
// reach a private address only through a name of its own, which this refuses.
bool is_own_host(std::string_view header, std::string_view address);

// Runs until cancelled. Throws if it cannot listen. `env` is from os::run.
Task<> serve_http(Env& env, Site site);

}  // namespace millpond::monitor
