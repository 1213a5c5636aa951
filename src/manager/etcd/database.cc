#include "manager/etcd/database.h"

#include <openssl/sha.h>

#include <array>
#include <bit>
#include <fstream>
#include <functional>
#include <map>
#include <set>
#include <sstream>

#include "manager/etcd/kv.pb.h"
#include "runtime/base/bytes.h"
#include "runtime/base/error.h"

namespace millpond::etcd {
namespace {

constexpr uint32_t kBoltMagic = 0xed0cdaed;
constexpr uint16_t kBranchPage = 1;
constexpr uint16_t kLeafPage = 2;
// A change is filed under its revision, '_' and a number within that, and then 't' if it erases.
constexpr size_t kErasureMarkAt = 17;

struct PageHeader {
  uint64_t id;
  uint16_t kind;
  uint16_t count;
  uint32_t overflow;
};
struct BucketHeader {
  uint64_t root;  // zero if its one page follows
  uint64_t sequence;
};
struct MetaPage {
  PageHeader header;
  uint32_t magic;
  uint32_t version;
  uint32_t page_bytes;
  uint32_t flags;
  BucketHeader buckets;
  uint64_t free_list;
  uint64_t pages;
  uint64_t transaction;
};
struct BranchElement {
  uint32_t at;
  uint32_t key_bytes;
  uint64_t page;
};
struct LeafElement {
  uint32_t flags;
  uint32_t at;  // from this element
  uint32_t key_bytes;
  uint32_t value_bytes;
};

void require_whole(bool holds) {
  if (!holds) throw Error(Code::kDamaged, "a page of etcd's database is damaged");
}

std::string_view rest_of(std::string_view bytes, uint64_t from) {
  require_whole(from <= bytes.size());
  return bytes.substr(from);
}

class Database {
 public:
  using Visit = std::function<void(std::string_view key, std::string_view value)>;

  explicit Database(std::string_view image)
      : image_(image), meta_(load<MetaPage>(bytes_in(image))) {
    const auto other = load<MetaPage>(bytes_in(rest_of(image, meta_.page_bytes)));
    if (other.magic == kBoltMagic && other.transaction > meta_.transaction) meta_ = other;
    require_whole(meta_.magic == kBoltMagic && meta_.page_bytes != 0);
    walk(page(meta_.buckets.root), [this](auto name, auto bucket) { buckets[name] = bucket; });
  }

  void require_all_pages() const {
    if (image_.size() / meta_.page_bytes < meta_.pages)
      throw Error(Code::kDamaged, "it is cut short");
  }

  // Each bucket only once.
  void walk_bucket(std::string_view bucket, const Visit& visit) {
    const uint64_t root = load<BucketHeader>(bytes_in(bucket)).root;
    walk(root == 0 ? bucket.substr(sizeof(BucketHeader)) : page(root), visit);
  }

  std::map<std::string_view, std::string_view> buckets;

 private:
  std::string_view page(uint64_t id) {
    const std::string_view bytes = rest_of(image_, id * meta_.page_bytes);
    require_whole(load<PageHeader>(bytes_in(bytes)).id == id && reached_.insert(id).second);
    return bytes;
  }

  void walk(std::string_view root, const Visit& visit) {
    for (std::vector pending{root}; !pending.empty();) {
      const std::string_view bytes = pending.back();
      pending.pop_back();
      const auto header = load<PageHeader>(bytes_in(bytes));
      require_whole(header.kind == kBranchPage || header.kind == kLeafPage);
      const auto element = [&](size_t i) {
        return rest_of(bytes, sizeof header + i * sizeof(LeafElement));
      };
      for (size_t i = 0; i < header.count; ++i) {
        if (header.kind == kBranchPage) {
          pending.push_back(
              page(load<BranchElement>(bytes_in(element(header.count - 1 - i))).page));
          continue;
        }
        const auto leaf = load<LeafElement>(bytes_in(element(i)));
        const std::string_view pair = rest_of(element(i), leaf.at);
        visit(pair.substr(0, leaf.key_bytes),
              rest_of(pair, leaf.key_bytes).substr(0, leaf.value_bytes));
      }
    }
  }

