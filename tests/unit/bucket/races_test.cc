// Backups, restores, removals and prunings run at once. A seed decides whose requests are answered
// next, who crashes, and which of their last requests arrive late.
#include <condition_variable>
#include <deque>
#include <list>
#include <set>
#include <thread>

#include "unit/bucket/memory_bucket.h"

namespace millpond::bucket {
namespace {

// One call, on a thread of its own, whose requests wait until they are let through.
class Actor {
 public:
  using Late = std::vector<std::function<void()>>;

  Actor(MemoryBucket& bucket, Late& late, std::function<void(Repository&)> work,
        std::function<void(const Result<>&)> judge)
      : late_(late), judge_(std::move(judge)), thread_([this, &bucket, work = std::move(work)] {
          const auto repository = bucket.without_keys(std::bind_front(&Actor::pass, this));
          for (const TenantKey& key : tenant_keys()) repository->add_key(key);
          const Result<> outcome = outcome_of([&] { work(*repository); });
          const std::lock_guard lock(mutex_);
          outcome_ = outcome;
          changed_.notify_all();
        }) {}

  // Returns whether it has ended. With `crashes` it does so, after those requests.
  bool advance(int requests, bool crashes) {
    std::unique_lock lock(mutex_);
    allowed_ = requests;
    crashes_ = crashes;
    changed_.notify_all();
    changed_.wait(lock, [&] { return outcome_ || (allowed_ == 0 && waiting_ > 0 && !crashes); });
    if (outcome_ && (*outcome_ || outcome_->error().code() != Code::kUnavailable)) {
      judge_(*outcome_);
    }
    return outcome_.has_value();
  }

  int asleep_until = 0;

 private:
  void pass(const std::function<void()>& request, bool is_change) {
    std::unique_lock lock(mutex_);
    ++waiting_;
    if (allowed_ == 0) changed_.notify_all();
    changed_.wait(lock, [&] { return allowed_ > 0 || crashes_; });
    --waiting_;
    if (allowed_ == 0) {
      if (is_change) late_.push_back(request);
      throw Error(Code::kUnavailable, "cut off");
    }
    request();
    if (--allowed_ == 0) changed_.notify_all();
  }

  Late& late_;
  std::function<void(const Result<>&)> judge_;
  std::mutex mutex_;
  std::condition_variable changed_;
  int allowed_ = 0;
  int waiting_ = 0;
  bool crashes_ = false;
  std::optional<Result<>> outcome_;
  std::jthread thread_;
};

class Race {
 public:
  explicit Race(int seed) : random_(seed) { bucket_.objects.page = seed % 2 == 0 ? 4 : 1000; }

  void run() {
    for (int step = 0; step < 300 && !testing::Test::HasFailure(); ++step) {
      std::vector<std::list<Actor>::iterator> awake;
      for (auto each = actors_.begin(); each != actors_.end(); ++each) {
        if (each->asleep_until <= step) awake.push_back(each);
      }
      if (awake.size() < 2) {
        start_one();
        continue;
      }
      const auto actor = awake[below(awake.size())];
      if (below(6) == 0) actor->asleep_until = step + below(60);
      if (actor->advance(1 + below(12), below(25) == 0)) actors_.erase(actor);
      if (below(30) == 0) deliver_late_requests();
      if (below(100) == 0) let_a_week_pass();
      if (step % 25 == 0) check_every_point();
    }
    for (; !actors_.empty(); actors_.pop_front()) actors_.front().advance(INT32_MAX, false);
    let_a_week_pass();
    check_every_point();
    check_that_room_is_freed();
  }

 private:
  static constexpr uint64_t kUnit = 20'000;

  int below(size_t limit) { return static_cast<int>(random_() % limit); }
  const Snapshot& recent() {
    return snapshots_.rbegin()[below(std::min<size_t>(snapshots_.size(), 4))];
  }
  // Most often one that is there.
  const Snapshot& likely() {
    return kept_.empty() || below(5) == 0 ? recent()
                                          : *std::next(kept_.begin(), below(kept_.size()))->second;
  }
  bool is_kept(const Snapshot* snapshot) const {
    return snapshot == nullptr || kept_.contains(snapshot->name().identity());
  }

  void start_one() {
    const int kind = snapshots_.empty() ? 0 : below(12);
    if (kind < 4) return start_backup(new_snapshot());
    if (kind < 5) return start_backup(recent());
    if (kind < 7) return start_restore(likely(), below(2) == 0 ? &likely() : nullptr);
    if (kind < 9) return start_removal(likely());
    actors_.emplace_back(
        bucket_, late_,
        [](Repository& repository) { EXPECT_THAT(repository.prune().faults, testing::IsEmpty()); },
        [](const Result<>& outcome) {
          EXPECT_TRUE(outcome || outcome.error().code() == Code::kBusy) << outcome.error().what();
        });
  }

