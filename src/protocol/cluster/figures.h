// How hosts, logs and pools tell their figures to `millpond top`, the web page and Prometheus.
#pragma once

#include "protocol/cluster/figures.pb.h"
#include "runtime/base/probe.h"
#include "runtime/io/task.h"
#include "runtime/rpc/method.h"

namespace millpond::cluster {

inline constexpr rpc::Method<pb::FiguresRequest, pb::Figures> kFigures{0x0210, rpc::kToHosts};
// The same call, as a node serves it. A host's figures name its disks, and are kept from other
// hosts.
inline constexpr decltype(kFigures) kNodeFigures{kFigures.id, rpc::kFromAnyHost};

// Adds one thread's figures to those of others. `part` may have only unsigned numbers, text, and
// rows of those. Rows that begin with the same text are added up.
void add_figures(google::protobuf::Message& sum, const google::protobuf::Message& part);

inline void add_probes(pb::Figures& figures) {
  for (const auto& [name, count] : probe_counts()) {
    pb::Event& event = *figures.add_events();
    event.set_name(std::string(name));
    event.set_count(count);
  }
}

// The answer to kFigures: `figures`, with this thread's time and probes.
inline Task<pb::Figures> stamped(const Scheduler& clock, pb::Figures figures) {
  figures.set_clock_ns(clock.now().time_since_epoch().count());
  add_probes(figures);
  co_return figures;
}

}  // namespace millpond::cluster
