#include "storage/pool/group_records.h"

namespace millpond::pool {

const pb::GroupView* GroupRecords::find(GroupId id) const {
  const pb::GroupView* listed = directory_.group(id);
  const auto found = fetched_.find(id);
  if (found == fetched_.end() || !found->second.view) return listed;
  const pb::GroupView& fetched = *found->second.view;
  return listed != nullptr && listed->revision() >= fetched.revision() ? listed : &fetched;
}

Task<> GroupRecords::refresh(GroupId id) {
  Fetched& fetched = fetched_[id];
  if (fetched.finished >= fetched.wanted) tasks_.spawn(fetch(id, fetched));
  const uint64_t needed = fetched.wanted = fetched.started + 1;
  while (fetched.finished < needed) co_await fetched.progress.wait();
}

Task<> GroupRecords::fetch(GroupId id, Fetched& fetched) {
  while (fetched.finished < fetched.wanted) {
    const uint64_t number = ++fetched.started;
    meta::Reader reader(meta_, meta::Urgency::kUrgent);
    auto read = co_await attempt(reader.get(meta::groups() / id));
    if (!read) {
      co_await meta_.env.sleep(1s);
      continue;
    }
    if (*read) {
      fetched.view.emplace().set_revision((*read)->revision);
      *fetched.view->mutable_group() = std::move((*read)->record);
    }
    fetched.finished = number;
    fetched.progress.notify_all();
  }
}

}  // namespace millpond::pool
