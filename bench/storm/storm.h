// The boot storm, from making the images to removing the disks. It belongs to the thread of its
// Env.
#pragma once

#include <atomic>

#include "storm/fleet.h"
#include "storm/meter.h"

namespace millpond::bench {

class Storm {
 public:
  Storm(Env& env, SiteFactory sites, const Options& options, Progress progress);

  // Wrong bytes are in the report. Throws if the storm cannot go on, as when a write fails.
  Task<Report> run();
  // Removes the storm's disks, however run() ended, unless they are to be kept: by choice, or
  // because one of them gave a wrong byte.
  Task<> clean_up();

 private:
  Task<> pass_the_night();
  Task<uint64_t> bytes_written();
  uint64_t choose_seed();
  Task<Time> await_rest();
  Task<> boot();
  Task<> read_back();
  Task<> boot_desktops(Env& env, Site& site, size_t begin, size_t end);
  Task<> boot_desktop(const Desktop::Stage& stage, size_t user, Drive& drive);
  Task<> snapshot_at(Env& env, Site& site, Desktop& desktop, Time time);
  Task<> conduct();
  Task<> clone_at(Time time);
  Task<> show_progress(Time start);
  Task<> watch_devices();
  Task<> sample_devices();
  Task<> sample_node_reads();
  std::vector<Watched> processes() const;
  void sample_processes();
  Latencies in_second(size_t second) const;
  void sum_up();

  Env& env_;
  SiteFactory sites_;
  Options options_;
  Progress progress_;
  std::unique_ptr<Site> site_;
  std::optional<Plan> plan_;
  std::optional<Fleet> fleet_;
  Meter meter_;
  Report report_;
  std::optional<uint64_t> node_reads_;

  // Shared with the threads that boot the desktops.
  std::atomic<size_t> connected_ = 0;  // desktops
  std::atomic<Time> start_ = kNever;
  std::atomic<size_t> timelines_taken_ = 0;
  std::deque<Timeline> timelines_;

  TaskGroup errands_;   // must finish before the read-back
  TaskGroup watchers_;  // run until cancelled
};

}  // namespace millpond::bench
