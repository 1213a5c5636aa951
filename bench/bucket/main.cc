// bucket_bench CONFIG [PART]: times restore points beside the S3 server's own speed, with no
// cluster. It works in a new folder of the configured bucket, needs 4 GiB there, and deletes it.
// PART is server, large, clones or days.
#include <atomic>
#include <ctime>
#include <random>
#include <set>

#include "protocol/keys/secret.h"
#include "tools/bucket/names.h"
#include "tools/bucket/parallel.h"
#include "tools/bucket/s3.h"
#include "tools/bucket/sealing.h"
#include "tools/config/config.h"

namespace millpond::bucket {
namespace {

class CountingStore final : public Store {
 public:
  explicit CountingStore(std::shared_ptr<Store> inner) : inner_(std::move(inner)) {}

  void put(const std::string& name, ByteSpan content) override {
    count(content.size());
    inner_->put(name, content);
  }
  std::optional<std::string> create(const std::string& name, ByteSpan content) override {
    count(content.size());
    return inner_->create(name, content);
  }
  std::optional<Bytes> get(const std::string& name, std::optional<Range> part) override {
    std::optional<Bytes> content = inner_->get(name, part);
    count(content ? content->size() : 0);
    return content;
  }
  void remove(const std::string& name) override {
    count(0);
    inner_->remove(name);
  }
  bool has_kept_versions() const override { return inner_->has_kept_versions(); }
  std::vector<Listed> list_versions(const std::string& prefix) override {
    return inner_->list_versions(prefix);
  }
  void remove_version(const Listed& version) override { inner_->remove_version(version); }
  std::vector<Listed> list(const std::string& prefix) override {
    std::vector<Listed> all = inner_->list(prefix);
    requests += 1 + all.size() / 1000;
    return all;
  }

  std::atomic<uint64_t> requests = 0;
  std::atomic<uint64_t> bytes = 0;

 private:
  void count(uint64_t size) {
    ++requests;
    bytes += size;
  }

  std::shared_ptr<Store> inner_;
};

class Bench {
 public:
  explicit Bench(const Options& options)
      : store_(std::make_shared<CountingStore>(open_s3(options))), sample_(2 * kPackBytes) {
    // Words of a small vocabulary, which compress by a quarter.
    std::vector<uint64_t> words(4096);
    std::ranges::generate(words, std::ref(random_));
    for (size_t at = 0; at < sample_.size(); at += 8) {
      std::memcpy(&sample_[at], &words[random_() % words.size()], 8);
    }
    Repository(store_).store_keys({}, {{"default"}});
  }
  Bench(const Bench&) = delete;

  void clean_up() {
    const std::vector<Listed> all = store_->list("");
    in_parallel(all.size(), kSmallRequestThreads, [&](size_t i) { store_->remove(all[i].name); });
  }

  void server() {
    const auto name = [](size_t i) { return fmt::format("raw/{}", i); };
    const auto both = [&](const std::string& what, size_t count, uint64_t size, size_t threads) {
      const ByteSpan content(sample_.data(), size);
      time("server: put " + what, count * size,
           [&] { in_parallel(count, threads, [&](size_t i) { store_->put(name(i), content); }); });
      time("server: get " + what, count * size,
           [&] { in_parallel(count, threads, [&](size_t i) { store_->get(name(i), {}); }); });
    };
    both("2,000 of 10 KiB", kClones, 10 * kKiB, kSmallRequestThreads);
    both("256 of 8 MiB", 256, kPackBytes, kUsualThreads);
  }

  void large() {
    const std::vector<Change> full = scattered(kTiB, 2 * kGiB, kMiB);
    time("1 TiB with 2 GiB: back up", 2 * kGiB, [&] { write(*open(), "d", 1, kTiB, {}, full); });
    time("  restore", 2 * kGiB, [&] { read(*open(), name_of("d", 1)); });
    time("  verify", 2 * kGiB, [&] { CHECK(open()->verify().faults.empty()); });
    const std::vector<Change> few = scattered(kTiB, 20 * kMiB, kBlockBytes);
    time("  back up 20 MiB more", 20 * kMiB,
         [&] { write(*open(), "d", 2, kTiB, name_of("d", 1), few); });
    time("  restore those", 20 * kMiB, [&] { read(*open(), name_of("d", 2), name_of("d", 1)); });
    time("  remove the first, and prune", 0, [&] { expire({name_of("d", 1)}); });
  }

  void clones() {
    const pb::PointName image = name_of("golden", 1);
    write(*open(), "golden", 1, kGiB, {}, {{0, 256 * kMiB}});
    const std::vector<Change> changes = scattered(kGiB, 20 * kKiB, kBlockBytes);
    const auto each_clone = [&](const char* what, const auto& work) {
      time(what, kClones * 20 * kKiB, [&] {
        const auto repository = open();
        in_parallel(kClones, kSmallRequestThreads,
                    [&](size_t i) { work(*repository, name_of(fmt::format("c{}", i), i + 2)); });
      });
    };
    each_clone("2,000 clones of 20 KiB: back up", [&](Repository& to, const pb::PointName& name) {
      write(to, name.disk(), name.identity(), kGiB, image, changes);
    });
    each_clone("  restore", [&](Repository& from, const auto& name) { read(from, name, image); });
    time("  list", 0, [&] { CHECK(open()->list().size() == kClones + 1); });
    time("  remove all, and prune", 0, [&] { expire(open()->names()); });
  }

