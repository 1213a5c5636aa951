// restless_host KEY_FILE MANAGER NAME ADDRESS SOCKET CACHE_FILE
//
// A small host whose disks keep changing loops. It has nothing else of the program, so that it is
// quick to build with ThreadSanitizer. It ends by printing how many disks came to its first loop.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "host/role/host.h"
#include "runtime/base/probe.h"
#include "runtime/os/os.h"
#include "runtime/tls/handshake.h"

namespace millpond {
namespace {

Task<> await_signal(Env& env) { co_await os::stop_signal(env); }

Task<> run_host(Env& env, std::vector<std::string> words) {
  const tls::Handshake handshake(tls::Key::load(words.at(0)), tls::Encryption::kAlways);
  rpc::Network network(env, handshake);
  const Promise<> stop;
  TaskGroup tasks(env);
  tasks.spawn(relay(await_signal(env), stop));
  const auto anywhere = [&env](DiskId /*disk*/) { return env.random() % 4; };
  co_await host::serve(network,
                       {.name = words.at(2),
                        .managers = {words.at(1)},
                        .address = words.at(3),
                        .socket = words.at(4),
                        .memory_bytes = 32 * kMiB,
                        .cache_path = words.at(5),
                        .cache_bytes = 64 * kMiB,
                        .loops = {.most = 4, .disks = 2, .calm = 1s, .steer = anywhere}},
                       stop);
  fmt::print("{}\n", probe_counts()["host.disk_changed_loop"]);
}

}  // namespace
}  // namespace millpond

int main(int argc, char** argv) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("host"));
  millpond::os::run(
      [&](millpond::Env& env) { return millpond::run_host(env, {argv + 1, argv + argc}); });
}
