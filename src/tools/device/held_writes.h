// Keeps in memory what a mapping is written while its VM loads.
//
// A migration's destination takes its disk by writing it. But swtpm stores a TPM's state as it
// loads it, while the migration can still fail. That state is the source's, which the disk has
// already, so it need not reach the disk unless the VM goes on here. A guest's own write is
// never answered from memory: it waits, and then takes the disk. One thread, as for Link.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <map>
#include <vector>

#include "tools/device/link.h"

namespace millpond::device {

struct Arrival {
  pid_t watcher = 0;     // lives until the VM runs. With none, nothing is held
  std::string pid_file;  // of its QEMU
};

class HeldWrites {
 public:
  HeldWrites(Link& link, const Arrival& arrival);

  // As Link's. A request that comes after the watcher has ended follows all that were held.
  void submit(Link::Request request);
  int timeout_ms() const;
  void advance(int events);

 private:
  using Sectors = std::map<uint64_t, std::string>;  // by offset

  void look_at_process();
  void look_at_vm();
  void hold(Link::Request request);
  void send_held();

  Link& link_;
  pid_t process_;  // zero once it has ended
  uint64_t started_ = 0;
  const std::string pid_file_;
  Sectors held_;
  std::vector<Link::Request> waiting_;  // for those to be written, or for the VM's next step
  std::chrono::steady_clock::time_point waiting_since_;
  size_t unanswered_ = 0;
  int error_ = 0;  // of the last try at that
};

}  // namespace millpond::device