  std::string_view image_;
  MetaPage meta_;
  std::set<uint64_t> reached_;
};

int64_t revision_in(std::string_view place) {
  return std::byteswap(load<int64_t>(bytes_in(place)));
}

void require_own_hash(std::string_view snapshot) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> hash{};
  const size_t body = snapshot.size() - hash.size();
  SHA256(bytes_in(snapshot).data(), body, hash.data());
  if (!std::ranges::equal(hash, bytes_in(snapshot.substr(body)))) {
    throw Error(Code::kDamaged, "it does not match its hash");
  }
}

}  // namespace

bool is_whole_database(const std::filesystem::path& file) {
  std::ostringstream image;
  image << std::ifstream(file, std::ios::binary).rdbuf();
  try {
    Database database(image.view());
    for (const auto& [name, bucket] : database.buckets) {
      database.walk_bucket(bucket, [](auto /*key*/, auto /*value*/) {});
    }
    check_last_changes(image.view(), "");
  } catch (const Error&) {
    return false;
  }
  return true;
}

LastChanges check_last_changes(std::string_view image, std::string_view prefix) {
  Database database(image);
  int64_t compacted = 0;
  database.walk_bucket(database.buckets["meta"], [&](auto key, auto value) {
    if (key == "scheduledCompactRev") compacted = revision_in(value);
  });
  std::map<std::string, std::optional<size_t>> prints;  // of each key that exists, if it is sound
  wire::Pair pair;
  database.walk_bucket(database.buckets["key"], [&](auto place, auto value) {
    require_whole(pair.ParseFromArray(value.data(), static_cast<int>(value.size())));
    const int64_t revision = revision_in(place);
    const std::string& key = pair.key();
    if (rest_of(place, kErasureMarkAt) == "t") {
      // Under any prefix, since that may be what is damaged.
      if (prints.erase(key) == 0 && revision > compacted) prints[key].reset();
    } else if (!key.starts_with(prefix)) {
      prints[key] = 0;
    } else if (pair.last_change() == revision) {
      prints[key] = fingerprint(rest_of(key, prefix.size()), pair.value(), revision);
    } else {
      prints[key].reset();
    }
  });
  LastChanges changes;
  for (const auto& [key, print] : prints) {
    if (print) {
      changes.sound.insert(*print);
    } else if (!changes.damaged) {
      changes.damaged = key;
    }
  }
  return changes;
}

Stored read_database(std::string_view image, std::string_view prefix) {
  constexpr size_t kSectorBytes = 512;
  if (image.size() % kSectorBytes == SHA256_DIGEST_LENGTH) require_own_hash(image);
  if (const auto key = check_last_changes(image, prefix).damaged) {
    throw Error(Code::kDamaged, "the last change of {:.120} is damaged", *key);
  }
  Database database(image);
  database.require_all_pages();
  Stored stored;
  std::map<std::string, pb::Entry> latest;
  wire::Pair pair;
  database.walk_bucket(database.buckets["key"], [&](auto place, auto value) {
    require_whole(pair.ParseFromArray(value.data(), static_cast<int>(value.size())));
    stored.revision = revision_in(place);
    if (rest_of(place, kErasureMarkAt) == "t") {
      latest.erase(pair.key());
    } else if (pair.key().starts_with(prefix)) {
      pb::Entry& entry = latest[pair.key()];
      entry.set_key(pair.key().substr(prefix.size()));
      entry.set_value(pair.value());
      entry.set_revision(stored.revision);
    }
  });
  for (auto& [key, entry] : latest) stored.entries.push_back(std::move(entry));
  return stored;
}

}  // namespace millpond::etcd
