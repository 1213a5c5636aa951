// HTTPS requests through libcurl, on the loop of an Env from os::run. Each request in flight has a
// connection to itself, and connections are kept for reuse.
#pragma once

#include <curl/curl.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "manager/etcd/options.h"
#include "runtime/io/env.h"
#include "runtime/io/task_group.h"

namespace millpond::etcd {

// A request that changes nothing is sent again if a connection that was kept turns out to be dead.
enum class Sending : uint8_t { kOnce, kRepeatable };

class Http {
 public:
  struct Response {
    long status = 0;         // zero if there was no answer
    bool was_sent = false;   // otherwise the server cannot have acted on the request
    std::string body;        // or why there was no answer
    std::string unfinished;  // what had come of the body when the time ran out
    std::map<std::string, std::string> fields;  // its headers and trailers
    bool old_connection_broke = false;  // so the server may only have restarted since its last use
    std::string certificate;            // the server's, as PEM, for a GET on a new connection
  };
  enum class Version : uint8_t { k1, k2 };

  // Throws if the credentials cannot be read, or the key is open to other users.
  Http(Env& env, Credentials credentials, const std::vector<std::string>& headers,
       Version version = Version::k1);
  Http(const Http&) = delete;
  Http& operator=(const Http&) = delete;
  // No request may be in flight.
  ~Http();

  Task<Response> post(const std::string& url, const std::string& body, Duration timeout,
                      Sending sending = Sending::kOnce) {
    return request(url, &body, timeout, sending);
  }
  Task<Response> get(const std::string& url, Duration timeout) {
    return request(url, nullptr, timeout, Sending::kRepeatable);
  }
  // It takes what it can from the body so far, whenever more has come. False ends the request.
  using Drain = std::function<bool(std::string& body)>;
  Task<Response> stream(const std::string& url, const std::string& body, const Drain& drain) {
    return send(url, &body, 24h, &drain);
  }

 private:
  struct Transfer;
  struct Watch {
    explicit Watch(Env& env) : waiter(env) {}
    int events = 0;
    TaskGroup waiter;
  };

  static int on_socket(CURL* easy, int fd, int what, void* self, void* unused);
  static int on_timer(CURLM* multi, long milliseconds, void* self);
  Task<Response> request(const std::string& url, const std::string* body, Duration timeout,
                         Sending sending);
  Task<Response> send(const std::string& url, const std::string* body, Duration timeout,
                      const Drain* drain = nullptr);
  void set_up(Transfer& transfer, Response& response) const;
  Task<> wait_for(int fd, int events);
  Task<> pump();
  void finish_transfers();

  Env& env_;
  Credentials credentials_;
  Version version_;
  curl_slist* headers_ = nullptr;
  CURLM* multi_ = nullptr;
  Time timer_ = kNever;
  std::vector<std::pair<int, int>> ready_;  // descriptors and their events
  Condition changed_;                       // timer_ or ready_
  std::map<int, Watch> watches_;
  TaskGroup pump_;
};

}  // namespace millpond::etcd
