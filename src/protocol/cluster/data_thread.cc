#include "protocol/cluster/data_thread.h"

#include <absl/cleanup/cleanup.h>

#include <map>

namespace millpond::cluster {
namespace {

Task<> next_change(Directory& directory) { co_await directory.changed().wait(); }

}  // namespace

class DataThread::Inside final : public meta::Store {
 public:
  static Task<> main(Remote<Inside> remote, const rpc::Handshake* handshake,
                     Remote<meta::Store> store, Env& env) {
    Inside inside(env, *handshake, std::move(store));
    const Remote<Inside>::Home home(remote, env, inside);
    Condition never;
    co_await never.wait();
  }

  Task<pb::ReadReply> read(pb::ReadRequest request) override {
    return store_.call(
        env_, [request = std::move(request)](meta::Store& store) { return store.read(request); });
  }
  Task<pb::CommitReply> commit(pb::CommitRequest request) override {
    return store_.call(
        env_, [request = std::move(request)](meta::Store& store) { return store.commit(request); });
  }
  Task<pb::DerivedKeys> derive_keys(pb::KeyNames names) override {
    return store_.call(
        env_, [names = std::move(names)](meta::Store& store) { return store.derive_keys(names); });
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

  Directory& directory() { return directory_; }

 private:
  Inside(Env& env, const rpc::Handshake& handshake, Remote<meta::Store> store)
      : env_(env), handshake_(handshake), store_(std::move(store)) {}

  Env& env_;
  const rpc::Handshake& handshake_;
  Remote<meta::Store> store_;
  Directory directory_;
  std::map<uint64_t, Promise<>> running_;
};

DataThread::DataThread(rpc::Network& network, std::string name, Remote<meta::Store> store,
                       Promise<> failure)
    : env_(network.env()), thread_(env_) {
  const auto main = std::bind_front(Inside::main, inside_, &network.handshake(), std::move(store));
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
Task<> DataThread::show(Directory& directory) {
  for (Directory::Editions known;;) {
    Condition changed;
    std::optional<Result<>> change;
    TaskGroup watcher(env_);
    watcher.spawn(deliver(next_change(directory), change, changed));
    co_await env_.yield();
    co_await inside_.call_once_served(env_,
                                      [news = directory.news_since(known)](Inside& inside) mutable {
                                        inside.directory().follow(std::move(news));
                                      });
    if (!change) co_await changed.wait();
  }
}

}  // namespace millpond::cluster
