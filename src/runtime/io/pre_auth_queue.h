// Where a listener's connections stay until they have proved a key. It belongs to one thread.
//
// Strangers cannot keep others out by filling it. When it is full, the longest stay of the address
// with most connections is ended, so those who come from elsewhere lose nothing. An address that
// has ever proved the key may have a sixteenth of the places before any of them counts.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <set>

#include "runtime/io/env.h"
#include "runtime/io/task_group.h"

namespace millpond {

class PreAuthQueue {
 public:
  // Cancelled if it outlasts the queue's patience, or has to make way.
  using Vet = std::function<Task<>(std::unique_ptr<Stream>)>;

  // `vet` hands a connection on once that has proved itself. Its Errors go to `refused`.
  PreAuthQueue(Scheduler& scheduler, size_t places, Duration patience, Vet vet,
               std::function<void(const Error&)> refused);

  // Accepts until it is cancelled, which ends every stay.
  Task<> receive_from(Listener& listener);

 private:
  struct Stay {
    Time since;
    Condition over;
    std::optional<Result<>> outcome;
  };
  struct Party {
    std::list<Stay> stays;  // oldest first
    bool is_known = false;
  };

  Task<> make_room();
  Task<> attend(std::unique_ptr<Stream> stream);

  Scheduler& scheduler_;
  const size_t places_;
  const Duration patience_;
  const Vet vet_;
  const std::function<void(const Error&)> refused_;
  std::map<std::string, Party> by_address_;
  std::set<std::string> known_;  // addresses that have proved the key
  size_t put_out_ = 0;           // since one became known, or half the places were free
  size_t taken_ = 0;
  Condition left_;
};

}  // namespace millpond
