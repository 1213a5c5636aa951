// The client's side of one NBD connection. A reply that breaks the protocol fails the run.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "host/nbd/protocol.h"
#include "runtime/io/env.h"

namespace millpond::sim {

class NbdClient {
 public:
  struct Reply {
    uint64_t cookie = 0;
    uint32_t error = 0;
    std::string message;
    Bytes data;
    std::vector<nbd::StatusDescriptor> runs;
  };

  // Block status needs structured replies. Throws kDenied if the server refuses the client, and
  // kNotFound if it cannot give it the export.
  static Task<NbdClient> open(Env& env, std::string socket, std::string name, bool structured);
  static Task<NbdClient> open(std::unique_ptr<Stream> stream, std::string name, bool structured);

  uint64_t size() const { return size_; }
  bool structured() const { return structured_; }

  void send(const nbd::Request& request, Bytes payload);
  // Throws kUnavailable once the connection has ended.
  Task<Reply> receive();
  // Waits for the server to close. False if the connection broke instead.
  Task<bool> say_goodbye();
  void close() { stream_->close(); }

 private:
  NbdClient(std::unique_ptr<Stream> stream, bool structured)
      : stream_(std::move(stream)), structured_(structured) {}

  Task<> negotiate(uint32_t option, std::string payload);
  Task<Reply> receive_chunk(Bytes start);
  nbd::Request answered(uint64_t cookie);

  std::unique_ptr<Stream> stream_;
  bool structured_;
  uint64_t size_ = 0;
  std::map<uint64_t, nbd::Request> unanswered_;
};

}  // namespace millpond::sim
