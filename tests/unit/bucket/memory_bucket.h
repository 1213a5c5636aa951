// An object store in memory, and the disks' contents that its restore points should give.
#pragma once

#include <gmock/gmock.h>

#include <map>
#include <mutex>
#include <random>

#include "protocol/keys/keystore.h"
#include "protocol/keys/names.h"
#include "protocol/keys/secret.h"
#include "protocol/meta/tenants.h"
#include "tools/bucket/repository.h"

namespace millpond::bucket {

struct Objects {
  struct Object {
    Bytes content;
    int64_t modified = 0;
    std::optional<std::string> etag{};  // if it is not that of its content
  };

  std::vector<std::string> names(std::string_view prefix = "") const {
    std::vector<std::string> found;
    for (const auto& [name, object] : all) {
      if (name.starts_with(prefix)) found.push_back(name);
    }
    return found;
  }
  uint64_t bytes() const {
    uint64_t sum = 0;
    for (const auto& [name, object] : all) sum += object.content.size();
    return sum;
  }

  std::mutex mutex;
  std::map<std::string, Object> all;
  int64_t now = 0;
  size_t page = 1000;
  bool ignores_conditions = false;
  std::atomic<uint64_t> quota = 0;  // unless it is zero, no put is taken from so many bytes on
  uint64_t requests = 0;
  uint64_t moved_bytes = 0;
};

inline std::string etag_of(const Bytes& content) {
  return std::to_string(std::hash<std::string_view>()(content.text()));
}

// Decides when a request takes effect, if ever. A change may be kept, and run later.
using Gate = std::function<void(const std::function<void()>& request, bool is_change)>;

class MemoryStore final : public Store {
 public:
  explicit MemoryStore(Objects& objects, Gate gate = {})
      : objects_(objects), gate_(std::move(gate)) {}

  void put(const std::string& name, ByteSpan content) override {
    require_room();
    run(true, [name, copy = Bytes::copy(content)](Objects& objects) {
      objects.all[name] = {copy, objects.now};
      objects.moved_bytes += copy.size();
    });
  }
  std::optional<std::string> create(const std::string& name, ByteSpan content) override {
    require_room();
    const auto is_new = std::make_shared<bool>();
    run(true, [name, is_new, copy = Bytes::copy(content)](Objects& objects) {
      *is_new = objects.all.insert({name, {copy, objects.now}}).second;
      objects.moved_bytes += copy.size();
      if (objects.ignores_conditions) {
        objects.all[name] = {copy, objects.now};
        *is_new = true;
        return;
      }
      // As if the answer was lost, and the request repeated.
      if (objects.requests % 7 == 0) *is_new = false;
    });
    return *is_new ? std::optional(etag_of(Bytes::copy(content))) : std::nullopt;
  }
  std::optional<Bytes> get(const std::string& name, std::optional<Range> part) override {
    std::optional<Bytes> found;
    run(false, [&](Objects& objects) {
      if (!objects.all.contains(name)) return;
      const Bytes& whole = objects.all[name].content;
      const Range wanted = part.value_or(Range{0, whole.size()});
      const uint64_t start = std::min(wanted.offset, whole.size());
      found = whole.slice(start, std::min(wanted.length, whole.size() - start));
      objects.moved_bytes += found->size();
    });
    return found;
  }
  void remove(const std::string& name) override {
    run(true, [name](Objects& objects) { objects.all.erase(name); });
  }
  std::vector<Listed> list(const std::string& prefix) override {
    std::vector<Listed> found;
    for (bool has_more = true; has_more;) {
      run(false, [&](Objects& objects) {
        auto next = objects.all.upper_bound(found.empty() ? prefix : found.back().name);
        for (size_t room = objects.page;; --room, ++next) {
          has_more = next != objects.all.end() && next->first.starts_with(prefix);
          if (!has_more || room == 0) return;
          const auto& [content, modified, etag] = next->second;
          found.push_back({next->first, content.size(), modified, etag ? *etag : etag_of(content)});
        }
      });
    }
    return found;
  }

  // It has no versioning.
  bool has_kept_versions() const override { return false; }
  std::vector<Listed> list_versions(const std::string& /*prefix*/) override {
    throw Error(Code::kInvalid, "not implemented");
  }
  void remove_version(const Listed& /*version*/) override {
    throw Error(Code::kInvalid, "not implemented");
  }

 private:
  void require_room() {
    if (objects_.quota == 0) return;
    const std::lock_guard lock(objects_.mutex);
    if (objects_.bytes() >= objects_.quota) throw Error(Code::kNoSpace, "full");
  }

  void run(bool is_change, std::function<void(Objects&)> effect) {
    const auto request = [&objects = objects_, effect = std::move(effect)] {
      const std::lock_guard lock(objects.mutex);
      ++objects.requests;
      effect(objects);
    };
    gate_ ? gate_(request, is_change) : request();
  }

