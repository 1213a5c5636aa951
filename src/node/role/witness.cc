#include "node/role/witness.h"

#include <array>

#include "node/pool/superblock.h"
#include "protocol/cluster/level.h"
#include "protocol/cluster/methods.h"
#include "runtime/base/checksum.h"
#include "runtime/io/task_group.h"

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
  uint64_t unused = 0;
};
static_assert(sizeof(Note) == 48);

// Releases before 0.8.1 leave zeros there.
struct LevelNote {
  uint32_t level = 0;
  uint32_t checksum = 0;
};

struct Notes {
  Note note;
  std::array<uint8_t, 392> unused;
  LevelNote level;
  std::array<uint8_t, 24> unused_too;
};
static_assert(sizeof(Notes) == 472);

Notes encode(const pb::Sight& sight) {
  Note note{sight.cluster(), sight.revision(), sight.start(), sight.start_number(), sight.leap()};
  note.checksum = checksum(bytes_of(note));
  const uint32_t level = sight.level();
  return {note, {}, {level, checksum(bytes_of(level))}, {}};
}

pb::Sight decode(const Bytes& block) {
  auto [note, unused, level, unused_too] = load<Notes>(block);
  const uint32_t stored = std::exchange(note.checksum, 0);
  pb::Sight sight;
  if (stored != checksum(bytes_of(note))) return sight;
  sight.set_cluster(note.cluster);
  sight.set_revision(note.revision);
  sight.set_start(note.start);
  sight.set_start_number(note.start_number);
  sight.set_leap(note.leap);
  if (level.checksum == checksum(bytes_of(level.level))) sight.set_level(level.level);
  return sight;
}

// Blank if the pool has none that is sound.
Task<pb::Sight> read_note(File& pool) {
  const Result<Bytes> block =
      co_await attempt(pool.read(drive::kNoteBlock * kBlockBytes, kBlockBytes));
  co_return block ? decode(*block) : pb::Sight();
}

Task<> give_way(Condition& wanted, const bool& is_wanted, Promise<meta::Standing> found) {
  while (!is_wanted) co_await wanted.wait();
  found.fail(Error(Code::kUnavailable, "a look at the metadata is awaited"));
}

}  // namespace

Task<> Witness::recall() {
  sight_ = co_await read_note(pool_);
  was_blank_ = sight_.cluster() == 0;
  co_await copy_.until_loaded();
}

pb::Sight Witness::sight() const {
  const pb::HistoryState copy = copy_.state();
  pb::Sight latest = sight_;
  if (!meta::is_as_late(sight_, copy.sight())) latest = copy.sight();
  latest.set_level(std::max(sight_.level(), copy.has_sight() ? meta::kCopyLevel : 0));
  if (!copy.damaged()) latest.set_copy_cluster(copy.cluster());
  return latest;
}

Task<> Witness::run() {
  is_running_ = true;
  if (sight().cluster() == 0) clear();
  for (;;) {
    const Time began = meta_.env.now();
    const Result<> looked = co_await attempt(look_at_leisure());
    if (is_wanted_) continue;
    co_await wanted_.wait_until((looked && *cleared_ ? began : meta_.env.now()) +
                                (*cleared_ ? kInterval : kWitnessRetryPause));
  }
}

void Witness::route(rpc::Router& router) {
  router.on(cluster::kRemember, std::bind_front(&Witness::remember, this));
}

Task<pb::Sight> Witness::remember(pb::Sight wanted) {
  const Time deadline = meta_.env.now() + cluster::kRememberWithin;
  const auto has_it = [&] {
    return wanted.revision() == 0 || (is_kept_ && meta::is_as_late(sight_, wanted));
  };
  // After the same start, a later revision continues an earlier one, and needs no look.
  if (!has_it() && *cleared_ && !is_passing_ && wanted.start() != 0 &&
      wanted.start() == sight_.start()) {
    co_await keep(wanted, false);
  }
  if (!has_it()) want_a_look();
  while (!has_it()) {
    if (co_await changed_.wait_until(deadline)) continue;
    throw Error(Code::kUnavailable, "the drive has not seen revision {}", wanted.revision());
  }
  co_return sight();
}

void Witness::clear() {
  *cleared_ = true;
  changed_.notify_all();
}

Task<> Witness::until_ready() {
  while (!*cleared_) co_await changed_.wait();
  while (was_blank_ && !co_await attempt(look())) co_await meta_.env.sleep(kWitnessRetryPause);
}

void Witness::want_a_look() {
  is_wanted_ = true;
  wanted_.notify_all();
}

Task<> Witness::look() {
  want_a_look();
  return look_at_leisure();
}

// Unless a look is awaited. A manager answers with its next inspection, so this gives way to one.
Task<> Witness::look_at_leisure() {
  const Semaphore::Permit turn = co_await looking_.acquire();
  if (!is_running_) co_return;
  const pb::Sight before = sight();
  const bool is_awaited = std::exchange(is_wanted_, false) || !*cleared_;
  meta::Reader reader(meta_, is_awaited ? meta::Urgency::kUrgent : meta::Urgency::kAtLeisure);
  const Promise<meta::Standing> found;
  TaskGroup rivals(meta_.env);
  if (!is_awaited) rivals.spawn(give_way(wanted_, is_wanted_, found));
  rivals.spawn(relay(meta::read_standing(reader), found));
  const meta::Standing standing = co_await found.get();
  const auto& lineage = standing.lineage;
  if (lineage.record.leaping() || lineage.record.has_refuted()) {
    throw Error(Code::kUnavailable, "the metadata has gone back in time");
  }
  // The pool refuses another cluster. A manager that keeps no lineage gives nothing to compare.
  const bool is_ours = lineage.record.cluster() == before.cluster();
  if (is_ours && standing.contradicts(before)) {
    *cleared_ = false;
    co_await meta::refute(meta_, before);
    co_return;
  }
  clear();
  if (lineage.revision == 0 || (!is_ours && before.cluster() != 0)) co_return;
  pb::Sight now = standing.sight();
  if (sight_.level() < cluster::kOwnLevel) {
    const auto cluster = co_await reader.get(meta::cluster_key());
    if (cluster) now.set_level(cluster->record.level());
  }
  if (is_kept_ && meta::is_as_late(sight_, now) && sight_.level() >= now.level()) co_return;
  const bool is_passing = lineage.record.unasked() && co_await meta::went_back_unasked(reader);
  co_await keep(now, is_passing);
}

// No disk changes in a passing store. The drive goes on remembering the newest one, which can then
// be put back as if nothing had happened.
Task<> Witness::keep(pb::Sight sight, bool is_passing) {
  const Semaphore::Permit turn = co_await keeping_.acquire();
  const uint32_t level = std::max(sight_.level(), sight.level());
  if (level > sight_.level()) is_kept_ = false;
  if (!meta::is_as_late(sight_, sight)) {
    sight_ = std::move(sight);
    is_passing_ = is_passing;
    is_kept_ = false;
  }
  sight_.set_level(level);
  if (!is_kept_) is_kept_ = is_passing_ || co_await pool_.keep_note(bytes_of(encode(sight_)));
  changed_.notify_all();
}

Task<pb::ReadReply> ClearedStore::read(pb::ReadRequest request) {
  if (!*cleared_) throw Error(Code::kUnavailable, "the metadata may have gone back in time");
  request.set_needs_copy(needs_copy_);
  co_return co_await store_.read(std::move(request));
}

}  // namespace millpond::node