  void days() {
    for (const uint64_t unit : {kBlockBytes, 256 * kKiB}) {
      const std::string disk = fmt::format("d{}", unit);
      const auto repository = open();
      write(*repository, disk, 1, kGiB, {}, {{0, kGiB}});
      time("1 GiB: restore the first point", kGiB, [&] { read(*open(), name_of(disk, 1)); });
      std::vector<pb::PointName> old;
      for (uint64_t day = 1; day <= 200; ++day) {
        write(*repository, disk, day + 1, kGiB, old.emplace_back(name_of(disk, day)),
              scattered(kGiB, 10 * kMiB, unit));
      }
      const auto restore = [&] { read(*open(), name_of(disk, 201)); };
      time(fmt::format("  after 200 of 1% in {} KiB writes", unit / kKiB), kGiB, restore);
      time("  remove 200, and prune", 0, [&] { expire(old); });
      time("  restore the last", kGiB, restore);
    }
  }

 private:
  static constexpr size_t kClones = 2000;

  static pb::PointName name_of(const std::string& disk, uint64_t identity) {
    return PointObject{{}, disk, identity}.point();
  }

  std::unique_ptr<Repository> open() {
    auto repository = std::make_unique<Repository>(store_);
    repository->unlock({});
    return repository;
  }

  std::vector<Change> scattered(uint64_t size, uint64_t bytes, uint64_t unit) {
    std::set<uint64_t> places;
    while (places.size() < bytes / unit) places.insert(random_() % (size / unit));
    std::vector<Change> changes;
    changes.reserve(places.size());
    for (const uint64_t place : places) changes.push_back({place * unit, unit});
    return changes;
  }

  void write(Repository& repository, const std::string& disk, uint64_t identity, uint64_t size,
             const std::optional<pb::PointName>& base, const std::vector<Change>& changes) {
    pb::RestorePoint point;
    *point.mutable_name() = name_of(disk, identity);
    if (base) *point.mutable_base() = *base;
    point.set_size(size);
    point.set_disk_id(std::hash<std::string>()(disk));
    const auto fill = [&](std::span<const Range> /*ranges*/, std::span<uint8_t> to) {
      std::memcpy(to.data(), sample_.data(), to.size());
    };
    const auto secret = load<packing::Secret>(bytes_in(keys::derive_key({}, {}).secret()));
    repository.write(point, {{}, secret}, {changes, fill});
  }

  static void read(Repository& repository, const pb::PointName& point,
                   const std::optional<pb::PointName>& from = {}) {
    repository.read(point, from, {[](uint64_t /*offset*/, Bytes /*data*/) {}, [](Range) {}});
  }

  void expire(const std::vector<pb::PointName>& points) {
    open()->remove(points);
    CHECK(open()->prune().faults.empty());
  }

  void time(const std::string& what, uint64_t bytes, const std::function<void()>& work) {
    store_->requests = store_->bytes = 0;
    const std::clock_t used = std::clock();
    const auto began = std::chrono::steady_clock::now();
    work();
    const double seconds = in_seconds(std::chrono::steady_clock::now() - began);
    fmt::print("{:36} {:6.2f} s {:5.0f} MiB/s {:6.2f} s of CPU {:6} requests {:7.1f} MiB moved\n",
               what, seconds, static_cast<double>(bytes) / kMiB / seconds,
               static_cast<double>(std::clock() - used) / CLOCKS_PER_SEC, store_->requests.load(),
               static_cast<double>(store_->bytes) / kMiB);
  }

  std::shared_ptr<CountingStore> store_;
  std::vector<uint8_t> sample_;
  std::mt19937_64 random_{1};
};

void run(const char* file, std::string_view only) {
  std::optional<Options> options = config::load(file, {.cluster = false}).backup;
  if (!options) throw Error(Code::kInvalid, "{} has no [backup]", file);
  options->prefix += fmt::format("bench-{:x}/", random_id());
  for (const auto& [name, part] :
       {std::pair("server", &Bench::server), std::pair("large", &Bench::large),
        std::pair("clones", &Bench::clones), std::pair("days", &Bench::days)}) {
    if (!only.empty() && only != name) continue;
    Bench bench(*options);
    (bench.*part)();
    bench.clean_up();
  }
}

}  // namespace
}  // namespace millpond::bucket

int main(int count, char** arguments) try {
  if (count < 2) throw std::runtime_error("usage: bucket_bench CONFIG [PART]");
  millpond::bucket::run(arguments[1], count > 2 ? arguments[2] : "");
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
