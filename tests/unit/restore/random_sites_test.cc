// Random histories of three sites and one bucket, against a model that knows the truth. The sites'
// decisions are the product's own: its notices, generations, demotions, expiry and judge.
#include <random>
#include <ranges>

#include "manager/commands/sites.h"
#include "protocol/meta/retention.h"
#include "tools/offsite/expiry.h"
#include "tools/offsite/removal_notes.h"
#include "tools/restore/tenant.h"
#include "unit/bucket/memory_bucket.h"

namespace millpond::restore {
namespace {

using manager::Claim;

constexpr uint64_t kSiteCount = 3;
constexpr uint64_t kDiskCount = 3;

// What one site has of one disk.
struct Local {
  std::optional<pb::Disk> disk;
  std::optional<pb::DiskNotice> notice;
  std::set<uint64_t> snapshots;  // by identity
  uint64_t at = 0;               // the one that has its contents
  std::vector<uint64_t> line{};  // as in Truth, once it has been taken over from

  bool is_standby() const { return disk && disk->has_standby(); }
  bool is_ordinary() const { return disk && !disk->has_standby(); }
  bool is_copy() const { return is_ordinary() && notice && manager::is_of_copy(*notice); }
};

struct Truth {
  uint64_t owner = 0;
  std::vector<uint64_t> line;  // the points that the owner has gone on from, or made
  bool is_gone = false;
  bool may_ask = false;  // a site has written out of turn, or an operator has removed a point
  std::string name;      // in the last of those
};

class RandomHistory {
 public:
  explicit RandomHistory(uint64_t seed, std::map<std::string, int>& counts)
      : random_(seed), counts_(counts) {}

  void step() {
    site_ = 1 + random_() % kSiteCount;
    id_ = (1 + random_() % kDiskCount) << 32;
    if (lost_.contains(site_) && !one_in(10)) return;
    lost_.erase(site_);
    // A clock runs on, or jumps either way.
    clocks_[site_] += one_in(8) ? (static_cast<int64_t>(random_() % 600) - 300) * 60 : 60;
    if (!truths_.contains(id_)) return create();
    constexpr std::array kSteps{
        &RandomHistory::back_up, &RandomHistory::back_up,      &RandomHistory::back_up,
        &RandomHistory::rename,  &RandomHistory::remove,       &RandomHistory::follow,
        &RandomHistory::promote, &RandomHistory::rehearse,     &RandomHistory::demote,
        &RandomHistory::expire,  &RandomHistory::restore_home, &RandomHistory::remove_point,
        &RandomHistory::kill,    &RandomHistory::send_image};
    (this->*kSteps.at(random_() % kSteps.size()))();
  }

  void check() {
    const BucketDisks disks = disks_in(listing());
    for (const auto& [id, truth] : truths_) {
      if (!disks.contains(id)) continue;
      const BucketDisk& disk = disks.at(id);
      if (!disk.newest && !disk.is_removed) {
        ++counts_["refusals"];
        ASSERT_TRUE(truth.may_ask) << disk.newest.error().what();
        ASSERT_THAT(disk.newest.error().what(), testing::HasSubstr("--site"));
        continue;
      }
      ASSERT_EQ(disk.is_removed, truth.is_gone) << "disk " << (id >> 32);
      if (disk.is_removed || newest_left(truth) == 0) continue;
      ASSERT_EQ(disk.newest->name().identity(), newest_left(truth)) << "disk " << (id >> 32);
      const auto has_had_name = [&](const pb::RestorePoint& point) {
        return point.disk_id() != id && !is_removed_image(point) &&
               point.name().disk() == disk.newest->name().disk();
      };
      // A disk that has only an image's point may have any name.
      if (std::ranges::none_of(points_, has_had_name))
        ASSERT_EQ(disk.name, disk.newest->name().disk());
    }
  }

  std::string story;

