// The storm's libnbd client against the real NBD server, on real sockets.
#include <gmock/gmock.h>

#include "bench/storm.h"
#include "bench/uri_site.h"
#include "nbd/server.h"
#include "unit/nbd/memory_exports.h"
#include "unit/os/fixture.h"

namespace millpond::bench {
namespace {

class Rig {
 public:
  explicit Rig(Env& env) : env_(env), background_(env) { restart_server(); }

  void restart_server() {
    server_.reset();
    server_.emplace(env_, env_.listen(directory_ / "nbd"), exports_);
  }

  // Calls `during` while each desktop's first write waits, however the threads are scheduled.
  Task<Report> storm(std::function<void()> during) {
    Site::Names uris;
    for (const char* name : {"one", "two"}) {
      exports_.disks[name].sectors[0] = os::noise(kSectorBytes, 1);
      uris.push_back(fmt::format("nbd+unix:///{}?socket={}", name, directory_ / "nbd"));
    }
    const Options options{.seconds = 1, .closed_loop = true, .seed = 1};
    Storm storm(env_, uri_site(uris), options, [&](const std::string& line) {
      if (!line.starts_with("attaching")) return;
      for (auto& [name, disk] : exports_.disks) disk.writes_held = true;
      background_.spawn(run_once_all_wait(during));
    });
    co_return co_await storm.run();
  }

  nbd::MemoryDisk& disk() { return exports_.disks["one"]; }

 private:
  Task<> run_once_all_wait(std::function<void()> action) {
    for (const auto& [name, disk] : exports_.disks) {
      while (disk.waiting_write_bytes == 0) co_await env_.sleep(10ms);
    }
    action();
    for (auto& [name, disk] : exports_.disks) disk.release_writes();
  }

  Env& env_;
  os::ScratchDirectory directory_;
  nbd::MemoryExports exports_;
  std::optional<nbd::Server> server_;
  TaskGroup background_;
};

LOOP_TEST(StormOverNbd, ReconnectsWhenTheServerRestarts) {
  Rig rig(env);
  const Report report = co_await rig.storm([&] { rig.restart_server(); });
  EXPECT_TRUE(report.right()) << to_text(report);
  EXPECT_EQ(report.tally.reconnections, 2);
}

LOOP_TEST(StormOverNbd, FailsOnAnErrorReply) {
  Rig rig(env);
  EXPECT_EQ(co_await os::error_of(rig.storm([&] { rig.disk().fault = Code::kNoSpace; })),
            Code::kIo);
}

}  // namespace
}  // namespace millpond::bench
