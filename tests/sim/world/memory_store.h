// The metadata store in memory, with etcd's history, limits and ways of failing. Tasks of any
// process may call it.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/meta/client.h"
#include "runtime/base/ids.h"
#include "sim/world/world.h"

namespace millpond::sim {

class MemoryStore final : public meta::Store {
 public:
  explicit MemoryStore(World& world) : world_(world) {}

  Task<pb::ReadReply> read(pb::ReadRequest request) override;
  Task<pb::CommitReply> commit(pb::CommitRequest request) override;
  // As managers do, for tests that have none. Only the tenant `default` has a key.
  Task<pb::DerivedKeys> derive_keys(pb::KeyNames names) override;
  Task<std::optional<Keys>> changed_keys(pb::ChangeQuery query) override;
  Task<pb::Changes> changes(int64_t after) override;

  // The same, at once and without faults. Both throw kInvalid for what etcd would refuse.
  pb::ReadReply read_now(const pb::ReadRequest& request) const;
  pb::CommitReply commit_now(const pb::CommitRequest& request);

  // Every record under `prefix`, likewise.
  template <class Record>
  std::vector<Record> records(const meta::Prefix<Record>& prefix) const {
    pb::ReadRequest request;
    *request.add_ranges() = meta::prefix_range(prefix.text);
    const pb::ReadReply reply = read_now(request);
    std::vector<Record> found;
    for (const pb::Entry& entry : reply.results(0).entries()) {
      meta::decode_value(entry, found.emplace_back());
    }
    return found;
  }

  Revision revision() const { return revision_; }
  // Forgets the history before `revision`.
  void compact(Revision revision);

  struct Version {
    Revision revision;
    std::optional<std::string> value;  // none once erased
  };
  using History = std::vector<Version>;
  // As of etcd's folder.
  struct Copy {
    std::map<std::string, History> keys;
    Revision revision;
    Revision compacted;
    bool is_damaged = false;
  };
  Copy save() const { return {keys_, revision_, compacted_, is_damaged_}; }
  void put_back(Copy copy);
  void wipe() { put_back({.revision = 1}); }
  // It then answers nothing, as etcd's client does once it has found a damaged record.
  void damage() { is_damaged_ = true; }
  bool is_damaged() const { return is_damaged_; }

  Latency latency{200us, 2ms};  // each way
  Duration timeout = 2s;        // after which a call with no answer throws
  // Commits queue, the urgent ones by themselves, and each takes this long.
  Duration time_for_a_commit{};
  bool available = true;
  // Until then it has no leader. Calls are lost, and fail once managers have noticed the next.
  Duration leaderless_until{};
  double lost_request_rate = 0;
  double lost_reply_rate = 0;
  // How often a commit times out, and is applied up to `lateness` after that.
  double late_commit_rate = 0;
  Duration lateness = 5s;
  // While set, reads of the latest revision are answered from this one, as by a paused member.
  std::optional<Revision> stale_at;
  // How often a watch leaves out a revision.
  double lost_change_rate = 0;
  uint64_t reads = 0;
  // Counted once it is set. etcd goes through a range to its end, whatever the limit.
  std::optional<uint64_t> keys_passed;
  uint64_t changes_told = 0;
  int key_calls = 0;
  // Called after each commit that changed something.
  std::function<void(const pb::CommitRequest&)> on_commit;

 private:
  static const Version* version_at(const History& history, Revision revision);
  Revision last_change(const std::string& key) const;
  // Throws kUnavailable, after the timeout, if the message is lost.
  Task<> travel(double loss_rate);

  World& world_;
  std::map<std::string, History> keys_;
  std::map<Revision, std::set<std::string>> changed_;
  uint64_t session_ = 1;
  Revision revision_ = 1;
  Revision compacted_ = 0;
  bool is_damaged_ = false;
  std::map<bool, Duration> busy_until_;  // by urgency
  // Commits on their way hold this weakly, since the world may run on without the store.
  std::shared_ptr<MemoryStore*> self_ = std::make_shared<MemoryStore*>(this);
};

}  // namespace millpond::sim
