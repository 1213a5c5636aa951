#include <deque>

#include "tools/bucket/expiry.h"
#include "unit/bucket/memory_bucket.h"
#include "unit/known_bug.h"

namespace millpond::bucket {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class BucketTest : public testing::Test, public MemoryBucket {
 protected:
  // Backs up a snapshot with one change.
  const Snapshot& add(const std::string& disk, const Snapshot* base, Range change,
                      uint64_t size = kMiB) {
    Snapshot& made = snapshots.emplace_back(disk, snapshots.size() + 1, size, base);
    back_up(*repository, made.change(change.offset, change.length));
    return made;
  }

  struct Cost {
    uint64_t requests;
    uint64_t bytes;
  };
  Cost cost_of(const std::function<void()>& work) {
    objects.requests = objects.moved_bytes = 0;
    work();
    return {objects.requests, objects.moved_bytes};
  }

  // Holds up a process before its first request at which `when` holds, while `meanwhile` runs.
  static Gate pause(const std::function<bool(bool is_change)>& when,
                    const std::function<void()>& meanwhile) {
    const auto state = std::make_shared<std::pair<std::mutex, bool>>();
    return [=](const auto& request, bool is_change) {
      auto& [mutex, has_paused] = *state;
      const std::lock_guard lock(mutex);
      if (!has_paused && when(is_change)) {
        has_paused = true;
        meanwhile();
      }
      request();
    };
  }

  // From this state each time, has `meanwhile` come before each request of `work` in turn.
  void at_every_request(const std::function<void(Repository&)>& work,
                        const std::function<void()>& meanwhile,
                        const std::function<void(const Result<>&)>& check, bool has_keys = true) {
    const auto before = objects.all;
    for (int requests = 0, left = -1; left < 0 && !HasFailure(); ++requests) {
      SCOPED_TRACE(requests);
      objects.all = before;
      left = requests;
      const Gate gate = pause([&](bool) { return --left < 0; }, meanwhile);
      const Result<> outcome =
          outcome_of([&] { work(*(has_keys ? open(gate) : without_keys(gate))); });
      if (left < 0) check(outcome);
    }
  }

