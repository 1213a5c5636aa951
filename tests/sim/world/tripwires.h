// The simulated kernels' part in tripwires. A paused process's kernel acknowledges, resets get
// lost, and a proxy acknowledges whatever an end will take unsigned. No anchor ever times out.
#pragma once

#include <memory>
#include <set>
#include <vector>

#include "runtime/io/tripwire.h"

namespace millpond::sim {

class Process;
class World;

class Tripwires {
 public:
  explicit Tripwires(World& world) : world_(world) {}

  Task<std::unique_ptr<Tripwire>> lay(Process& from, std::string address);
  std::unique_ptr<Anchorage> anchorage(Process& process, uint64_t owner);
  bool has_anchors(const Process& process, uint64_t owner) const;
  // Its process has died.
  void abandon(const Process& process);
  void reset(const Process& process, double rate);

  bool are_carried = true;             // or else each fails at once
  double reset_loss = 0;               // the share of resets that never arrive
  Duration outlive_by{};               // how long an anchor holds after its process was killed
  std::set<const Process*> proxied;    // their tripwires end at a proxy that keeps both addresses
  std::set<const Process*> unsigning;  // their stacks take a key and do nothing with it

 private:
  struct Strand;
  class Near;
  class Far;
  class Harbour;

  void send(const std::shared_ptr<Strand>& strand, Duration delay, uint64_t place);
  void acknowledge(const std::shared_ptr<Strand>& strand, Duration delay, uint64_t place);
  void cut(const std::shared_ptr<Strand>& strand);
  std::vector<std::shared_ptr<Strand>> all() const;

  World& world_;
  std::vector<std::weak_ptr<Strand>> strands_;
  uint64_t laid_ = 0;
};

}  // namespace millpond::sim
