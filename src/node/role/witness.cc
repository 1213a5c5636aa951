#include "node/role/witness.h"

#include <spdlog/spdlog.h>

#include "runtime/base/checksum.h"
#include "runtime/base/probe.h"

namespace millpond::node {
namespace {

constexpr Duration kInterval = 1s;
constexpr Duration kWitnessRetryPause = 100ms;

// Within one sector. A drive whose note is damaged remembers nothing, and leaves it to the others.
struct Note {
  uint64_t cluster = 0;
  int64_t revision = 0;
  uint64_t start = 0;
  uint64_t start_number = 0;
  uint32_t leap = 0;
  uint32_t checksum = 0;  // of the whole, with this field zero
  uint64_t origin = 0;
};
static_assert(sizeof(Note) == 48);

Bytes encode(const pb::Sight& sight) {
  Note note{sight.cluster(), sight.revision(), sight.start(), sight.start_number(), sight.leap()};
  note.origin = sight.origin();
  note.checksum = checksum(bytes_of(note));
  Bytes block = Bytes::allocate_aligned(kBlockBytes);
  std::memset(block.mutable_data(), 0, kBlockBytes);
  std::ranges::copy(bytes_of(note), block.mutable_data());
  return block;
}

pb::Sight decode(const Bytes& block) {
  auto note = load<Note>(block);
  const uint32_t stored = std::exchange(note.checksum, 0);
  pb::Sight sight;
  if (stored != checksum(bytes_of(note))) return sight;
  sight.set_cluster(note.cluster);
  sight.set_revision(note.revision);
  sight.set_start(note.start);
  sight.set_start_number(note.start_number);
  sight.set_leap(note.leap);
  sight.set_origin(note.origin);
  return sight;
}

}  // namespace

Task<> Witness::run() {
  const Result<Bytes> block =
      co_await attempt(pool_.read(drive::kNoteBlock * kBlockBytes, kBlockBytes));
  sight_ = block ? decode(*block) : pb::Sight();
  if (sight_->cluster() == 0) clear();
  for (;;) {
    co_await attempt(look());
    co_await meta_.env.sleep(*cleared_ ? kInterval : kWitnessRetryPause);
  }
}

void Witness::clear() {
  *cleared_ = true;
  changed_.notify_all();
}

Task<> Witness::until_cleared() {
  while (!*cleared_) co_await changed_.wait();
}

// The pool refuses another cluster. A manager that keeps no lineage gives nothing to compare.
Task<bool> Witness::is_continued(meta::Reader& reader, meta::Versioned<pb::Lineage>& lineage) {
  lineage = (co_await reader.get(meta::lineage_key())).value_or(meta::Versioned<pb::Lineage>{});
  if (lineage.record.leaping() || lineage.record.has_refuted()) {
    throw Error(Code::kUnavailable, "the metadata has gone back in time");
  }
  co_return lineage.record.cluster() != sight_->cluster() ||
      !meta::contradicts(lineage, reader.revision(), *sight_);
}

Task<> Witness::look() {
  const Semaphore::Permit turn = co_await looking_.acquire();
  if (!sight_) co_return;
  meta::Versioned<pb::Lineage> lineage;
  meta::Reader reader(meta_, *cleared_ ? meta::Urgency::kAtLeisure : meta::Urgency::kUrgent);
  if (co_await is_continued(reader, lineage)) {
    clear();
    if (lineage.revision == 0) co_return;
    if (sight_->cluster() != 0 && sight_->cluster() != lineage.record.cluster()) co_return;
    pb::Sight now = meta::sight_of(lineage.record, reader.revision());
    if (is_kept_ && now.revision() == sight_->revision() && now.leap() == sight_->leap()) co_return;
    sight_ = std::move(now);
    is_kept_ = co_await pool_.keep_note(encode(*sight_));
    co_return;
  }
  meta::Reader certain = meta::Reader::certain(meta_, meta::Urgency::kUrgent);
  if (co_await is_continued(certain, lineage)) co_return;
  probe("node.metadata_refuted");
  spdlog::error("etcd has gone back in time: it lacks what it had at revision {}",
                sight_->revision());
  *cleared_ = false;
  lineage.record.set_refuted(sight_->leap());
  // It has gone back since its own last leap, so this is not a restore that leapt too short.
  if (sight_->origin() != 0 && sight_->origin() == lineage.record.origin())
    lineage.record.set_unasked(true);
  meta::Transaction transaction(meta_, meta::Urgency::kUrgent);
  transaction.expect(meta::lineage_key(), lineage.revision);
  transaction.put(meta::lineage_key(), lineage.record);
  co_await transaction.commit();
}

Task<pb::ReadReply> ClearedStore::read(pb::ReadRequest request) {
  if (!*cleared_) throw Error(Code::kUnavailable, "the metadata may have gone back in time");
  co_return co_await store_.read(std::move(request));
}

}  // namespace millpond::node