  std::unique_ptr<Repository> repository = open();
  std::deque<Snapshot> snapshots;
};

TEST_F(BucketTest, AnImageIsStoredOnceAndACloneCostsItsChange) {
  const Snapshot& image = add("golden", nullptr, {0, 9 * kMiB}, 10 * kMiB);
  const Cost written = cost_of([&] { add("acme:desk", &image, {kMiB, 20 * kKiB}, 10 * kMiB); });
  EXPECT_LE(written.requests, 16);
  EXPECT_LT(written.bytes, 21 * kKiB + 256);
  const Snapshot& clone = snapshots.back();
  EXPECT_LT(cost_of([&] { EXPECT_TRUE(restores(*open(), clone, &image)); }).bytes, 21 * kKiB);
  EXPECT_TRUE(restores(*open(), clone));
}

TEST_F(BucketTest, ADiskOfATebibyteCostsItsChange) {
  Snapshot large("large", 1, 0);
  large.point.set_size(kTiB);
  const Source source{{{0, kTiB / 2, true}, {kTiB - kMiB, kMiB}},
                      [](auto /*ranges*/, std::span<uint8_t> to) { std::ranges::fill(to, 'x'); }};
  const Cost cost = cost_of([&] { repository->write(large.point, key_of("large"), source); });
  EXPECT_LE(cost.requests, 10);
  EXPECT_LT(cost.bytes, 2 * kKiB);
  std::map<uint64_t, std::string> given;
  open()->read(large.name(), {}, {[&](uint64_t at, Bytes data) { given[at] = data.text(); }});
  EXPECT_TRUE((given == decltype(given){{kTiB - kMiB, std::string(kMiB, 'x')}}));
}

TEST_F(BucketTest, NoObjectShowsADisksBytes) {
  const Snapshot& first = add("d", nullptr, {0, kMiB});
  const Snapshot& second = add("d", &first, {0, kKiB});
  for (const auto& [name, object] : objects.all) {
    for (const Snapshot* each : {&first, &second}) {
      EXPECT_FALSE(object.content.text().contains(each->content.substr(100, 16))) << name;
    }
  }
}

TEST_F(BucketTest, AnInterruptedBackupIsNotListedAndGoesOn) {
  Snapshot snapshot("d", 1, 17 * kMiB);
  snapshot.change(0, 17 * kMiB);
  const auto before = objects.all;
  size_t most_packs = 0;
  for (int requests = 0;; ++requests) {
    objects.all = before;
    if (outcome_of([&] { back_up(*open(crash_after(requests)), snapshot); })) break;
    if (!objects.names("points/").empty()) continue;
    EXPECT_THAT(open()->list(), IsEmpty());
    most_packs = std::max(most_packs, objects.names("packs/").size());
    const uint64_t stored = round_down(objects.bytes(), kMiB);
    open()->prune();
    std::atomic<uint64_t> read = 0;
    open()->write(snapshot.point, key_of("d"), snapshot.source(&read));
    EXPECT_EQ(read, 17 * kMiB - stored);
    EXPECT_TRUE(restores(*open(), snapshot));
  }
  EXPECT_EQ(most_packs, 3);
}

TEST_F(BucketTest, AnInterruptedRestoreGoesOn) {
  const Snapshot& snapshot = add("d", nullptr, {0, 17 * kMiB}, 17 * kMiB);
  std::string disk;
  Sink sink{.write = [&](uint64_t /*offset*/, Bytes data) { disk += data.text(); }, .threads = 1};
  sink.reached = [&](uint64_t offset) {
    sink.start = offset;
    throw Error(Code::kIo, "interrupted");
  };
  int tries = 1;
  while (!outcome_of([&] { open()->read(snapshot.name(), {}, sink); })) ASSERT_LE(++tries, 4);
  EXPECT_EQ(tries, 4);
  EXPECT_TRUE(disk == snapshot.content);
}

TEST_F(BucketTest, ExpiryKeepsTheRoomBoundedWithNoNewFullBackup) {
  constexpr uint64_t kDaily = 160 * kKiB;
  add("d", nullptr, {0, kMiB});
  for (uint64_t day = 1; day < 60; ++day) {
    add("d", &snapshots.back(), {day * day * 4099 % (kMiB - kDaily), kDaily});
    if (day < 3) continue;
    repository->remove({snapshots[day - 3].name()});
    objects.now += kEightDays / 8;
    repository->prune();
    ASSERT_LT(objects.bytes(), kMiB * 4 / 3 + 2 * kDaily);
    ASSERT_THAT(objects.names("points/"), SizeIs(3));
    ASSERT_TRUE(restores(*repository, snapshots[day]));
  }
  // A second site that has fallen behind still gets a difference.
  for (const int day : {0, 30, 55, 56})
    EXPECT_TRUE(restores(*open(), snapshots[59], &snapshots[day]));
}

TEST_F(BucketTest, ARestoreAfterTwoHundredPointsFetchesOnlyPacksInUse) {
  add("d", nullptr, {0, kMiB / 2}, kMiB / 2);
  for (int day = 0; day < 200; ++day)
    add("d", &snapshots.back(), {day % 2 * kMiB / 4, kMiB / 4}, kMiB / 2);
  EXPECT_LT(cost_of([&] { EXPECT_TRUE(restores(*open(), snapshots.back())); }).bytes, 600 * kKiB);
}

TEST_F(BucketTest, OfAPackThatIsMostlyWrittenOverOnlyTheRestIsFetched) {
  const Snapshot& first = add("d", nullptr, {0, 4 * kMiB}, 4 * kMiB);
  const std::string pack = objects.names("packs/")[0];
  Snapshot second("d", 2, 4 * kMiB, &first);
  back_up(*repository,
          second.change(0, kMiB + 1, true).change(kMiB + 100'000, 3 * kMiB - 100'000, true));
  EXPECT_LT(cost_of([&] { EXPECT_TRUE(restores(*open(), second)); }).bytes, 130 * kKiB);
  objects.all[pack].content = objects.all[pack].content.slice(0, kMiB + 90'000);
  EXPECT_TRUE(fails(Code::kDamaged, pack, [&] { restores(*open(), second); }));
}

TEST_F(BucketTest, ScatteredChangesAreRestoredInLongWrites) {
  constexpr uint64_t kSize = 26 * kMiB;
  Snapshot second("d", 2, kSize, &add("d", nullptr, {0, kSize}, kSize));
  for (uint64_t offset = 0; offset < kSize; offset += 64 * kKiB) second.change(offset, kBlockBytes);
  back_up(*repository, second);
  EXPECT_TRUE(restores(*open(), second));
  std::atomic<int> writes = 0;
  open()->read(second.name(), {}, {[&](uint64_t /*offset*/, Bytes /*data*/) { ++writes; }});
  EXPECT_LE(writes, 10);
}

TEST(BucketExpiry, CountsEachDiskAndSiteApartAndSparesImages) {
  Points all;
  const auto add = [&](const char* disk, uint64_t site, int image = -1) {
    pb::RestorePoint point = Snapshot(disk, all.size() + 1, 0).point;
    point.mutable_position()->set_site(site);
    if (image >= 0) *point.mutable_image() = all[image].name();
    all.push_back(point);
  };
  add("os", 1);
  add("os", 1);
  add("golden", 1, 0);
  add("golden", 1, 1);
  add("desk", 2, 2);
  add("desk", 1, 3);
  add("desk", 1, 3);
  pb::Retention keep;
  keep.set_last(1);
  std::vector<pb::PointName> going;
  for (const pb::RestorePoint& each : expired_points(all, keep)) going.push_back(each.name());
  EXPECT_THAT(going, SizeIs(3));
  EXPECT_THAT(spare_images(going, all), SizeIs(2));
  ASSERT_THAT(going, SizeIs(1));
  EXPECT_EQ(going[0].identity(), 6);
}

TEST(BucketExpiry, CountsByTheDiskAndNotByItsNameOrTheClock) {
  Points all;
  for (const auto& [id, number] : {std::pair(1, 1), std::pair(2, 2), std::pair(2, 1)}) {
    pb::RestorePoint& point = all.emplace_back(Snapshot("db", all.size() + 1, 0).point);
    point.set_disk_id(id);
    point.mutable_position()->set_number(number);
  }
  pb::Retention keep;
  keep.set_last(1);
  EXPECT_THAT(expired_points(all, keep), IsEmpty());
}

TEST_F(BucketTest, ARemovedImageStaysStoredOnceForItsClones) {
  const Snapshot& image = add("golden", nullptr, {0, kMiB});
  const Snapshot& one = add("one", &image, {0, kMiB / 2});
  const Snapshot& two = add("two", &image, {0, kKiB});
  repository->remove({image.name()});
  EXPECT_EQ(repository->prune().written_bytes, 0);
  EXPECT_TRUE(restores(*open(), one) && restores(*open(), two, &one));
  repository->remove({two.name()});
  repository->prune();
  EXPECT_LT(objects.bytes(), kMiB + 4 * kKiB);
  EXPECT_TRUE(restores(*open(), one));
}

TEST_F(BucketTest, ABackupWhoseBaseExpiresIsWholeOrFails) {
  const Snapshot& base = add("d", nullptr, {0, kMiB});
  Snapshot next("d", 2, kMiB, &base);
  next.change(0, kMiB / 2);
  at_every_request([&](Repository& own) { back_up(own, next); },
                   [&] {
                     open()->remove({base.name()});
                     open()->prune();
                   },
                   [&](const Result<>& outcome) {
                     ASSERT_EQ(outcome.has_value(), open()->has(next.name()));
                     EXPECT_TRUE(!outcome || restores(*open(), next));
                   });
}

TEST_F(BucketTest, ABackupThatIsPausedForAWeekIsWholeOrFails) {
  Snapshot snapshot("d", 1, kMiB);
  snapshot.change(0, kMiB);
  for (const bool is_overtaken : {false, true}) {
    std::erase_if(objects.all, [](const auto& each) { return !each.first.starts_with("keys/"); });
    at_every_request([&](Repository& own) { back_up(own, snapshot); },
                     [&] {
                       if (is_overtaken) {
                         back_up(*open(), snapshot);
                         open()->remove({snapshot.name()});
                       }
                       for (int week = 0; week < 2; ++week) {
                         objects.now += kEightDays;
                         open()->prune();
                       }
                     },
                     [&](const Result<>& outcome) {
                       const bool is_listed = open()->has(snapshot.name());
                       EXPECT_TRUE(is_overtaken || is_listed == outcome.has_value());
                       EXPECT_TRUE(!is_listed || restores(*open(), snapshot));
                     });
  }
}

TEST_F(BucketTest, APruningThatIsPausedHarmsNeitherAnotherNorABackup) {
  const Snapshot& first = add("d", nullptr, {0, kMiB});
  const Snapshot& second = add("d", &first, {0, 200 * kKiB});
  const Snapshot& third = add("d", &second, {200 * kKiB, 200 * kKiB});
  Snapshot fourth("d", 4, kMiB, &third);
  fourth.change(0, 200 * kKiB);
  repository->remove({second.name()});
  for (const bool is_overtaken : {false, true}) {
    const auto before = objects.all;
    at_every_request([](Repository& own) { own.prune(); },
                     [&] {
                       back_up(*open(), fourth);
                       open()->remove({is_overtaken ? first.name() : third.name()});
                       if (is_overtaken) open()->prune();
                     },
                     [&](const Result<>& outcome) {
                       EXPECT_TRUE(outcome || outcome.error().code() == Code::kBusy);
                       EXPECT_TRUE(restores(*open(), fourth));
                       open()->prune();
                       EXPECT_TRUE(restores(*open(), fourth));
                     });
    objects.all = before;
  }
}

// One of the two lacks the key, so they disagree on what is to be kept.
TEST_F(BucketTest, APruningThatHasLostItsRoundChangesNothing) {
  const Snapshot& first = add("d", nullptr, {0, kMiB});
  const Snapshot& second = add("d", &first, {0, kMiB / 2});
  repository->remove({first.name()});
  const auto start = objects.all;
  for (const bool loser_merges : {false, true}) {
    objects.all = start;
    std::vector<std::string> deleted_late;
    const auto take_over = [&] {
      const auto before = objects.all;
      (loser_merges ? without_keys() : open())->prune();
      for (const auto& each : before) {
        if (objects.all.insert(each).second) deleted_late.push_back(each.first);
      }
    };
    const auto check = [&](const Result<>& /*outcome*/) {
      for (const std::string& name : std::exchange(deleted_late, {})) objects.all.erase(name);
      EXPECT_TRUE(restores(*open(), second));
    };
    at_every_request([](Repository& own) { own.prune(); }, take_over, check, loser_merges);
  }
}

TEST_F(BucketTest, AnInterruptedPruningIsFinishedByTheNext) {
  const Snapshot& first = add("d", nullptr, {0, kMiB});
  const Snapshot& second = add("d", &first, {0, kMiB / 2});
  repository->remove({first.name()});
  const auto before = objects.all;
  for (int requests = 0; !outcome_of([&] { open(crash_after(requests))->prune(); }); ++requests) {
    ASSERT_TRUE(restores(*open(), second));
    open()->prune();
    ASSERT_TRUE(restores(*open(), second));
    ASSERT_LT(objects.bytes(), kMiB + 4 * kKiB);
    objects.all = before;
  }
}

TEST_F(BucketTest, ARestoreAndAVerificationFollowDataThatPruningMoves) {
  const Snapshot& first = add("d", nullptr, {0, kMiB});
  const Snapshot& second = add("d", &first, {0, kMiB / 2});
  at_every_request(
      [&](Repository& own) {
        EXPECT_THAT(own.verify().faults, IsEmpty());
        EXPECT_TRUE(restores(own, second));
      },
      [&] {
        open()->remove({first.name()});
        open()->prune();
      },
      [](const Result<>& outcome) { EXPECT_TRUE(outcome); });
}

TEST_F(BucketTest, EveryDamagedOrSwappedObjectIsNamed) {
  const Snapshot& first = add("d", nullptr, {0, kMiB / 4});
  const Snapshot& second = add("d", &first, {kMiB / 4, kMiB / 4});
  const Snapshot& last = add("d", &second, {kMiB / 2, kKiB});
  objects.all.erase(objects.names("keys/acme")[0]);
  const auto sound = objects.all;
  for (const auto& [name, object] : sound) {
    const Bytes& content = object.content;
    std::vector<Bytes> wrong{{}, content.slice(0, 8), content.slice(0, content.size() - 1)};
    for (size_t at = 0; at < content.size(); at += 5 + at / 2) {
      wrong.emplace_back(Bytes::copy(content)).mutable_data()[at] ^= 1;
    }
    for (const auto& [other_name, other] : sound) {
      if (other_name != name) wrong.push_back(other.content);
    }
    for (const Bytes& each : wrong) {
      objects.all[name].content = each;
      ASSERT_TRUE(fails(Code::kDamaged, name, [&] {
        for (const auto& fault : open()->verify().faults)
          throw Error(Code::kDamaged, "{}", fault.what);
      })) << name;
      if (name.starts_with("points/")) continue;
      ASSERT_TRUE(fails(Code::kDamaged, name, [&] { restores(*open(), last); }));
    }
    objects.all = sound;
  }
}

TEST_F(BucketTest, ANewestPointThatHasLostItsRecordIsAFaultUntilItIsRemoved) {
  for (const uint64_t bytes : {uint64_t{0}, kKiB, kMiB}) {
    for (const bool is_merged : {false, true}) {
      const std::string disk = fmt::format("d{}-{}", bytes, is_merged);
      const Snapshot& first = add(disk, nullptr, {0, kMiB});
      const Snapshot& last = add(disk, &first, {0, bytes});
      if (is_merged) repository->remove({first.name()});
      repository->prune();
      const std::string record = objects.names("points/default/" + disk + "/").back();
      objects.all.erase(record);
      const Verified verified = open()->verify();
      ASSERT_THAT(verified.faults, SizeIs(1)) << disk;
      EXPECT_THAT(verified.faults[0].what, HasSubstr(record));
      ASSERT_THAT(verified.faults[0].points, SizeIs(1));
      EXPECT_EQ(verified.faults[0].points[0].identity(), last.name().identity());
      repository->remove(repository->lost_names({.disk = disk}));
      EXPECT_THAT(open()->verify().faults, IsEmpty());
    }
  }
}

TEST_F(BucketTest, AnInterruptedBackupIsNoFault) {
  for (const uint64_t bytes : {kKiB, kMiB}) {
    Snapshot snapshot("d", bytes, kMiB);
    snapshot.change(0, bytes);
    for (int requests = 0; !outcome_of([&] { back_up(*open(crash_after(requests)), snapshot); });
         ++requests) {
      ASSERT_THAT(open()->verify().faults, IsEmpty()) << requests;
      ASSERT_THAT(open()->lost_names({}), IsEmpty());
    }
  }
}

TEST_F(BucketTest, EveryMissingObjectIsNamedWithThePointsThatNeedIt) {
  const Snapshot& first = add("d", nullptr, {0, kMiB});
  const auto of_first = objects.all;
  const Snapshot& second = add("d", &first, {0, kKiB});
  add("other", nullptr, {0, kKiB});
  for (const auto& [name, object] : of_first) {
    if (name.starts_with("keys/")) continue;
    objects.all.erase(name);
    const Verified verified = repository->verify();
    if (name.starts_with("points/")) {
      EXPECT_THAT(verified.missing_records, ElementsAre(name));
      EXPECT_THAT(verified.faults, SizeIs(1));
    } else {
      // Of a layer's name, only its id is found elsewhere.
      const std::string known =
          name.starts_with("packs/") ? name : name.substr(name.rfind('/'), 18);
      ASSERT_THAT(verified.faults, SizeIs(1));
      EXPECT_THAT(verified.faults[0].what, HasSubstr(known));
      EXPECT_THAT(verified.faults[0].points, SizeIs(2));
      EXPECT_TRUE(fails(Code::kDamaged, known, [&] { restores(*open(), second); }));
    }
    objects.all[name] = object;
  }
}

TEST_F(BucketTest, PruningMakesNoDamageWorse) {
  const Snapshot& first = add("d", nullptr, {0, kMiB});
  const Snapshot& second = add("d", &first, {0, 200 * kKiB});
  const Snapshot& third = add("d", &second, {0, kMiB / 2});
  repository->remove({first.name()});
  repository->prune();
  repository->remove({second.name()});
  const auto sound = objects.all;
  for (const auto& [name, object] : sound) {
    for (const bool is_missing : {false, true}) {
      objects.all = sound;
      objects.all[name].content = Bytes::copy("8 bytes!");
      if (is_missing) objects.all.erase(name);
      const Result<> pruned = outcome_of([&] { open()->prune(); });
      EXPECT_TRUE(pruned || pruned.error().code() == Code::kDamaged) << name;
      if (!name.starts_with("rounds/")) objects.all[name] = object;
      EXPECT_TRUE(outcome_of([&] { EXPECT_TRUE(restores(*open(), third)); })) << name;
    }
  }
}

TEST_F(BucketTest, NoPointIsRecordedWithoutItsKey) {
  add("acme:d", nullptr, {0, kKiB});
  objects.all.clear();
  // Another site's key of the same tenant and number is no help.
  without_keys()->store_keys({2}, tenant_keys(2));
  EXPECT_TRUE(fails(Code::kNoKey, "lacks the key", [&] { add("acme:d", nullptr, {0, kKiB}); }));
  EXPECT_THAT(objects.names("points/"), IsEmpty());
  repository->store_keys(kMaster, tenant_keys());
  const Snapshot& later = add("acme:d", nullptr, {0, kKiB});
  EXPECT_TRUE(restores(*open(), later));
}

TEST_F(BucketTest, NoPointIsWrittenOnOneThatLacksAnObject) {
  const Snapshot& old = add("golden", nullptr, {0, kMiB});
  const Snapshot& image = add("golden", &old, {0, 200 * kKiB});
  repository->remove({old.name()});
  repository->prune();
  const Snapshot& first = add("acme:d", &image, {100 * kKiB, 200 * kKiB});
  Snapshot second("acme:d", 9, kMiB, &first);
  second.change(0, kKiB);
  const auto sound = objects.all;
  for (const auto& [name, object] : sound) {
    objects.all = sound;
    objects.all.erase(name);
    const bool is_needed = !outcome_of([&] { restores(*open(), first); });
    EXPECT_EQ(static_cast<bool>(fails(Code::kStale, "", [&] { back_up(*repository, second); })),
              is_needed)
        << name;
  }
}

Bytes with_a_bad_block(const Bytes& content) {
  Bytes damaged = Bytes::copy(content);
  damaged.mutable_data()[content.size() / 2] ^= 1;
  return damaged;
}

void rot(Objects::Object& object) {
  object.etag = etag_of(object.content);
  object.content = with_a_bad_block(object.content);
}

TEST_F(BucketTest, NoPointIsWrittenOnAnObjectThatHasChangedOrWasFoundDamaged) {
  const Snapshot& old = add("golden", nullptr, {0, kMiB});
  const Snapshot& image = add("golden", &old, {0, 200 * kKiB});
  repository->remove({old.name()});
  repository->prune();
  const Snapshot& first = add("acme:d", &image, {100 * kKiB, 200 * kKiB});
  const Snapshot& second = add("acme:d", &first, {0, kKiB});
  const Snapshot& third = add("acme:d", &second, {kMiB / 2, 200 * kKiB});
  Snapshot next("acme:d", 9, kMiB, &third);
  next.change(0, kKiB);
  const auto sound = objects.all;
  for (const auto& [name, object] : sound) {
    if (!name.starts_with("packs/") && !name.starts_with("layers/")) continue;
    for (const std::string_view harm : {"changed", "cut", "rotten"}) {
      objects.all = sound;
      Objects::Object& harmed = objects.all[name];
      rot(harmed);
      if (harm == "changed") harmed.etag.reset();
      if (harm == "cut") harmed.content = object.content.slice(0, object.content.size() - 1);
      if (harm == "rotten") open()->verify();
      EXPECT_TRUE(fails(Code::kStale, name, [&] { back_up(*repository, next); })) << harm;
      harmed = object;
      back_up(*repository, next);
      EXPECT_THAT(objects.names("suspect/"), IsEmpty());
    }
  }
}

TEST_F(BucketTest, BackingUpAgainReplacesWhatIsDamagedAndMendsTheClones) {
  const Snapshot& image = add("golden", nullptr, {0, kMiB});
  const std::vector harmed{objects.names("packs/")[0], objects.names("layers/")[0]};
  const Snapshot& clone = add("acme:d", &image, {0, kKiB});
  for (const std::string& name : harmed) {
    rot(objects.all[name]);
    EXPECT_THAT(open()->verify().faults, SizeIs(1));
    back_up(*repository, image);
    EXPECT_TRUE(restores(*open(), clone));
  }
}

TEST_F(BucketTest, BackupsComeUponRotThatNoListingShows) {
  const Snapshot& first = add("d", nullptr, {0, kMiB});
  const std::string pack = objects.names("packs/")[0];
  rot(objects.all[pack]);
  // It is large enough to read both of the older objects.
  Snapshot second("d", 2, 0, &first);
  second.point.set_size(kGiB);
  const Source source{{{kMiB, 128 * kMiB}},
                      [](auto /*ranges*/, std::span<uint8_t> to) { std::ranges::fill(to, 0); }};
  EXPECT_TRUE(
      fails(Code::kStale, pack, [&] { repository->write(second.point, key_of("d"), source); }));
  EXPECT_FALSE(repository->is_whole(first.name()));
}

TEST_F(BucketTest, ACopyWithOtherETagsIsReadOnce) {
  const Snapshot* last = &add("d", nullptr, {0, kMiB});
  for (auto& [name, object] : objects.all) object.etag = "copied";
  EXPECT_GT(cost_of([&] { last = &add("d", last, {0, kKiB}); }).bytes, kMiB);
  EXPECT_LT(cost_of([&] { last = &add("d", last, {0, kKiB}); }).bytes, 8 * kKiB);
  EXPECT_TRUE(restores(*open(), *last));
}

TEST_F(BucketTest, ALongBackupFailsIfAPackIsLostMeanwhile) {
  const Snapshot& first = add("d", nullptr, {0, 10 * kMiB}, 10 * kMiB);
  Snapshot second("d", 2, 10 * kMiB, &first);
  second.change(0, 9 * kMiB);
  const auto before = objects.all;
  for (const bool is_of_base : {false, true}) {
    objects.all = before;
    const auto has_its_layer = [&](bool) { return objects.names("layers/").size() == 2; };
    const auto lose_packs = [&] {
      for (const std::string& name : objects.names("packs/")) {
        if (before.contains(name) == is_of_base) objects.all.erase(name);
      }
    };
    const auto back_it_up = [&] { back_up(*open(pause(has_its_layer, lose_packs)), second); };
    EXPECT_TRUE(fails(Code::kStale, "while it was written", back_it_up)) << is_of_base;
  }
}

TEST_F(BucketTest, APointThatHasLostALayerIsNoBaseForADifference) {
  const Snapshot& held = add("d", nullptr, {0, kKiB});
  objects.all.erase(objects.names("layers/")[0]);
  const Snapshot& later = add("d", nullptr, {0, 2 * kKiB});
  EXPECT_TRUE(fails(Code::kNotFound, "has no", [&] { restores(*open(), later, &held); }));
}

TEST_F(BucketTest, BackingUpAgainPutsBackWhatIsLostAndMendsTheClones) {
  const Snapshot& image = add("golden", nullptr, {0, 17 * kMiB}, 17 * kMiB);
  const std::vector lost{objects.names("packs/")[2], objects.names("layers/")[0]};
  const Snapshot& clone = add("acme:d", &image, {0, kKiB}, 17 * kMiB);
  for (const std::string& name : lost) {
    objects.all.erase(name);
    std::atomic<uint64_t> read = 0;
    repository->write(image.point, key_of("golden"), image.source(&read));
    EXPECT_LT(read, 2 * kMiB);
    EXPECT_TRUE(restores(*open(), clone));
  }
}

TEST_F(BucketTest, APointThatCannotBeMendedIsReplaced) {
  const Snapshot& first = add("d", nullptr, {0, kMiB});
  const std::string pack = objects.names("packs/")[0];
  Snapshot second = add("d", &first, {0, kKiB});
  objects.all.erase(pack);
  EXPECT_TRUE(fails(Code::kStale, pack, [&] { back_up(*repository, second); }));
  second.point.clear_base();
  second.changes = {{0, kMiB}};
  back_up(*repository, second);
  EXPECT_TRUE(restores(*open(), second));
  repository->remove({first.name()});
  EXPECT_THAT(repository->verify().faults, IsEmpty());
}

TEST_F(BucketTest, AServerThatIgnoresConditionsIsRefused) {
  const Snapshot& first = add("d", nullptr, {0, kMiB});
  const Snapshot& second = add("d", &first, {0, kKiB});
  repository->remove({first.name()});
  objects.ignores_conditions = true;
  EXPECT_TRUE(fails(Code::kInvalid, "If-None-Match", [&] { repository->prune(); }));
  EXPECT_THAT(objects.names("rounds/"), IsEmpty());
  EXPECT_TRUE(fails(Code::kInvalid, "If-None-Match", [&] { add("d", &second, {0, kKiB}); }));
  EXPECT_THAT(repository->names(), SizeIs(1));
}

TEST_F(BucketTest, ANoticeOfRemovalLastsAsLongAsTheDisksRecords) {
  const Snapshot& snapshot = add("acme:d", nullptr, {0, kKiB});
  const Series series = repository->series().at(0).series;
  // The third arrives late.
  for (const auto& [order, fate, is_removed] : {std::tuple(uint64_t{1}, Fate::kRemoved, true),
                                                {3, Fate::kHeld, false},
                                                {2, Fate::kRemoved, false},
                                                {4, Fate::kRemoved, true}}) {
    without_keys()->add_notices({{.series = series, .fate = fate, .order = order}});
    objects.now += kEightDays;
    repository->prune();
    EXPECT_EQ(repository->notices("acme").say_removed(series.disk, series.site), is_removed);
    EXPECT_THAT(objects.names("notices/"), SizeIs(1));
  }
  repository->remove({snapshot.name()});
  for (int week = 0; week < 2; ++week) {
    objects.now += kEightDays;
    repository->prune();
  }
  EXPECT_THAT(objects.names("notices/"), IsEmpty());
}

TEST_F(BucketTest, ASecondSiteGoesOnWithKeysOfItsOwn) {
  const Snapshot& first = add("d", nullptr, {0, kMiB});
  const packing::Secret other_master{2};
  const auto site = without_keys();
  site->store_keys(other_master, site->unlock(kMaster));
  site->store_keys(other_master, tenant_keys(2));
  Snapshot second("d", 2, kMiB, &first);
  site->write(first.point, key_of("d", 2), first.source());
  site->write(second.point, key_of("d", 2), second.change(0, kKiB).source());
  site->remove({first.name()});
  EXPECT_TRUE(fails(Code::kNoKey, "another cluster's", [&] { restores(*repository, second); }));
  EXPECT_THAT(repository->prune().faults, SizeIs(1));
  EXPECT_THAT(site->prune().faults, IsEmpty());
  EXPECT_THAT(repository->prune().faults, SizeIs(1));
  site->store_keys(kMaster, tenant_keys(2));
  EXPECT_TRUE(restores(*repository, second));
}

TEST_F(BucketTest, AnErasureLeavesNothingOfTheTenantAndSparesOthers) {
  const Snapshot& image = add("acme:golden", nullptr, {0, kMiB});
  const Snapshot& clone = add("clone", &image, {0, kKiB});
  const Snapshot& other = add("other", nullptr, {0, kMiB});
  EXPECT_TRUE(fails(Code::kBusy, "of clone", [&] { without_keys()->erase_keys("acme", {1}); }));
  EXPECT_TRUE(restores(*open(), image));
  repository->remove({clone.name()});
  without_keys()->erase_keys("acme", {1});
  EXPECT_THAT(objects.names(), testing::Each(testing::Not(HasSubstr("acme"))));
  EXPECT_THAT(open()->prune().faults, IsEmpty());
  EXPECT_TRUE(restores(*open(), other));
  EXPECT_TRUE(fails(Code::kNoKey, "lacks the key", [&] { back_up(*open(), image); }));
}

TEST_F(BucketTest, AFullBucketIsFreedOfWholeDisksAndOfNothingThatOthersNeed) {
  const Snapshot& image = add("golden", nullptr, {0, kMiB});
  const Snapshot& clone = add("desk", &image, {0, kMiB / 2});
  const Snapshot& older = add("db", nullptr, {0, kMiB});
  const Snapshot& newer = add("db", &older, {0, kMiB / 2});
  const Snapshot& first = add("scratch", nullptr, {0, kMiB});
  const Snapshot& second = add("scratch", &first, {0, kMiB});
  const Snapshot& removed = add("removed", nullptr, {0, kMiB});
  repository->remove({removed.name()});
  const uint64_t before = objects.bytes();
  objects.quota = before - 2 * kMiB;
  EXPECT_TRUE(fails(Code::kNoSpace, "full", [&] { repository->prune(); }));
  EXPECT_LT(objects.bytes(), before - kMiB);
  for (const Snapshot* needed : {&image, &older}) {
    EXPECT_TRUE(fails(Code::kNoSpace, "full", [&] { repository->remove({needed->name()}); }));
    EXPECT_TRUE(restores(*open(), *needed));
  }
  repository->remove({first.name(), second.name(), older.name()});
  repository->prune();
  EXPECT_LT(objects.bytes(), 3 * kMiB);
  EXPECT_THAT(repository->names(), SizeIs(3));
  for (const Snapshot* kept : {&image, &clone, &newer}) EXPECT_TRUE(restores(*open(), *kept));
}

TEST_F(BucketTest, ABackupWhoseBaseIsDeletedFromAFullBucketIsWholeOrFails) {
  const Snapshot& image = add("golden", nullptr, {0, kMiB});
  Snapshot clone("desk", 9, kMiB, &image);
  clone.change(0, 4096);
  const auto with_quota = [&](uint64_t quota, const std::function<void()>& work) {
    const uint64_t before = objects.quota.exchange(quota);
    const Result<> outcome = outcome_of(work);
    objects.quota = before;
    return outcome;
  };
  Result<> backup;
  Result<> removal;
  const auto check = [&](const Result<>& /*outcome*/) {
    EXPECT_TRUE(removal || removal.error().code() == Code::kNoSpace);
    EXPECT_EQ(backup.has_value(), open()->has(clone.name()));
    EXPECT_TRUE(!backup || restores(*open(), clone));
  };
  const auto before = objects.all;
  at_every_request([&](Repository& own) { backup = outcome_of([&] { back_up(own, clone); }); },
                   [&] { removal = with_quota(1, [&] { open()->remove({image.name()}); }); },
                   check);
  objects.all = before;
  objects.quota = 1;
  at_every_request([&](Repository& own) { own.remove({image.name()}); },
                   [&] { backup = with_quota(0, [&] { back_up(*open(), clone); }); }, check);
}

TEST_F(BucketTest, AFullBucketKeepsWhatMayLieUnderAMissingLayer) {
  const Snapshot& image = add("golden", nullptr, {0, kMiB});
  const Snapshot& first = add("acme:desk", &image, {0, kKiB});
  const Snapshot& second = add("acme:desk", &first, {kKiB, kKiB});
  repository->remove({image.name()});
  objects.quota = 1;
  const auto before = objects.all;
  for (const std::string& name : objects.names("layers/acme/")) {
    objects.all = before;
    auto lost = objects.all.extract(name);
    EXPECT_TRUE(fails(Code::kDamaged, "is missing", [&] { open()->prune(); }));
    objects.all.insert(std::move(lost));
    EXPECT_TRUE(restores(*open(), second));
  }
}

TEST_F(BucketTest, AFullBucketShouldBeFreedOfSomeOfADisksPoints) {
  const Snapshot& older = add("db", nullptr, {0, kMiB});
  const Snapshot& newer = add("db", &older, {0, kMiB});
  objects.quota = objects.bytes() - kMiB / 2;
  std::ignore = outcome_of([&] { repository->remove({older.name()}); });
  std::ignore = outcome_of([&] { repository->prune(); });
  EXPECT_TRUE(restores(*open(), newer));
  expect_to_fail("an expiry makes room", objects.bytes() < objects.quota);
}

TEST_F(BucketTest, AFullBucketIsFreedByARemovalThatIsInterruptedAndRepeated) {
  const Snapshot& kept = add("db", nullptr, {0, kMiB});
  const Snapshot& first = add("scratch", nullptr, {0, kMiB});
  const Snapshot& second = add("scratch", &first, {0, kMiB});
  objects.quota = 3 * kMiB / 2;
  const std::vector going{first.name(), second.name()};
  const auto before = objects.all;
  for (int requests = 0;; ++requests) {
    objects.all = before;
    if (outcome_of([&] { open(crash_after(requests))->remove(going); })) break;
    std::ignore = outcome_of([&] { open()->remove(going); });
    std::ignore = outcome_of([&] { open()->prune(); });
    ASSERT_TRUE(restores(*open(), kept));
    ASSERT_LT(objects.bytes(), objects.quota) << requests;
  }
}

TEST_F(BucketTest, NoPointIsSpoiltByAPruningBesideTheFreeingOfAFullBucket) {
  const Snapshot& base = add("golden", nullptr, {0, kMiB});
  const Snapshot& image = add("middle", &base, {0, kMiB / 2});
  const Snapshot& clone = add("desk", &image, {0, kKiB});
  const Snapshot& other = add("other", &base, {0, kKiB});
  const Snapshot& last = add("other", &other, {0, kMiB / 2});
  repository->remove({base.name(), image.name(), other.name()});
  const auto with_quota = [&](uint64_t quota, const std::function<void()>& work) {
    const uint64_t before = objects.quota.exchange(quota);
    std::ignore = outcome_of(work);
    objects.quota = before;
  };
  const auto check = [&](const Result<>& /*outcome*/) {
    EXPECT_TRUE(restores(*open(), clone));
    with_quota(0, [&] { open()->prune(); });
    EXPECT_TRUE(restores(*open(), clone));
    EXPECT_FALSE(open()->has(last.name()));
  };
  const auto before = objects.all;
  at_every_request([](Repository& own) { own.prune(); },
                   [&] { with_quota(1, [&] { open()->remove({last.name()}); }); }, check);
  objects.all = before;
  objects.quota = 1;
  at_every_request([&](Repository& own) { own.remove({last.name()}); },
                   [&] { with_quota(0, [&] { open()->prune(); }); }, check);
}

TEST_F(BucketTest, APageAndTheSearchForClonesOpenOnlyThePointsThatTheyConcern) {
  Snapshot image("golden", 1000, kMiB);
  back_up(*repository, image.change(0, 4096));
  for (int desk = 100; desk < 300; ++desk) {
    Snapshot& clone = snapshots.emplace_back(fmt::format("desk{}", desk), desk, kMiB, &image);
    *clone.point.mutable_image() = image.name();
    back_up(*repository, clone);
  }
  std::vector<pb::PointName> going{snapshots[0].name(), image.name()};
  EXPECT_LT(cost_of([&] { EXPECT_THAT(open()->spare_images(going), SizeIs(1)); }).requests, 12);
  ASSERT_THAT(going, SizeIs(1));
  EXPECT_EQ(going[0].disk(), "desk100");
  const auto is_odd = [](const pb::RestorePoint& point) {
    return point.name().identity() % 2 == 1;
  };
  std::vector<pb::RestorePoint> page;
  EXPECT_LT(cost_of([&] { page = open()->page({}, snapshots[51].name(), 2, is_odd); }).requests,
            12);
  ASSERT_THAT(page, SizeIs(2));
  EXPECT_EQ(page[0].name().disk(), "desk153");
  EXPECT_EQ(page[1].name().disk(), "desk155");
}

TEST_F(BucketTest, WrongChangesAndNamesAreRefused) {
  Snapshot snapshot("d", 1, kMiB);
  snapshot.change(kKiB, kKiB).change(0, kKiB);
  EXPECT_TRUE(fails(Code::kInvalid, "out of order", [&] { back_up(*repository, snapshot); }));
  EXPECT_TRUE(fails(Code::kInvalid, "valid name", [&] { add("../d", nullptr, {0, kKiB}); }));
  EXPECT_THAT(objects.names(), SizeIs(2));
}

}  // namespace
}  // namespace millpond::bucket
