// A disk of another storage system, used through a client library that signals an eventfd.
#pragma once

#include <string_view>

#include "runtime/io/sync.h"
#include "runtime/io/task_group.h"
#include "storm/site.h"

namespace millpond::bench {

// Throws if `result`, from such a library, is a negated errno.
void require(int64_t result, std::string_view doing);

class PeerLink : public Link {
 public:
  // The library keeps its own connections, and mends them.
  void close() override {}

 protected:
  explicit PeerLink(Env& env) : env_(env), pump_(env) {}

  // Calls reap() whenever `signal` is readable, until stop().
  void start(int signal);
  // Blocks until nothing is in flight: a library cannot cancel a request, and may use its buffer.
  void stop();
  // Resets the signal, and calls finish() for each request that has ended.
  virtual void reap() = 0;

  // `issue` sends a request under the tag that it is given. `buffer` lives until that has ended.
  Task<int64_t> submit(Bytes buffer, auto issue) {
    const Promise<int64_t> promise;
    auto command = std::make_unique<Command>(this, std::move(buffer), promise);
    issue(static_cast<void*>(command.get()));
    std::ignore = command.release();  // to finish()
    ++in_flight_;
    const int64_t result = co_await promise.get();
    require(result, "a request");
    co_return result;
  }
  static void finish(void* tag, int64_t result);

 private:
  struct Command {
    PeerLink* link;
    Bytes buffer;
    Promise<int64_t> result;
  };

  Task<> pump();

  Env& env_;
  int signal_ = -1;
  int64_t in_flight_ = 0;  // signed, since a request may end while it is being issued
  TaskGroup pump_;
};

}  // namespace millpond::bench
