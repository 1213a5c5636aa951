#include <gmock/gmock.h>

#include "host/disk/meter.h"
#include "tools/monitor/activity.h"
#include "tools/monitor/http.h"
#include "tools/monitor/metrics.h"

namespace millpond::monitor {
namespace {

using testing::HasSubstr;
using testing::Not;

// A host with one disk, on a clock that the test moves.
struct FakeHost : Scheduler {
  Time now() const override { return time; }

  void write(Duration held, Duration served) {
    disk::Meter::Request request = meter.begin_write();
    time += held;
    request.note_admitted();
    time += served;
    request.finish(4096);
  }

  Sample sample(uint64_t session = 1) const {
    pb::Figures figures;
    figures.set_clock_ns(time.time_since_epoch().count());
    figures.mutable_host()->set_session(session);
    *figures.mutable_write() = writes.figures();
    *figures.add_disks() = meter.figures();
    return {{"there", figures}};
  }

  Time time;
  disk::Traffic reads;
  disk::Traffic writes;
  pb::Disk record;
  disk::Meter meter{*this, record, reads, writes, nullptr};
};

pb::ClusterStatus one_host() {
  pb::ClusterStatus status;
  status.add_hosts()->set_address("there");
  return status;
}

TEST(Activity, TakesTheClustersSpaceFromItsStatus) {
  pb::ClusterStatus status;
  status.mutable_pool()->set_used_bytes(3);
  status.mutable_log()->set_capacity_bytes(4);
  pb::NodeStatus& dead = *status.add_nodes();
  dead.mutable_pool()->set_used_bytes(5);
  dead.mutable_log()->set_capacity_bytes(6);
  const Activity activity = compare(status, {}, {});
  EXPECT_EQ(activity.pool.used_bytes, 3);
  EXPECT_EQ(activity.log.capacity_bytes, 4);
}

TEST(Activity, CoversOnlyTheInterval) {
  FakeHost host;
  host.write(5s, 1s);
  const Sample before = host.sample();
  for (int i = 0; i < 500; ++i) host.write(0ms, 4ms);

  const Activity activity = compare(one_host(), before, host.sample());
  EXPECT_DOUBLE_EQ(activity.writes.requests, 250);
  EXPECT_DOUBLE_EQ(activity.writes.bytes, 250 * 4096);
  EXPECT_NEAR(activity.writes.p999_ms, 4, 4.0 / 64);
  EXPECT_DOUBLE_EQ(activity.busiest.at(0).mean_ms, 4);
  EXPECT_EQ(activity.throttled_disks, 0);
  EXPECT_EQ(compare(one_host(), FakeHost().sample(), before).throttled_disks, 1);
}

TEST(Activity, ListsTheHeaviestWriterBeforeManyReaders) {
  for (const uint64_t read_bytes : {4 * kKiB, kMiB}) {
    FakeHost host;
    const Sample before = host.sample();
    host.time += 1s;
    host.meter.begin_write().finish(kMiB);
    host.record.set_name("writer");
    Sample after = host.sample();
    for (int id = 1; id <= 12; ++id) {
      pb::DiskFigures& other = *after["there"].add_disks();
      other.set_id(id);
      other.set_reads(20);
      other.set_writes(2);
      other.set_bytes(20 * read_bytes);
    }
    const std::vector<DiskActivity> busiest = compare(one_host(), before, after).busiest;
    EXPECT_EQ(busiest.size(), Activity::kDisksListed);
    EXPECT_EQ(busiest.at(0).name, "writer");
  }
}

TEST(Activity, ARestartedOrSilentHostIsIdle) {
  FakeHost old;
  for (int i = 0; i < 9; ++i) old.write(0ms, 1ms);
  FakeHost restarted;
  restarted.write(0ms, 1s);
  EXPECT_EQ(compare(one_host(), old.sample(), restarted.sample(2)).writes.requests, 0);
  EXPECT_EQ(compare(one_host(), old.sample(), {}).writes.requests, 0);
}

TEST(Metrics, CountRequestsByTheirFate) {
  FakeHost host;
  host.write(0ms, 90us);
  host.write(2ms, 1ms);
  {
    const disk::Meter::Request abandoned = host.meter.begin_write();
  }
  const disk::Meter::Request running = host.meter.begin_write();

  Metrics metrics;
  metrics.add("m", host.sample().at("there"));
  const std::string text = metrics.text();
  for (const char* line :
       {"m_write_latency_seconds_bucket{le=\"0.0001\"} 1\n",
        "m_write_latency_seconds_bucket{le=\"0.002\"} 1\n",
        "m_write_latency_seconds_bucket{le=\"0.005\"} 2\n", "m_write_latency_seconds_count 2\n",
        "m_write_failed_total 1\n", "m_write_held_total 1\n", "m_write_in_flight 1\n"}) {
    EXPECT_THAT(text, HasSubstr(line));
  }
  EXPECT_THAT(text, Not(HasSubstr("m_log_")));
}

TEST(Metrics, WhatIsUnknownIsAbsent) {
  pb::ClusterStatus status;
  status.set_lost_disks(0);
  status.add_nodes()->set_name("a\"b");
  Metrics metrics;
  metrics.add("m", status);
  EXPECT_THAT(metrics.text(), HasSubstr("m_lost_disks 0\n"));
  EXPECT_THAT(metrics.text(), HasSubstr("m_node_up{node=\"a\\\"b\"} 0\n"));
  EXPECT_THAT(metrics.text(), Not(HasSubstr("m_exposed_disks")));
}

TEST(Http, KnowsItsOwnNames) {
  for (const char* own : {"127.0.0.1:80", "[::1]:80", "LocalHost", "pond.test:8080"}) {
    EXPECT_TRUE(is_own_host(own, "pond.test:80")) << own;
  }
  for (const char* foreign : {"", "[", "other.test", "127.0.0.1.other.test", "localhost.test:80"}) {
    EXPECT_FALSE(is_own_host(foreign, "pond.test:80")) << foreign;
  }
}

}  // namespace
}  // namespace millpond::monitor
