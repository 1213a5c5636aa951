#include "node/role/data_thread.h"

#include <absl/cleanup/cleanup.h>

#include <map>

namespace millpond::node {
namespace {

Task<> next_change(cluster::Directory& directory) { co_await directory.changed().wait(); }

}  // namespace

class DataThread::Inside final : public meta::Store {
 public:
  static Task<> main(Remote<Inside> remote, const rpc::Handshake* handshake,
                     Remote<cluster::Uplink> uplink, Env& env) {
    Inside inside(env, *handshake, std::move(uplink));
    const Remote<Inside>::Home home(remote, env, inside);
    Condition never;
    co_await never.wait();
  }

  Task<pb::ReadReply> read(pb::ReadRequest request) override {
    return uplink_.call(env_, [request = std::move(request)](cluster::Uplink& uplink) {
      return uplink.meta().store.read(request);
    });
  }
  Task<pb::CommitReply> commit(pb::CommitRequest request) override {
    return uplink_.call(env_, [request = std::move(request)](cluster::Uplink& uplink) {
      return uplink.meta().store.commit(request);
    });
  }

  // Each has a Network of its own, so that its connections end with it.
  Task<> run(uint64_t number, Job job) {
    rpc::Network network(env_, handshake_);
    const Promise<>& ended = running_[number];
    const absl::Cleanup forget = [&] { running_.erase(number); };
    TaskGroup task(env_);
    task.spawn(relay(job({network, directory_, {env_, *this}}), ended));
    co_await ended.get();
  }
  void cancel(uint64_t number) {
    if (const auto job = running_.find(number); job != running_.end()) job->second.set();
  }

  cluster::Directory& directory() { return directory_; }

 private:
  Inside(Env& env, const rpc::Handshake& handshake, Remote<cluster::Uplink> uplink)
      : env_(env), handshake_(handshake), uplink_(std::move(uplink)) {}

  Env& env_;
  const rpc::Handshake& handshake_;
  Remote<cluster::Uplink> uplink_;
  cluster::Directory directory_;
  std::map<uint64_t, Promise<>> running_;
};

DataThread::DataThread(rpc::Network& network, std::string name, Remote<cluster::Uplink> uplink,
                       Promise<> failure)
    : env_(network.env()), thread_(env_) {
  const auto main = std::bind_front(Inside::main, inside_, &network.handshake(), std::move(uplink));
  thread_.spawn(relay(env_.run_on_new_thread(std::move(name), main), std::move(failure)));
}

Task<> DataThread::run(Job job) {
  const uint64_t number = ++jobs_run_;
  const absl::Cleanup cancel = [&] {
    inside_.tell([number](Inside& inside) { inside.cancel(number); });
  };
  co_await inside_.call_once_served(
      env_, [number, job = std::move(job)](Inside& inside) { return inside.run(number, job); });
}

// One view at a time, so that a thread that is stuck gathers no pile of them.
Task<> DataThread::show(cluster::Directory& directory) {
  while (true) {
    Condition changed;
    std::optional<Result<>> change;
    TaskGroup watcher(env_);
    watcher.spawn(deliver(next_change(directory), change, changed));
    co_await env_.yield();
    co_await inside_.call_once_served(env_, [view = directory.view()](Inside& inside) mutable {
      inside.directory().update(std::move(view));
    });
    if (!change) co_await changed.wait();
  }
}

}  // namespace millpond::node