  Objects& objects_;
  Gate gate_;
};

// Fails every request after so many.
inline Gate crash_after(int requests) {
  return [left = std::make_shared<std::atomic<int>>(requests)](const auto& request, bool) {
    if (--*left < 0) throw Error(Code::kUnavailable, "cut off");
    request();
  };
}

inline Result<> outcome_of(const std::function<void()>& work) {
  try {
    work();
    return {};
  } catch (const Error& error) {
    return std::unexpected(error);
  }
}

inline testing::AssertionResult fails(Code code, std::string_view text,
                                      const std::function<void()>& work) {
  const Result<> outcome = outcome_of(work);
  if (outcome) return testing::AssertionFailure() << "it succeeded";
  const std::string_view what = outcome.error().what();
  return testing::AssertionResult(outcome.error().code() == code && what.contains(text)) << what;
}

struct Snapshot {
  // Of that disk, with what `base` has.
  Snapshot(const std::string& disk, uint64_t identity, uint64_t size,
           const Snapshot* base = nullptr) {
    point.mutable_name()->set_disk(disk);
    point.mutable_name()->set_identity(identity);
    point.set_snapshot(fmt::format("s{}", identity));
    point.set_created(static_cast<int64_t>(identity));
    point.set_size(size);
    point.set_disk_id(std::hash<std::string>()(disk));
    if (base != nullptr) {
      *point.mutable_base() = base->name();
      content = base->content;
    }
    content.resize(size);
  }

  const pb::PointName& name() const { return point.name(); }

  // With bytes that do not compress. Calls come in ascending order.
  Snapshot& change(uint64_t offset, uint64_t length, bool is_zeros = false) {
    uint64_t state = name().identity() << 32 | offset;
    for (char& each : std::span(content).subspan(offset, length)) {
      state = state * 6364136223846793005 + 1;
      each = static_cast<char>(is_zeros ? 0 : state >> 56);
    }
    changes.push_back({offset, length, is_zeros});
    return *this;
  }

  Source source(std::atomic<uint64_t>* read_bytes = nullptr) const {
    return {changes, [this, read_bytes](std::span<const Range> ranges, std::span<uint8_t> to) {
              EXPECT_LE(to.size(), kMostCallbackBytes);
              if (read_bytes != nullptr) *read_bytes += to.size();
              for (const Range& each : ranges) {
                std::memcpy(to.data(), content.data() + each.offset, each.length);
                to = to.subspan(each.length);
              }
            }};
  }

  pb::RestorePoint point;
  std::string content;
  std::vector<Change> changes;
};

inline constexpr packing::Secret kMaster{1};

inline std::vector<TenantKey> tenant_keys(uint8_t site = 1) {
  const uint64_t master = keys::fingerprint_of(kMaster);
  return {{"default", 0, {site, 1}, master}, {"acme", 1, {site, 2}, master}};
}

inline packing::Key key_of(const std::string& disk, uint8_t site = 1) {
  const TenantKey tenant = tenant_keys(site)[meta::tenant_of(disk) == "acme" ? 1 : 0];
  const packing::KeyName name{std::hash<std::string>()(disk), tenant.number};
  const pb::DerivedKey derived = keys::derive_key(tenant.secret, keys::stored(name));
  return {name, load<packing::Secret>(bytes_in(derived.secret()))};
}

inline pb::RestorePoint back_up(Repository& repository, const Snapshot& snapshot) {
  return repository.write(snapshot.point, key_of(snapshot.name().disk()), snapshot.source());
}

// Whether the point gives that content, on an empty disk or one that holds `from`.
inline bool restores(Repository& repository, const Snapshot& snapshot,
                     const Snapshot* from = nullptr) {
  std::string disk = from != nullptr ? from->content : "";
  disk.resize(snapshot.content.size());
  const Sink sink{.write =
                      [&](uint64_t offset, Bytes data) {
                        CHECK(offset + data.size() <= disk.size());
                        EXPECT_LE(data.size(), kMostCallbackBytes);
                        std::memcpy(disk.data() + offset, data.data(), data.size());
                      },
                  .zero =
                      [&](Range range) {
                        CHECK(from != nullptr && range.end() <= disk.size());
                        std::memset(disk.data() + range.offset, 0, range.length);
                      }};
  repository.read(snapshot.name(), from != nullptr ? std::optional(from->name()) : std::nullopt,
                  sink);
  return disk == snapshot.content;
}

struct MemoryBucket {
  MemoryBucket() { without_keys()->store_keys(kMaster, tenant_keys()); }

  std::unique_ptr<Repository> without_keys(Gate gate = {}) {
    return std::make_unique<Repository>(std::make_shared<MemoryStore>(objects, std::move(gate)));
  }
  // As a process that has just started, with the recovery key.
  std::unique_ptr<Repository> open(Gate gate = {}) {
    std::unique_ptr<Repository> repository = without_keys(std::move(gate));
    repository->unlock(kMaster);
    return repository;
  }

  Objects objects;
};

inline constexpr int64_t kEightDays = int64_t{8} * 24 * 3600;

}  // namespace millpond::bucket
