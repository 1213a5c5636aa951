// The simulated network. Streams behave as TCP's do: ordered, in arbitrary pieces, with bounded
// buffers. A cut holds bytes back until it is healed.
//
// An address is any "HOST:PORT" or unix path, and all processes share one space of them. A listener
// on port 0 is given a port, and one on 0.0.0.0 takes its process's name as its host. A unix
// socket's client counts as being on the server's machine, so no delay or cut comes between them.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "runtime/io/env.h"
#include "sim/world/random.h"

namespace millpond::sim {

class Process;
class Socket;
class World;

// What connects, unless a Program is named. It was started before everything else, and never exits.
inline const ProcessName kOldProgram{.boot = "simulated", .pid = 1};

class Wires {
 public:
  explicit Wires(World& world) : world_(world) {}

  Task<std::unique_ptr<Stream>> connect(Process& from, std::string address,
                                        ProcessName caller = kOldProgram);
  std::unique_ptr<Listener> listen(Process& process, const std::string& address);

  // Cuts nest: traffic flows again once each has been healed.
  void cut_one_way(const Process& from, const Process& to) { cuts_.emplace(&from, &to); }
  void heal_one_way(const Process& from, const Process& to);
  void cut(const Process& a, const Process& b);
  void heal(const Process& a, const Process& b);
  // Connections that are open go on, as behind a firewall whose rules have changed.
  void block_new(const Process& from, const Process& to) { blocked_.emplace(&from, &to); }
  // Likewise, to one port only.
  void block_new(const Process& from, const std::string& address) {
    blocked_ports_.emplace(&from, address);
  }
  // A path with the wrong MTU: a connection stalls at the first piece that fills a frame.
  void drop_full_frames(const Process& from, const Process& to) { narrow_.emplace(&from, &to); }
  // From every other process, in both directions.
  void isolate(const Process& process) { isolated_.insert(&process); }
  void rejoin(const Process& process);
  void heal_all();
  bool reaches(const Process& from, const Process& to) const;

  // Breaks each of the process's connections with probability `rate`. Bytes on their way are lost.
  void reset_connections(const Process& process, double rate = 1);
  void close_all(const Process& process);

  std::optional<Duration> age_of(const ProcessName& program) const;
  bool is_open(uint64_t socket) const;

  uint64_t bytes_sent() const { return bytes_sent_; }

  std::map<std::string, uint32_t> pid_files;  // on every machine
  std::set<std::string> linked_files;         // likewise
  std::string boot = kOldProgram.boot;        // likewise
  Latency latency{20us, 150us};
  size_t window = 256 * kKiB;  // what the two kernels together hold, in each direction
  double split_rate = 0.1;     // how often what was sent together arrives in two pieces

 private:
  friend class Program;
  friend class Socket;
  class OpenListener;

  // Kept after its listener has gone, since the machine behind it decides who is refused.
  struct Port {
    Process* process = nullptr;
    const Listener* listener = nullptr;
    std::deque<std::unique_ptr<Stream>> waiting;
    Condition changed;

    void close();
  };

  Duration delay(const Process& from, const Process& to);
  std::vector<std::shared_ptr<Socket>> sockets_of(const Process& process);

  World& world_;
  std::multiset<std::pair<const Process*, const Process*>> cuts_;
  std::multiset<std::pair<const Process*, const Process*>> blocked_;
  std::set<std::pair<const Process*, std::string>> blocked_ports_;
  std::set<std::pair<const Process*, const Process*>> narrow_;
  std::multiset<const Process*> isolated_;
  std::vector<std::weak_ptr<Socket>> sockets_;
  std::vector<std::weak_ptr<Socket>> callers_;  // of unix sockets, by Peer::socket less one
  std::map<std::string, Port> ports_;
  std::map<uint32_t, Duration> programs_{{kOldProgram.pid, -24h}};  // when each was started
  std::map<uint32_t, Peer> looks_;
  uint32_t last_pid_ = kOldProgram.pid;
  int last_port_ = 40000;
  uint64_t bytes_sent_ = 0;
};

// A process on every server's machine, as a client of unix sockets. It runs while this exists.
class Program {
 public:
  // `looks` is what a server sees of it besides its process.
  explicit Program(Wires& wires, Peer looks = {.program = "guest"});
  Program(const Program&) = delete;
  ~Program() {
    wires_.programs_.erase(name_.pid);
    wires_.looks_.erase(name_.pid);
  }

  const ProcessName& name() const { return name_; }

 private:
  Wires& wires_;
  ProcessName name_;
};

}  // namespace millpond::sim
