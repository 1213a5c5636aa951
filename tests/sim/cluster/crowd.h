// Many guests that keep to a rate and note how long they wait. They check no data: `Guest` does.
#pragma once

#include <deque>

#include "sim/cluster/nbd_client.h"
#include "sim/cluster/stage.h"

namespace millpond::sim {

// Like guests, on clones of one image. Requests are due at random times, whatever the answers.
struct Habit {
  std::string name;
  size_t disks = 0;
  double writes = 0;  // a second, for each disk
  double reads = 0;
  uint32_t write_bytes = kBlockBytes;  // reads are of one block
  int depth = 16;
  std::vector<size_t> hosts{};  // to which they are dealt; none means all
  bool compresses = false;      // to a quarter
  uint32_t tenant_weight = 0;   // if set, the name has a tenant, which is made with this weight
};

// What one kind of request did in a stretch of time. A latency counts from when it was due.
struct Tally {
  Duration percentile(double share) const;
  Duration longest() const { return percentile(1); }
  // Jain's index of the disks' requests: 1 if all had as many.
  double fairness() const;

  std::vector<Duration> latencies;  // sorted
  std::map<size_t, uint64_t> by_disk;
};

class Crowd {
 public:
  enum Kind : uint8_t { kReads, kWrites };

  explicit Crowd(Stage& stage) : stage_(stage) {}

  // Makes the disks and opens them.
  Task<> add(Habit habit);
  void start();
  // As a platform does once their hosts are dead: on any of `hosts`. Ends when each has written.
  Task<> restart(std::string habit, std::vector<size_t> hosts);
  // Of the requests that were answered between two true times.
  Tally tally(std::string_view habit, Kind kind, Duration from, Duration to) const;

  static std::string disk_name(std::string_view habit, size_t index);

 private:
  struct Answer {
    Duration at;
    Duration took;
    Kind kind;
  };
  struct Desktop {
    const Habit& habit;
    std::string disk;
    std::optional<NbdClient> client;
    std::map<uint64_t, std::pair<Duration, Kind>> due;  // by cookie
    uint64_t cookies = 0;
    std::array<int, 2> in_flight{};
    Condition answered;
    std::vector<Answer> answers;
    std::optional<TaskGroup> tasks;
  };

  Task<> make_image();
  Task<> open(Desktop& desktop, size_t host);
  void start(Desktop& desktop);
  Task<> restart(Desktop& desktop, size_t host);
  void submit(Desktop& desktop, Kind kind, Duration due);
  Task<> send(Desktop& desktop, Kind kind, double rate);
  Task<> receive(Desktop& desktop);

  Stage& stage_;
  Bytes data_;
  std::deque<Habit> habits_;
  std::deque<Desktop> desktops_;
};

}  // namespace millpond::sim
