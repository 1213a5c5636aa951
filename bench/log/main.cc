// `log_bench` measures how many 4 KiB records one log takes from one busy host, with its file in
// $TMPDIR. The host is a thread that does nothing else, on loopback TCP without TLS.
#include "node/log/service.h"
#include "protocol/log/protocol.h"
#include "runtime/io/sync.h"
#include "sim/world/open_handshake.h"
#include "unit/os/fixture.h"

namespace millpond {
namespace {

constexpr uint64_t kLogBytes = 512 * kMiB;
constexpr Seq kReleasedTogether = 8192;
constexpr Duration kRunTime = 2s;
constexpr std::string_view kBoot = "sixteen bytes ok";

const sim::OpenHandshake handshake;

class AbsentMetadata final : public meta::Store {
 public:
  Task<pb::ReadReply> read(pb::ReadRequest /*request*/) override {
    return Promise<pb::ReadReply>().get();
  }
  Task<pb::CommitReply> commit(pb::CommitRequest /*request*/) override {
    return Promise<pb::CommitReply>().get();
  }
};

void append(rpc::Connection& link, log::RecordHeader header, const Bytes& data) {
  log::seal(header);
  std::array<uint8_t, log::kBootIdBytes + sizeof header> preamble{};
  std::ranges::copy(bytes_of(header), std::ranges::copy(kBoot, preamble.begin()).out);
  link.notify_bytes(log::kAppend.id, preamble, {data});
}

// Keeps `depth` records unanswered, on a disk of that number.
Task<> write(std::string address, uint64_t depth, Seq& stored, Env& env) {
  Condition answered;
  rpc::Router router;
  router.on(log::kAcks, [&](const auto& /*from*/, const Bytes& acks) {
    for (const log::Ack& ack : log::decode_acks(acks)) {
      CHECK(ack.verdict == log::Verdict::kDurable);
      ++stored;
    }
    answered.notify_all();
  });
  rpc::Network network(env, handshake);
  const auto link = co_await network.connect(address, &router);
  const Bytes data = os::noise(kBlockBytes, depth);
  log::RecordHeader header{.disk = depth,
                           .epoch = log::epoch_id(1, 1),
                           .length = data.size(),
                           .data_checksum = log::data_checksum_of(data)};
  pb::Release release;
  release.set_disk(header.disk);
  release.set_term(1);
  for (const Time end = env.now() + kRunTime; env.now() < end || stored < header.seq;) {
    for (header.mark = stored; header.seq < stored + depth && env.now() < end;) {
      ++header.seq;
      append(*link, header, data);
    }
    if (stored < header.seq) co_await answered.wait();
    if (stored < release.destaged() + kReleasedTogether) continue;
    release.set_destaged(stored);
    link->notify(log::kRelease, release);
  }
}

Task<> measure(Env& env) {
  const os::ScratchDirectory scratch;
  rpc::Network network(env, handshake);
  AbsentMetadata metadata;
  const auto service = co_await logstore::Service::open(
      network,
      {.path = scratch / "log", .size_if_new = kLogBytes, .node = 1, .boot = BootId(kBoot)});
  std::unique_ptr<Listener> listener = env.listen("127.0.0.1:0");
  const std::string address = listener->address();
  TaskGroup serving(env);
  serving.spawn(service->serve(std::move(listener), {env, metadata}));
  co_await env.sleep(kRunTime);  // a new log writes itself out
  for (const uint64_t depth : {1, 16, 128, 1024}) {
    Seq stored = 0;
    const Duration before = env.cpu_time();
    co_await env.run_on_new_thread("host",
                                   std::bind_front(write, address, depth, std::ref(stored)));
    const auto records = static_cast<double>(stored);
    fmt::print("depth {:>4}: {:>7.0f} records a second, each {:.1f} us of the log's thread\n",
               depth, records / in_seconds(kRunTime),
               in_seconds(env.cpu_time() - before) * 1e6 / records);
  }
}

}  // namespace
}  // namespace millpond

// NOLINTNEXTLINE(bugprone-exception-escape): an escaping error is reported well enough.
int main() { millpond::os::run(millpond::measure); }