 private:
  bool one_in(uint64_t count) { return random_() % count == 0; }
  Local& here() { return locals_[{site_, id_}]; }
  Truth& truth() { return truths_[id_]; }
  int64_t now() { return 1'700'000'040 + clocks_[site_]; }

  void tell(const std::string& what) {
    ++counts_[what];
    story += fmt::format("site {} disk {}: {} ({})\n", site_, id_ >> 32, what, here().at);
  }

  uint64_t newest_left(const Truth& truth) const {
    for (const uint64_t identity : std::views::reverse(truth.line)) {
      const auto is_it = [&](const auto& point) { return point.name().identity() == identity; };
      if (std::ranges::any_of(points_, is_it)) return identity;
    }
    return 0;
  }

  Listing listing() { return {points_, {}, repository_.notices()}; }
  // Nothing unless it has a newest point.
  std::optional<BucketDisk> judged() {
    const BucketDisks disks = disks_in(listing());
    if (!disks.contains(id_) || !disks.at(id_).newest) return std::nullopt;
    return disks.at(id_);
  }

  void leave_notice(pb::DiskNotice::Fate fate, Claim claim) {
    Local& local = here();
    local.notice = manager::next_notice(local.notice.value_or(pb::DiskNotice()), site_, *local.disk,
                                        fate, claim, fate == pb::DiskNotice::HELD ? local.at : 0);
    local.notice->set_order(++revision_);
    repository_.add_notices({offsite::notice_from(*local.notice, site_)});
  }

  void create() {
    here().disk.emplace().set_id(id_);
    truth().owner = site_;
    rename();
    back_up();
  }

  void rename() {
    if (here().is_ordinary()) here().disk->set_name(fmt::format("n{}", random_() % 4));
  }

  pb::RestorePoint& add_point(const std::string& name) {
    pb::RestorePoint& point = points_.emplace_back();
    point.mutable_name()->set_disk(name);
    point.mutable_name()->set_identity(++revision_);
    point.set_named_revision(revision_);
    point.set_named_at(now());
    point.set_disk_id(id_);
    point.mutable_position()->set_site(site_);
    return point;
  }

  void back_up() {
    Local& local = here();
    if (!local.is_ordinary() || local.is_copy()) return;
    local.disk->set_snapshots_taken(local.disk->snapshots_taken() + 1);
    pb::RestorePoint& point = add_point(local.disk->name());
    point.set_created(now());
    point.mutable_position()->set_created(now());
    point.mutable_position()->set_number(local.disk->snapshots_taken());
    *point.mutable_ancestry() = local.disk->ancestry();
    point.set_took_over(true);
    point.set_schedule("s");
    point.set_snapshot(meta::scheduled_name("s", now()));
    local.snapshots.insert(local.at = point.name().identity());
    (site_ == truth().owner ? truth().line : local.line).push_back(local.at);
    truth().may_ask |= site_ != truth().owner;
    tell(site_ == truth().owner ? "backup" : "late backup");
    if (site_ != truth().owner) ASSERT_FALSE(judged()) << "it chose between two sites that write";
  }

  // For a clone, under a name that the disk may have lost since.
  void send_image() {
    if (!here().notice && !here().disk) return;
    if (newest_left(truth()) == 0 || !one_in(3)) return;
    add_point(fmt::format("n{}", random_() % 4));
    tell("image");
  }

  void remove() {
    Local& local = here();
    if (!local.disk || !one_in(2)) return;
    if (!local.is_standby()) leave_notice(pb::DiskNotice::REMOVED, Claim::kAsBefore);
    truth().is_gone |= site_ == truth().owner && !local.is_standby();
    local = {.disk = {}, .notice = local.notice, .snapshots = {}};
    tell("removal");
  }

  // As a manager finishes receiving it.
  void receive(const BucketDisk& from, const pb::RestorePoint& point) {
    Local& local = here();
    const Wanted wanted = wanted_at(site_, from, from.name, point, false);
    pb::Disk& disk = local.disk ? *local.disk : local.disk.emplace();
    disk.set_id(id_);
    disk.set_name(point.name().disk());
    for (const auto& each : ancestry_after(point)) meta::advance(*disk.mutable_ancestry(), each);
    for (const auto& each : wanted.ancestry) meta::advance(*disk.mutable_ancestry(), each);
    const uint64_t given = local.notice ? local.notice->last_number() : 0;
    disk.set_snapshots_taken(std::max({disk.snapshots_taken(), wanted.last_number, given}) + 1);
    pb::Standby& standby = *disk.mutable_standby();
    standby.set_snapshot(point.snapshot());
    standby.set_identity(local.at = point.name().identity());
    standby.set_created(point.created());
    standby.set_was_received(true);
    local.snapshots.insert(local.at);
  }

  bool catch_up() {
    const auto disk = judged();
    Local& local = here();
    if (local.is_ordinary() || !disk || disk->is_removed || newest_left(truth()) == 0) return false;
    pb::HeldDisk standby;
    if (local.disk) *standby.mutable_standby() = local.disk->standby();
    if (local.disk) *standby.mutable_ancestry() = local.disk->ancestry();
    if (!is_past_newest(standby, *disk)) receive(*disk, *disk->newest);
    const std::vector<uint64_t>& line = truth().line;
    const auto place = std::ranges::find(line, local.at);
    // One that is not in the line has been passed over by a takeover, and removed since.
    EXPECT_TRUE(place >= std::ranges::find(line, newest_left(truth()))) << "a standby is behind";
    if (place == line.end()) truth().line.push_back(local.at);
    return true;
  }

  void follow() {
    const std::vector<uint64_t> line = truth().line;
    if (catch_up()) tell("follow");
    truth().line = line;
  }

  void make_ordinary(const BucketDisk& disk, Claim claim) {
    here().disk->clear_standby();
    meta::raise_generation(*here().disk->mutable_ancestry(), site_,
                           disk.verdict.generation_at(site_));
    leave_notice(pb::DiskNotice::HELD, claim);
  }

  void promote() {
    if (!catch_up()) return;
    make_ordinary(judged().value(), Claim::kTakesOver);
    std::vector<uint64_t>& line = truth().line;
    truth().may_ask |= newest_left(truth()) != here().at;
    locals_[{truth().owner, id_}].line = line;
    line.erase(std::ranges::find(line, here().at) + 1, line.end());
    earlier_owners_[id_].insert(std::exchange(truth().owner, site_));
    tell("promotion");
  }

  void rehearse() {
    const auto disk = judged();
    if (here().disk || !disk || disk->is_removed || site_ == truth().owner) return;
    if (newest_left(truth()) == 0) return;
    receive(*disk, *disk->newest);
    make_ordinary(*disk, Claim::kNone);
    tell("rehearsal");
  }

  void restore_home() {
    const auto disk = judged();
    if (here().disk || !disk || !truth().is_gone || site_ != truth().owner) return;
    const pb::RestorePoint& point = disk->points[random_() % disk->points.size()];
    if (is_removed_image(point) || std::ranges::count(truth().line, point.name().identity()) == 0) {
      return;
    }
    receive(*disk, point);
    make_ordinary(*disk, Claim::kTakesOver);
    truth().is_gone = false;
    tell("restore at home");
    back_up();
  }

  void demote() {
    Local& local = here();
    const BucketDisks disks = disks_in(listing());
    if (!local.is_ordinary() || !disks.contains(id_)) return;
    const BucketDisk& disk = disks.at(id_);
    const Demotion demotion = demotion_at(site_, local.snapshots, disk.points, disk.notices, 0);
    leave_notice(pb::DiskNotice::GIVEN_UP, demotion.withdraws ? Claim::kNone : Claim::kAsBefore);
    meta::raise_generation(*local.disk->mutable_ancestry(), site_, demotion.generation);
    local.disk->mutable_standby()->set_snapshot("unsent");
    tell(demotion.withdraws ? "withdrawal" : "demotion");
    if (demotion.withdraws) return give_back();
    if (demotion.sent == local.at) {
      ASSERT_THAT(truth().line, testing::Contains(local.at)) << "it took unsent writes for sent";
    }
  }

  // To an earlier owner that still has the disk, with all that it has written meanwhile.
  void give_back() {
    ASSERT_EQ(site_, truth().owner);
    const uint64_t holder = disks_in(listing()).at(id_).verdict.holder;
    const Local& local = locals_[{holder, id_}];
    ASSERT_THAT(earlier_owners_[id_], testing::Contains(holder));
    ASSERT_TRUE(local.is_ordinary() && !local.is_copy());
    truth().owner = holder;
    truth().line = local.line;
  }

  void expire() {
    pb::Schedule schedule;
    schedule.mutable_settings()->set_schedule("s");
    schedule.mutable_settings()->mutable_keep_backups()->set_last(1);
    Points going = offsite::expired_by_schedules(points_, {schedule}, site_);
    bucket::spare_newest(going, points_, repository_.notices());
    std::map<uint64_t, uint64_t> newest;
    for (const auto& [id, truth] : truths_) newest[id] = newest_left(truth);
    for (const pb::RestorePoint& point : going) erase_point(point.name().identity());
    if (!going.empty()) tell("expiry");
    for (const auto& [id, truth] : truths_) {
      if (!truth.may_ask) ASSERT_EQ(newest_left(truth), newest[id]) << "the newest has expired";
    }
  }

  void erase_point(uint64_t identity) {
    std::erase_if(points_, [&](const auto& each) { return each.name().identity() == identity; });
  }

  void remove_point() {
    if (!one_in(4) || newest_left(truth()) == 0) return;
    erase_point(newest_left(truth()));
    truth().may_ask = true;
    tell("backup rm");
  }

  void kill() {
    if (one_in(3)) lost_.insert(site_);
  }

  std::mt19937_64 random_;
  std::map<std::string, int>& counts_;
  uint64_t site_ = 0;  // these two of the present step
  uint64_t id_ = 0;
  int64_t revision_ = 1;
  std::map<uint64_t, int64_t> clocks_;
  std::set<uint64_t> lost_;
  std::map<std::pair<uint64_t, uint64_t>, Local> locals_;
  std::map<uint64_t, Truth> truths_;
  std::map<uint64_t, std::set<uint64_t>> earlier_owners_;
  Points points_;
  bucket::Objects objects_;
  bucket::Repository repository_{std::make_shared<bucket::MemoryStore>(objects_)};
};

TEST(RandomSites, GiveWhatTheModelSaysOrNameTheChoice) {
  const char* more = std::getenv("SITE_HISTORIES");
  const uint64_t histories = more != nullptr ? std::stoull(more) : 200;
  std::map<std::string, int> counts;
  for (uint64_t seed = 0; seed < histories; ++seed) {
    RandomHistory history(seed, counts);
    for (int step = 0; step < 200; ++step) {
      history.step();
      if (!HasFailure()) history.check();
      ASSERT_FALSE(HasFailure()) << "seed " << seed << "\n" << history.story;
    }
  }
  EXPECT_THAT(counts, testing::SizeIs(13)) << "each kind of step, and a refusal, has come up";
}

}  // namespace
}  // namespace millpond::restore
