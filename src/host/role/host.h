// The host role: serves disks over NBD. It keeps nothing durable but a cache.
#pragma once

#include <string>
#include <vector>

#include "host/cache/host_cache.h"
#include "host/nbd/server.h"
#include "host/role/loop_options.h"
#include "host/role/service.h"
#include "runtime/base/units.h"
#include "runtime/io/sync.h"
#include "runtime/rpc/network.h"

namespace millpond::host {

struct Options {
  std::string name;
  uint32_t machine = 0;  // differs between machines; 0 if unknown
  std::vector<std::string> managers;
  std::string address;  // for managers and other hosts
  std::string socket;   // for NBD clients
  std::string socket_group;
  std::string remote_address;  // for NBD clients on other machines, or empty
  std::string remote_key_file;
  nbd::StartTls start_tls;  // with that key
  uint64_t memory_bytes = kGiB;
  bool commit_memory = false;  // at the start, and not as the cache fills
  cache::SpareMemory spare_memory{};
  // A read waits for lease renewals that were sent after it came, so it is fresh even if this
  // machine's clock has stood still. Off, a cached read saves a round trip to the logs. See
  // journal/bugs/a-host-whose-clock-stood-still-reads-old-bytes.md.
  bool confirm_reads = true;
  std::string cache_path;  // of a file or a device for images' blocks; empty for none
  uint64_t cache_bytes = 0;
  cache::LatePlace late_cache{};
  LoopOptions loops{};
  int64_t crashed_at = 0;       // in Unix seconds, if that is how its last run ended
  Duration unused_stay = 1min;  // for how long a disk stays attached with no client
  // Given the managers that it has learnt of, whenever those change. It may block.
  std::function<void(const std::vector<std::string>&)> note_learnt_managers{};
  std::vector<Service> services{};
};

// Runs until `stop` is set, then finishes the requests in flight and returns.
Task<> serve(rpc::Network& network, Options options, Promise<> stop);

}  // namespace millpond::host
