// HTTP over TLS, for callers who are not trusted. It hands on only whole requests, and bounds their
// size, the time that they take to arrive, and the connections from one address. One thread.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "tools/api/refusal.h"

namespace millpond::api {

struct Request {
  std::string method;
  std::vector<std::string> path;  // its segments, decoded
  std::vector<std::pair<std::string, std::string>> query;
  std::string authorization;
  std::optional<std::string> idempotency_key;
  std::string body;
  std::string source;  // the caller's IP address
};

struct Endpoint {
  std::string address;
  std::string certificate;  // both as PEM
  std::string key;
};

// Runs until cancelled. Throws if it cannot listen. `answer` throws nothing.
Task<> serve_https(Env& env, Endpoint endpoint, std::function<Task<Response>(Request)> answer);

}  // namespace millpond::api
