#include "tools/history/keeper.h"

#include <spdlog/spdlog.h>

#include "manager/membership/peers.h"
#include "protocol/meta/catalog.h"
#include "tools/history/batches.h"
#include "tools/history/periods.h"
#include "tools/history/store.h"

namespace millpond::histories {
namespace {

constexpr Duration kPollPause = 10s;
constexpr Duration kPatience = 3s;
constexpr size_t kPollsAtOnce = 8;
constexpr Duration kTidyingPause = 1h;

// The manager's thread looks at no row but those of an answer.
class Keeper {
 public:
  Keeper(std::filesystem::path folder, manager::ServiceParts& parts)
      : context_(parts.commands.context),
        peers_(parts.peers),
        store_(std::make_shared<Store>(std::move(folder), Store::Limits{})) {
    parts.commands.router.on(control::kLoadRows, std::bind_front(&Keeper::own_rows, this));
    parts.commands.router.on(control::kDiskHistory, std::bind_front(&Keeper::history, this));
  }

  // The hosts may be stopping too.
  ~Keeper() {
    try {
      const Texts texts = batches_.take_final(kNever);
      if (!texts.empty()) store_->add(joined(texts), env_.unix_seconds());
    } catch (const std::exception& error) {
      spdlog::warn("the last minutes of disks' histories are not kept: {}", error.what());
    }
  }

  Task<> run() {
    TaskGroup tasks(env_);
    tasks.spawn(keep_storing());
    for (;;) {
      co_await env_.sleep(kPollPause);
      std::vector<Task<>> polls;
      for (const auto& [name, host] : context_.roster.records().hosts) {
        if (context_.liveness.host_up(host.session())) polls.push_back(poll(host.address()));
      }
      co_await run_all(env_, std::move(polls), kPollsAtOnce);
      batches_.forget_old(env_.now());
      polled_.notify_all();
    }
  }

 private:
  static std::string joined(const Texts& texts) {
    std::string all;
    for (const auto& text : texts) all += *text;
    return all;
  }

  Task<> poll(std::string address) {
    Result<pb::LoadBatches> reply =
        co_await attempt(context_.network.peer(address).call(control::kLoadBatches, {}, kPatience));
    if (reply) batches_.add(std::move(*reply), env_.now());
  }

  Task<> keep_storing() {
    bool is_failing = false;
    for (Time tidied = env_.now();;) {
      co_await polled_.wait();
      Texts texts = batches_.take_final(env_.now());
      if (texts.empty() && env_.now() < tidied + kTidyingPause) continue;
      tidied = env_.now();
      std::function<void()> work = [store = store_, texts = std::move(texts),
                                    now = env_.unix_seconds()] { store->add(joined(texts), now); };
      const Result<> added = co_await attempt(env_.offload(std::move(work)));
      if (!added && !is_failing) {
        spdlog::warn("this manager cannot keep disks' histories: {}", added.error().what());
      } else if (added && is_failing) {
        spdlog::info("this manager keeps disks' histories again");
      }
      is_failing = !added;
    }
  }

  Task<pb::LoadRows> own_rows(pb::LoadRowsQuery query) {
    const Semaphore::Permit turn = co_await reading_.acquire();
    auto work = [store = store_, texts = batches_.all(), query, now = env_.unix_seconds()] {
      pb::LoadRows reply;
      reply.set_rows(store->read(query.disk(), query.since(), now));
      for (const auto& text : texts) {
        select_rows(*text, query.disk(), query.since(), *reply.mutable_rows());
      }
      return reply;
    };
    co_return co_await compute(env_, std::move(work));
  }

  Task<> ask(std::string manager, pb::LoadRowsQuery query, std::string& rows,
             std::vector<std::string>& left_out) {
    const Result<pb::LoadRows> reply =
        co_await attempt(context_.network.peer(manager).call(control::kLoadRows, query, kPatience));
    if (reply) {
      rows += reply->rows();
    } else {
      left_out.push_back(fmt::format("manager {} is left out: {}", manager, reply.error().what()));
    }
  }

  std::map<uint32_t, std::string> machine_names() const {
    std::map<uint32_t, std::string> names;
    const auto add = [&](const std::string& name) { names[control::machine_tag(name)] = name; };
    for (const auto& [name, host] : context_.roster.records().hosts) add(name);
    for (const pb::Node& node : context_.roster.records().nodes) add(node.name());
    for (const manager::Peers::Peer& peer : peers_.all()) add(peer.address);
    return names;
  }

  Task<pb::DiskHistory> history(pb::DiskHistoryQuery asked) {
    meta::Reader reader(context_.meta);
    pb::LoadRowsQuery query;
    query.set_disk((co_await meta::find_disk(reader, asked.name())).record.id());
    query.set_since(asked.since());
    std::string rows;
    std::vector<std::string> left_out;
    std::vector<Task<>> asks;
    for (const manager::Peers::Peer& peer : peers_.all()) {
      asks.push_back(ask(peer.address, query, rows, left_out));
    }
    co_await run_all(env_, std::move(asks));
    if (left_out.size() == peers_.all().size()) {
      throw Error(Code::kIo, "no manager can read its histories just now");
    }
    auto work = [rows = std::move(rows), names = machine_names(), now = env_.unix_seconds()] {
      return history_of(rows, names, now);
    };
    pb::DiskHistory history = co_await compute(env_, std::move(work));
    history.mutable_left_out()->Assign(left_out.begin(), left_out.end());
    co_return history;
  }

  manager::Context& context_;
  Env& env_ = context_.env();
  const manager::Peers& peers_;
  const std::shared_ptr<Store> store_;
  Batches batches_;
  Condition polled_;
  Semaphore reading_{1};
};

}  // namespace

Task<> keep_histories(std::filesystem::path folder, manager::ServiceParts& parts) {
  Keeper keeper(std::move(folder), parts);
  co_await keeper.run();
}

}  // namespace millpond::histories