  const Snapshot& new_snapshot() {
    const Snapshot* base = kept_.empty() ? nullptr : &likely();
    const uint64_t size = (16 + below(3)) * kUnit;
    Snapshot& made =
        snapshots_.emplace_back(below(6) == 0 ? "acme:d" : "d", snapshots_.size() + 1, size, base);
    for (uint64_t offset = below(4) * kUnit; offset < size; offset += below(8) * kUnit) {
      const uint64_t length = std::min((1 + below(8)) * kUnit, size - offset);
      made.change(offset, length, below(6) == 0);
      offset += length;
    }
    return made;
  }

  void start_backup(const Snapshot& snapshot) {
    actors_.emplace_back(
        bucket_, late_, [&snapshot](Repository& repository) { back_up(repository, snapshot); },
        [this, &snapshot](const Result<>& outcome) {
          EXPECT_TRUE(outcome || outcome.error().code() == Code::kStale) << outcome.error().what();
          const uint64_t identity = snapshot.name().identity();
          if (outcome && !ever_removed_.contains(identity)) kept_[identity] = &snapshot;
        });
  }

  void start_restore(const Snapshot& snapshot, const Snapshot* from) {
    const bool were_kept = is_kept(&snapshot) && is_kept(from);
    actors_.emplace_back(
        bucket_, late_,
        [&snapshot, from](Repository& own) { EXPECT_TRUE(restores(own, snapshot, from)); },
        [this, &snapshot, from, were_kept](const Result<>& outcome) {
          const bool must_work = were_kept && is_kept(&snapshot) && is_kept(from);
          EXPECT_TRUE(outcome || (!must_work && outcome.error().code() == Code::kNotFound))
              << outcome.error().what();
        });
  }

  void start_removal(const Snapshot& snapshot) {
    ever_removed_.insert(snapshot.name().identity());
    kept_.erase(snapshot.name().identity());
    actors_.emplace_back(
        bucket_, late_, [&snapshot](Repository& own) { own.remove({snapshot.name()}); },
        [](const Result<>& outcome) { EXPECT_TRUE(outcome); });
  }

  void deliver_late_requests() {
    for (const auto& request : std::exchange(late_, {})) request();
  }

  void let_a_week_pass() {
    deliver_late_requests();
    const std::lock_guard lock(bucket_.objects.mutex);
    bucket_.objects.now += kEightDays;
  }

  // What was acknowledged is listed, and whatever is listed restores.
  void check_every_point() {
    const auto repository = bucket_.open();
    auto unlisted = kept_;
    for (const pb::PointName& name : repository->names()) {
      unlisted.erase(name.identity());
      const Result<> outcome =
          outcome_of([&] { EXPECT_TRUE(restores(*repository, snapshots_[name.identity() - 1])); });
      EXPECT_TRUE(outcome) << outcome.error().what();
    }
    EXPECT_THAT(unlisted, testing::IsEmpty());
  }

  void check_that_room_is_freed() {
    const auto repository = bucket_.open();
    EXPECT_THAT(repository->verify().faults, testing::IsEmpty());
    std::vector<pb::PointName> names = repository->names();
    if (names.empty()) return;
    const Snapshot& last = snapshots_[names.back().identity() - 1];
    names.pop_back();
    repository->remove(names);
    repository->prune();
    EXPECT_TRUE(restores(*bucket_.open(), last));
    repository->remove({last.name()});
    repository->prune();
    for (const char* kind : {"layers/", "packs/", "uploads/"}) {
      EXPECT_THAT(bucket_.objects.names(kind), testing::IsEmpty());
    }
  }

  std::mt19937_64 random_;
  MemoryBucket bucket_;
  std::deque<Snapshot> snapshots_;
  std::map<uint64_t, const Snapshot*> kept_;  // acknowledged, and never removed
  std::set<uint64_t> ever_removed_;
  Actor::Late late_;
  std::list<Actor> actors_;
};

TEST(BucketRaces, LoseNoPointAndShowNoneThatIsNotWhole) {
  const char* wanted = std::getenv("BUCKET_SEEDS");
  for (int seed = 0; seed < (wanted != nullptr ? std::atoi(wanted) : 20) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Race(seed).run();
  }
}

}  // namespace
}  // namespace millpond::bucket
