#include "manager/store/memo_keeper.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "protocol/cluster/serials.h"
#include "runtime/base/checksum.h"

namespace millpond::manager {
namespace {

std::string memo_file_with(std::string_view message) {
  return fmt::format("millpond-memo 1 {:08x}\n{}", checksum(bytes_in(message)), message);
}

}  // namespace

MemoKeeper::MemoKeeper(Env& env, std::string_view stored,
                       std::function<void(const std::string&)> store)
    : env_(env), store_(std::move(store)) {
  const std::string message(stored.substr(stored.find('\n') + 1));
  if (!stored.empty() && (stored != memo_file_with(message) || !memo_.ParseFromString(message))) {
    spdlog::warn("this manager's memo is damaged, and will be written anew");
    memo_.Clear();
  }
  stored_ = memo_.SerializeAsString();
}

Task<> MemoKeeper::note_seen(const pb::Cluster& cluster, uint32_t leap) {
  if (cluster.id() != memo_.cluster()) {
    memo_.Clear();
    memo_.set_cluster(cluster.id());
    leap_ = 0;
  }
  if (leap >= leap_) {
    leap_ = leap;
    memo_.set_last_leap(std::max(memo_.last_leap(), leap));
    memo_.set_forced(cluster::last_forced(cluster.revocations()));
  }
  return write();
}

Task<> MemoKeeper::note_counted(pb::Memo::Counted counted) {
  *memo_.mutable_counted() = std::move(counted);
  return write();
}

Task<> MemoKeeper::write() {
  const Semaphore::Permit turn = co_await writing_.acquire();
  std::string message = memo_.SerializeAsString();
  if (!store_ || message == stored_) co_return;
  stored_.clear();
  const Result<> written =
      co_await attempt(env_.offload(std::bind_front(store_, memo_file_with(message))));
  if (written) stored_ = std::move(message);
  if (!std::exchange(is_failing_, !written) && !written) {
    spdlog::warn("{}: after a restart, this manager could not tell an old copy of the metadata",
                 written.error().what());
  }
}

}  // namespace millpond::manager
