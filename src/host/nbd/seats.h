// Lets each export have one connection at a time. It belongs to the server's thread, and outlives
// its seats.
//
// A client on a network may give a connection up and open another while the first still seems
// alive. The first one's last writes could then land on top of later ones.
#pragma once

#include <memory>
#include <set>
#include <string>

#include "runtime/io/task.h"

namespace millpond::nbd {

class Seats {
 public:
  // Free again once its last copy is destroyed.
  using Seat = std::shared_ptr<void>;

  // Throws kBusy if the export's seat is still taken at `deadline`.
  Task<Seat> take(uint64_t id, std::string name, Time deadline) {
    while (!taken_.insert(id).second) {
      if (!co_await freed_.wait_until(deadline)) {
        throw Error(Code::kBusy, "{} has a remote client already, and takes one at a time", name);
      }
    }
    co_return Seat(this, [id](Seats* seats) {
      seats->taken_.erase(id);
      seats->freed_.notify_all();
    });
  }

 private:
  std::set<uint64_t> taken_;
  Condition freed_;
};

}  // namespace millpond::nbd
