// Keeps a mapping's writes in memory for as long as some process lives.
//
// A migration's destination takes its disk by writing it. But swtpm stores a TPM's state as it
// loads it, while the migration can still fail. That state is the source's, which the disk has
// already, so it need not reach the disk unless the VM goes on here. One thread, as for Link.
#pragma once

#include <sys/types.h>

#include <map>
#include <vector>

#include "tools/device/link.h"

namespace millpond::device {

class HeldWrites {
 public:
  // With no `process` it holds nothing.
  HeldWrites(Link& link, pid_t process);

  // As Link's. A request that comes after the process has ended follows all that were held.
  void submit(Link::Request request);
  int timeout_ms() const;
  void advance(int events);

 private:
  using Sectors = std::map<uint64_t, std::string>;  // by offset

  void look_at_process();
  void hold(Link::Request request);
  void send_held();

  Link& link_;
  pid_t process_;  // zero once it has ended
  uint64_t started_ = 0;
  Sectors held_;
  std::vector<Link::Request> waiting_;  // for those to be written
  size_t unanswered_ = 0;
  int error_ = 0;  // of the last try at that
};

}  // namespace millpond::device
