#include "tools/api/made.h"

#include "protocol/cluster/methods.h"
#include "protocol/meta/client.h"
#include "protocol/meta/receipts.h"

namespace millpond::api {
namespace {

// At the latest revision, if that is zero. Nothing too if etcd has forgotten that revision.
template <class Record>
Task<std::optional<meta::Versioned<Record>>> record_of(Call& call, meta::Key<Record> key,
                                                       Revision revision = 0) {
  pb::ReadRequest request;
  request.add_ranges()->set_begin(key.text);
  request.set_revision(revision);
  const Result<pb::ReadReply> reply =
      co_await attempt(call.cluster.client.call(cluster::kRead, request));
  if (!reply && revision != 0 && reply.error().code() == Code::kStale) co_return std::nullopt;
  if (!reply) throw Error(reply.error());
  if (reply->results(0).entries().empty()) co_return std::nullopt;
  co_return meta::Reader::decode<Record>(reply->results(0).entries(0));
}

Task<std::optional<pb::Snapshot>> own_snapshot_at(Call& call, std::string name, Revision revision) {
  const auto disk = co_await record_of(call, meta::disk_names() / call.disk(), revision);
  if (!disk) co_return std::nullopt;
  const auto found =
      co_await record_of(call, meta::snapshots(disk->record.disk()) / name, revision);
  if (!found || found->record.intent() != call.intent.id()) co_return std::nullopt;
  co_return found->record;
}

}  // namespace

void choose_intent(Call& call) {
  if (call.intent.id() == 0) call.intent.set_id(call.cluster.env.random() | 1);
}

Task<pb::DiskInfo> made_disk(Call& call, std::string name) {
  std::optional<meta::Versioned<pb::Disk>> found;
  const auto receipt = co_await record_of(call, meta::receipt(call.intent.id()));
  if (receipt && !receipt->record.disks().empty()) {
    const meta::Key<pb::Disk> key = meta::disks() / receipt->record.disks(0);
    found = co_await record_of(call, key, receipt->revision);
    if (!found) found = co_await record_of(call, key);
  }
  if (!found) throw Error(Code::kNotFound, "disk {} was made, and has been removed since", name);
  pb::DiskInfo info;
  info.set_name(name);
  info.set_id(found->record.id());
  info.set_size(found->record.size());
  info.set_created(found->record.created());
  *info.mutable_labels() = found->record.labels();
  co_return info;
}

Task<pb::SnapshotInfo> made_snapshot(Call& call, std::string name) {
  std::optional<pb::Snapshot> snapshot = co_await own_snapshot_at(call, name, 0);
  if (!snapshot) {
    if (const auto receipt = co_await record_of(call, meta::receipt(call.intent.id())))
      snapshot = co_await own_snapshot_at(call, name, receipt->revision);
  }
  if (!snapshot) {
    throw Error(Code::kNotFound, "{}@{} was made, and has been removed or renamed since",
                call.disk(), name);
  }
  pb::SnapshotInfo info;
  info.set_name(name);
  info.set_size(snapshot->size());
  info.set_created(snapshot->created());
  co_return info;
}

}  // namespace millpond::api
