// Measures the I/O layer alone: `io_bench streams|tls|files|etcd`. $MILLPOND_IO picks the driver,
// and $TMPDIR the file system. CPU is that of this process, so of both ends of a stream.
#include "../repeat.h"
#include "runtime/base/ids.h"
#include "runtime/tls/context.h"
#include "unit/etcd/cluster.h"

namespace millpond {
namespace {

constexpr Duration kRunTime = 1s;

// Repeats `step(worker)` in `workers` tasks, and prints a line of figures.
Task<> measure(Env& env, std::string name, size_t workers, std::function<Task<>(size_t)> step) {
  const auto [times, rate, cpu_us] = co_await repeat(env, workers, kRunTime, std::move(step));
  fmt::print("{:<34} {:>8.0f}/s  p50 {:>8.0f} us  p99 {:>8.0f} us  CPU {:>8.2f} us\n", name, rate,
             times.quantile(0.5) / 1.0us, times.quantile(0.99) / 1.0us, cpu_us);
}

// A request is a header and a body, and its reply the header alone.
Task<> ask(Stream& stream, Bytes body) {
  stream.write(Bytes::copy(bytes_of(body.size())));
  stream.write(std::move(body));
  co_await stream.read(sizeof(size_t));
}

Task<> answer(std::unique_ptr<Stream> stream, const tls::Context* context) {
  if (context != nullptr) stream = co_await context->accept(std::move(stream));
  while (const Result<Bytes> header = co_await attempt(stream->read(sizeof(size_t)))) {
    co_await stream->read(load<size_t>(*header));
    stream->write(*header);
  }
}

Task<> serve(Env& env, std::string address, const tls::Context* context) {
  const std::unique_ptr<Listener> listener = env.listen(address);
  TaskGroup connections(env);
  while (true) connections.spawn(answer(co_await listener->accept(), context));
}

Task<> measure_streams(Env& env, const tls::Context* context) {
  const std::string address = env.listen("127.0.0.1:0")->address();
  TaskGroup server(env);
  server.spawn(
      env.run_on_new_thread("server", [&](Env& own) { return serve(own, address, context); }));
  std::vector<std::unique_ptr<Stream>> streams;
  while (streams.size() < 30) {
    Result<std::unique_ptr<Stream>> stream = co_await attempt(env.connect(address));
    if (!stream) continue;  // not listening yet
    if (context != nullptr) *stream = co_await context->connect(std::move(*stream));
    streams.push_back(std::move(*stream));
  }
  for (const auto& [count, size] :
       {std::pair<size_t, size_t>{1, 4 * kKiB}, {30, 4 * kKiB}, {1, kMiB}, {1, 16 * kMiB}}) {
    const Bytes body = os::noise(size, 1);
    co_await measure(env, fmt::format("{} KiB on {} streams", size / kKiB, count), count,
                     [&](size_t i) { return ask(*streams[i], body); });
  }
}

Task<> measure_files(Env& env) {
  constexpr uint64_t kFileBytes = 256 * kMiB;
  const os::ScratchDirectory directory;
  const std::unique_ptr<File> file = co_await env.open(directory / "file", kFileBytes);
  const Bytes batch = os::noise(32 * kKiB, 1);
  uint64_t offset = 0;
  const auto append = [&](size_t) {
    offset = (offset + batch.size()) % kFileBytes;
    return file->write(offset, batch, File::Durability::kOnReturn);
  };
  co_await measure(env, "durable 32 KiB, into a hole", 1, append);
  co_await file->write(0, Bytes::zeros(kFileBytes), File::Durability::kOnReturn);
  co_await measure(env, "durable 32 KiB, overwriting", 1, append);
  const auto read = [](File& from, uint64_t at) -> Task<> { co_await from.read(at, kBlockBytes); };
  co_await measure(env, "random 4 KiB reads, 32 at once", 32, [&](size_t) {
    return read(*file, round_down(env.random() % kFileBytes, kBlockBytes));
  });
}

// About the size of a destage's: it compares and rewrites two records.
Task<> commit(meta::Store& store, size_t worker, Revision& revision) {
  pb::CommitRequest request;
  for (const char* kind : {"disk", "layer"}) {
    request.MergeFrom(
        etcd::change(fmt::format("{}/{}", kind, worker), revision, std::string(300, 'x')));
  }
  const pb::CommitReply reply = co_await store.commit(std::move(request));
  CHECK(reply.applied());
  revision = reply.revision();
}

Task<> measure_etcd(Env& env) {
  etcd::TestCluster cluster(env, 3);
  co_await cluster.start_all();
  const auto store = etcd::open_store(env, cluster.options());
  std::vector<Revision> revisions(1000);
  const auto read = [](meta::Store& from, size_t worker) -> Task<> {
    co_await from.read(etcd::lookup(fmt::format("disk/{}", worker)));
  };
  for (const size_t workers : {1, 30, 1000}) {
    co_await measure(env, fmt::format("commits, {} at once", workers), workers,
                     [&](size_t i) { return commit(*store, i, revisions[i]); });
    co_await measure(env, fmt::format("reads, {} at once", workers), workers,
                     [&](size_t i) { return read(*store, i); });
  }
}

int run(std::string_view subject) {
  const tls::Context context(tls::Key::generate(), "bench");
  if (subject == "streams" || subject == "tls") {
    os::run([&](Env& env) { return measure_streams(env, subject == "tls" ? &context : nullptr); });
  } else if (subject == "files") {
    os::run(measure_files);
  } else if (subject == "etcd") {
    os::run(measure_etcd);
  } else {
    fmt::print(stderr, "usage: io_bench streams|tls|files|etcd\n");
    return 2;
  }
  return 0;
}

}  // namespace
}  // namespace millpond

// NOLINTNEXTLINE(bugprone-exception-escape): an escaping error is reported well enough.
int main(int argc, char** argv) { return millpond::run(argc == 2 ? argv[1] : ""); }
