#include "tools/restore/receiver.h"

#include <algorithm>

#include "protocol/meta/tenants.h"
#include "runtime/io/task_group.h"
#include "tools/restore/disk_writer.h"
#include "tools/restore/following.h"
#include "tools/restore/history.h"

namespace millpond::restore {
namespace {

constexpr int kNamesPerCall = 500;
constexpr int kMostThreadsPerDisk = 16;
constexpr size_t kMostOwnBases = 4;
// Each note of progress is a commit, so they grow rarer as the copy goes on.
constexpr uint64_t kLeastBetweenNotes = 32 * kMiB;
constexpr uint64_t kMostBetweenNotes = 8 * kGiB;
constexpr Duration kPatienceWithLosses = 2min;
// The managers hear within this time how full the pools and logs are.
constexpr Duration kBetweenRations = 3s;
constexpr uint64_t kRoomForAThread = 64 * kMiB;

pb::ReceivingProgressRequest progress_of(const Wanted& wanted, const pb::BeginReceivingReply& begun,
                                         uint64_t through) {
  pb::ReceivingProgressRequest progress;
  progress.set_name(wanted.disk);
  progress.set_incarnation(begun.incarnation());
  progress.set_through(through);
  return progress;
}

// One that is lost costs only time, and only after an interruption.
Task<> note_progress(admin::Client& admin, pb::ReceivingProgressRequest progress) {
  co_await admin.call(admin::kReceivingProgress, std::move(progress));
}

// 0.9.0 named an image after the disk that it had been restored to, which may have a spare name.
std::optional<pb::RestorePoint> find_in_bucket(bucket::Repository& repository,
                                               const pb::PointName& image) {
  if (auto point = repository.find(image)) return point;
  const std::string tenant(meta::tenant_of(image.disk()));
  for (const pb::PointName& name : repository.names({.tenant = tenant})) {
    if (name.identity() == image.identity()) return repository.find(name);
  }
  return std::nullopt;
}

}  // namespace

Receiver::Receiver(const Means& means, Purpose purpose)
    : means_(means),
      purpose_(purpose),
      slots_(means.threads),
      home_(remote_, means.admin.env(), means.admin) {}

Task<const pb::HeldDisks*> Receiver::look_at_tenant(std::string tenant) {
  if (!tenants_.contains(tenant)) {
    pb::HeldDisksRequest request;
    request.set_tenant(tenant);
    pb::HeldDisks reply = co_await means_.admin.call(admin::kHeldDisks, request);
    for (const pb::HeldDisk& disk : reply.disks()) names_[disk.first_id()] = disk.name();
    tenants_[tenant] = std::move(reply);
  }
  co_return &tenants_.at(tenant);
}

Task<> Receiver::look_at(std::set<std::string> disks) {
  std::erase_if(disks, [this](const std::string& name) { return held_.contains(name); });
  while (!disks.empty()) {
    pb::HeldDisksRequest request;
    while (!disks.empty() && request.names_size() < kNamesPerCall) {
      request.add_names(disks.extract(disks.begin()).value());
    }
    const pb::HeldDisks reply = co_await means_.admin.call(admin::kHeldDisks, request);
    for (const std::string& name : request.names()) held_[name];
    for (const pb::HeldDisk& disk : reply.disks()) hold(disk);
  }
}

// A follower looks again at its next pass, and a promotion cannot.
Task<> Receiver::look_for_losses() {
  Env& env = means_.admin.env();
  for (const Time end = env.now() + kPatienceWithLosses;; co_await env.sleep(500ms)) {
    const auto lost = co_await attempt(means_.admin.call(admin::kLostSnapshots, {}));
    if (!lost && lost.error().code() == Code::kInvalid) co_return;  // a manager of 0.9.0
    if (!lost) throw Error(lost.error());
    lost_names_ = {lost->names().begin(), lost->names().end()};
    if (!lost->may_be_more() || purpose_ == Purpose::kFollow) co_return;
    if (env.now() < end) continue;
    throw Error(Code::kBusy,
                "it is not yet known whether the standbys have lost data: see `millpond status`, "
                "and run this again. `backup promote --as-is` does not wait");
  }
}

void Receiver::hold(pb::HeldDisk disk) {
  for (int i = disk.has_standby() ? disk.snapshots_size() : 0; i-- != 0;) {
    const pb::Snapshot& snapshot = disk.snapshots(i);
    if (lost_names_.contains(disk.name() + "@" + snapshot.name())) {
      lost_[snapshot.layer()] = snapshot.identity();
    }
    if (lost_.contains(snapshot.layer())) disk.mutable_snapshots()->DeleteSubrange(i, 1);
  }
  const std::string name = disk.name();
  held_[name] = std::move(disk);
}

bool Receiver::has_lost_blocks(const pb::HeldDisk& disk) const {
  const std::string& point = disk.standby().snapshot();
  return !lost_.empty() && !point.empty() &&
         std::ranges::count(disk.snapshots(), point, &pb::Snapshot::name) == 0;
}

Task<bool> Receiver::mend_and_promote(std::string disk) {
  pb::PointName name;
  name.set_disk(disk);
  name.set_identity(held(disk)->standby().identity());
  const auto find = [repository = means_.repository, name](const std::stop_token&) {
    return find_in_bucket(*repository, name);
  };
  const std::optional<pb::RestorePoint> point = co_await means_.blocking.run(find);
  if (!point) co_return false;
  const std::vector<Wanted> wanted{{.disk = disk, .point = *point, .takes_over = true}};
  for (const auto& [failed, error] : co_await receive(wanted)) throw Error(error);
  co_return true;
}

void Receiver::forget() {
  held_.clear();
  tenants_.clear();
  names_.clear();
}

std::optional<std::string> Receiver::name_of(uint64_t disk) const {
  const auto found = names_.find(disk);
  return found == names_.end() ? std::nullopt : std::optional(found->second);
}

const pb::HeldDisk* Receiver::held(const std::string& disk) const {
  const auto found = held_.find(disk);
  return found != held_.end() && found->second ? &*found->second : nullptr;
}

std::optional<Receiver::Base> Receiver::find_image(const pb::PointName& image) const {
  const auto place = image_disks_.find(image.identity());
  const pb::HeldDisk* disk = held(place == image_disks_.end() ? image.disk() : place->second);
  if (disk == nullptr) return std::nullopt;
  const auto found =
      std::ranges::find(disk->snapshots(), image.identity(), &pb::Snapshot::identity);
  if (found == disk->snapshots().end()) return std::nullopt;
  return Base{disk->name(), *found, image};
}

// It goes to its own disk, whatever that is called here. An ordinary disk is never changed.
Task<Wanted> Receiver::place_image(pb::RestorePoint image, const std::vector<Wanted>& wanted) {
  const pb::PointName& name = image.name();
  const std::string tenant(meta::tenant_of(name.disk()));
  if (!(co_await look_at_tenant(tenant))->has_tenant() && purpose_ != Purpose::kOneDisk) {
    co_await prepare_tenant(means_.admin, tenant, {meta::first_id_of(image.tenant()), true});
  }
  std::optional<std::string> own = name_of(image.disk_id());
  bool is_name_wanted = false;
  for (const Wanted& each : wanted) {
    if (!each.is_copy && each.point.disk_id() == image.disk_id()) own = each.disk;
    is_name_wanted |= each.disk == name.disk();
  }
  const std::set names{own.value_or(name.disk())};
  co_await look_at(names);
  Wanted place{*names.begin(), image, true};
  image_disks_[name.identity()] = place.disk;
  if (find_image(name)) co_return place;
  const pb::HeldDisk* disk = held(place.disk);
  if (own ? disk != nullptr && !disk->has_standby() : disk != nullptr || is_name_wanted) {
    place.is_copy = own.has_value();
    place.disk = spare_name(name.disk(), place.is_copy ? name.identity() : image.disk_id());
    image_disks_[name.identity()] = place.disk;
    const std::set spare{place.disk};
    co_await look_at(spare);
  }
  co_return place;
}

// An image may itself be a clone. One that the bucket does not have is done without.
Task<> Receiver::add_images(std::vector<Wanted>& wanted) {
  std::set<uint64_t> seen;
  for (const Wanted& each : wanted) image_disks_[each.point.name().identity()] = each.disk;
  for (size_t i = 0; i < wanted.size(); ++i) {
    const pb::PointName image = wanted[i].point.image();
    if (image.identity() == 0 || !seen.insert(image.identity()).second) continue;
    images_.insert(image.identity());
    const std::set names{image.disk()};
    co_await look_at(names);
    if (arrivals_.contains(image.identity()) || find_image(image)) continue;
    const auto find = [repository = means_.repository, image](const std::stop_token&) {
      return find_in_bucket(*repository, image);
    };
    const auto point = co_await attempt(means_.blocking.run(find));
    if (!point && purpose_ != Purpose::kOneDisk) arrivals_[image.identity()].fail(point.error());
    if (!point || !*point) continue;
    Wanted place = co_await place_image(**point, wanted);
    if (purpose_ == Purpose::kOneDisk || find_image(image)) continue;
    wanted.push_back(std::move(place));
    arrivals_[image.identity()];
  }
}

// The best first. The last is no base at all.
std::vector<std::optional<Receiver::Base>> Receiver::bases_for(const Wanted& wanted) const {
  const pb::RestorePoint& point = wanted.point;
  const std::optional<Base> image = find_image(point.image());
  const pb::HeldDisk disk = held_.at(wanted.disk).value_or(pb::HeldDisk());
  std::vector<std::optional<Base>> bases;
  for (const pb::Snapshot& snapshot : disk.snapshots()) {
    // After a reset to another image, the disk must share that one.
    const bool is_it = snapshot.identity() == point.name().identity();
    if (!is_it && image && snapshot.origin().layer() != image->snapshot.layer()) continue;
    bases.emplace_back(Base{disk.name(), snapshot, point.name()})
        ->point.set_identity(snapshot.identity());
  }
  const auto merit = [&](const std::optional<Base>& base) {
    const uint64_t identity = base->snapshot.identity();
    return std::tuple(identity == point.name().identity(), identity == point.base().identity(),
                      identity == disk.standby().identity(), base->snapshot.created());
  };
  std::ranges::sort(bases, std::greater(), merit);
  bases.resize(std::min(bases.size(), kMostOwnBases));
  if (image) bases.push_back(image);
  std::erase_if(bases, [&](const auto& base) { return base->snapshot.size() > point.size(); });
  bases.emplace_back();
  if (disk.standby().receiving().identity() == point.name().identity() ||
      disk.standby().receiving().through() != 0) {
    std::ranges::stable_partition(bases, [&](const std::optional<Base>& base) {
      return (base ? base->snapshot.layer() : 0) == disk.standby().receiving().base();
    });
  }
  return bases;
}

Task<Receiver::Failures> Receiver::receive(std::vector<Wanted> wanted, std::set<uint64_t> images) {
  images_ = std::move(images);
  if (purpose_ == Purpose::kFollow && !wanted.empty()) followed_ = meta::tenant_of(wanted[0].disk);
  std::set<std::string> names;
  for (const Wanted& each : wanted) {
    names.insert(each.disk);
    arrivals_[each.point.name().identity()];
  }
  co_await look_at(std::move(names));
  co_await add_images(wanted);
  std::ranges::stable_sort(wanted, {},
                           [](const Wanted& each) { return each.point.position().number(); });
  Failures failures;
  std::vector<Task<>> tasks;
  for (const Wanted& each : wanted) {
    ++points_left_[each.disk];
    tasks.push_back(settle(each, failures));
  }
  co_await run_all(means_.admin.env(), std::move(tasks));
  co_return failures;
}

Task<> Receiver::settle(const Wanted& wanted, Failures& failures) {
  const Result<> received = co_await attempt(receive_one(wanted));
  const Promise<>& arrival = arrivals_.at(wanted.point.name().identity());
  // Two disks may have one point.
  if (!arrival.is_ready()) received ? arrival.set() : arrival.fail(received.error());
  if (received) co_return;
  failures.emplace(wanted.disk, received.error());
  // Thousands of disks must not each wait out the same outage.
  if (received.error().code() == Code::kUnavailable && ++timeouts_ > means_.threads) {
    throw Error(received.error());
  }
}

Task<> Receiver::receive_one(const Wanted& wanted) {
  const auto image = arrivals_.find(wanted.point.image().identity());
  if (image != arrivals_.end()) co_await image->second.get();
  const Semaphore::Permit turn = co_await turns_[wanted.disk].acquire();
  const Semaphore::Permit slot = co_await slots_.acquire();
  for (const std::optional<Base>& base : bases_for(wanted)) {
    if (co_await try_from(wanted, base)) break;
  }
  if (--points_left_[wanted.disk] == 0 && !images_.contains(wanted.point.name().identity()))
    co_return;
  pb::HeldDisksRequest request;
  request.add_names(wanted.disk);
  const pb::HeldDisks reply = co_await means_.admin.call(admin::kHeldDisks, request);
  for (const pb::HeldDisk& disk : reply.disks()) hold(disk);
}

// False if the bucket cannot give the difference from that base, or it is not offered.
Task<bool> Receiver::try_from(const Wanted& wanted, std::optional<Base> base) {
  pb::BeginReceivingRequest request;
  request.set_name(wanted.disk);
  request.set_identity(wanted.point.name().identity());
  request.set_size(wanted.point.size());
  request.set_host(means_.host);
  if (!wanted.is_copy) request.set_first_id(wanted.point.disk_id());
  if (wanted.tenant_number) request.set_tenant_number(*wanted.tenant_number);
  request.set_follows(followed_);
  request.set_needs_offer(purpose_ == Purpose::kOneDisk);
  const pb::HeldDisk* disk = held(wanted.disk);
  const pb::Standby standby = disk != nullptr ? disk->standby() : pb::Standby();
  request.set_at(standby.identity());
  std::optional<pb::PointName> from;
  if (base) {
    request.set_base(base->disk + "@" + base->snapshot.name());
    request.set_base_identity(base->snapshot.identity());
    from = base->point;
  }
  const pb::Standby::Receiving& partial = standby.receiving();
  if (partial.through() != 0 && partial.identity() != request.identity() &&
      partial.base() == (base ? base->snapshot.layer() : 0) &&
      request.base_identity() != request.identity()) {
    request.set_goes_on_from(partial.identity());
  }
  for (;;) {
    const Result<bool> filled = co_await attempt(fill(wanted, request, from));
    if (filled && *filled) co_return true;
    if (filled) {
      request.clear_goes_on_from();
      co_await means_.admin.env().sleep(kBetweenRations);
      continue;
    }
    // Another attempt would drop what has arrived, and a later point can go on from that.
    if (filled.error().code() != Code::kNotFound || !co_await has_point(wanted.point.name())) {
      throw Error(filled.error());
    }
    if (request.goes_on_from() == 0 && base) co_return false;
    if (request.goes_on_from() == 0) throw Error(filled.error());
    request.clear_goes_on_from();
  }
}

Task<bool> Receiver::has_point(pb::PointName point) {
  return means_.blocking.run([repository = means_.repository, point = std::move(point)](
                                 const std::stop_token&) { return repository->has(point); });
}

// False if it has used the room that it was given, and noted how far it has come.
Task<bool> Receiver::fill(const Wanted& wanted, pb::BeginReceivingRequest request,
                          std::optional<pb::PointName> from) {
  const pb::BeginReceivingReply begun = co_await means_.admin.call(admin::kBeginReceiving, request);
  if (request.goes_on_from() != 0) {
    pb::PointName earlier = wanted.point.name();
    earlier.set_identity(request.goes_on_from());
    co_await copy(wanted, begun, {.from = earlier});
  }
  if (request.base_identity() != request.identity()) {
    const auto reached =
        std::make_shared<std::atomic<uint64_t>>(begun.through() + begun.earlier_through());
    if (begun.earlier_through() != 0) co_await note_reached(wanted, begun, *reached);
    const Result<> copied = co_await attempt(copy(wanted, begun, {from, reached}));
    if (!copied && *reached != 0) co_await attempt(note_reached(wanted, begun, *reached));
    if (!copied && copied.error().code() == Code::kStale) co_return false;
    unwrap(copied);
  }
  co_await finish(wanted, begun.incarnation());
  co_return true;
}

Task<> Receiver::note_reached(const Wanted& wanted, const pb::BeginReceivingReply& begun,
                              uint64_t offset) {
  return note_progress(means_.admin, progress_of(wanted, begun, offset));
}

Task<> Receiver::copy(const Wanted& wanted, const pb::BeginReceivingReply& begun, Pass pass) {
  // What is under way as the room ends is written again.
  const uint64_t room = begun.has_room_bytes() && pass.flushed ? begun.room_bytes() : INT64_MAX;
  const int threads = std::min(
      means_.threads / static_cast<int>(slots_.held()),
      static_cast<int>(std::clamp<uint64_t>(room / kRoomForAThread, 1, kMostThreadsPerDisk)));
  return means_.blocking.run(
      [progress = progress_of(wanted, begun, 0), threads, pass = std::move(pass), uri = begun.uri(),
       point = wanted.point.name(), repository = means_.repository, total = means_.bytes,
       limit = *means_.bytes + room, remote = remote_](const std::stop_token& stop) mutable {
        DiskWriter writer(uri, stop);
        std::atomic<uint64_t> written = 0;
        std::atomic<bool> is_room_used = false;
        uint64_t next_note = kLeastBetweenNotes;
        uint64_t given = pass.flushed ? pass.flushed->load() : 0;
        bucket::Sink sink{.write = {}, .zero = {}, .threads = threads, .start = given};
        sink.write = [&](uint64_t offset, const Bytes& data) {
          if (stop.stop_requested()) throw Error(Code::kUnavailable, "interrupted");
          if (is_room_used) throw Error(Code::kStale, "it must ask for more room");
          writer.write(offset, data);
          written += data.size();
          *total += data.size();
        };
        sink.zero = [&](bucket::Range range) { writer.zero(range.offset, range.length); };
        sink.reached = [&](uint64_t offset) {
          given = offset;
          is_room_used = *total >= limit;
          if (!pass.flushed || written < next_note) return;
          next_note = written + std::min<uint64_t>(written, kMostBetweenNotes);
          writer.flush();
          progress.set_through(offset);
          remote.tell([progress](admin::Client& admin) { return note_progress(admin, progress); });
        };
        try {
          repository->read(point, pass.from, sink);
        } catch (const Error& error) {
          const bool is_buckets = error.code() == Code::kNotFound || error.code() == Code::kDamaged;
          if (!pass.flushed || (!is_buckets && error.code() != Code::kStale)) throw;
          writer.flush();
          *pass.flushed = given;
          throw;
        }
        writer.flush();
      });
}

Task<> Receiver::finish(const Wanted& wanted, uint64_t incarnation) {
  const pb::RestorePoint& point = wanted.point;
  pb::FinishReceivingRequest request;
  request.mutable_intent()->set_id(wanted.finishing_intent);
  request.set_name(wanted.disk);
  request.set_incarnation(incarnation);
  request.set_snapshot(point.snapshot());
  request.set_created(point.created());
  request.set_only_snapshot(wanted.only_snapshot);
  request.set_follows(followed_);
  request.set_replaces_lost(std::ranges::any_of(
      lost_, [&](const auto& each) { return each.second == point.name().identity(); }));
  const pb::HeldDisk* disk = held(wanted.disk);
  request.set_keeps_previous(disk != nullptr && images_.contains(disk->standby().identity()));
  *request.mutable_labels() = point.labels();
  *request.mutable_limits() = point.limits();
  request.set_promotes(purpose_ != Purpose::kFollow && points_left_[wanted.disk] == 1);
  request.set_takes_over(wanted.takes_over);
  if (!wanted.is_copy || wanted.only_snapshot) request.set_point_name(point.name().disk());
  if (!wanted.is_copy) {
    request.set_backed_up_as(point.name().disk());
    request.set_last_number(std::max(wanted.last_number, point.position().number()));
    request.set_is_owned(point.owns_snapshot());
    request.set_is_protected(point.is_protected());
    request.set_resets_on_stop(point.resets_on_stop());
    *request.mutable_ancestry() = ancestry_after(point);
    request.mutable_ancestry()->MergeFrom(wanted.ancestry);
  }
  co_await means_.admin.call(admin::kFinishReceiving, request);
}

}  // namespace millpond::restore
