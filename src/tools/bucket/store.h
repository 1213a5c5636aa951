// The seam between backups and the server that keeps their objects. Calls block, and may be made on
// any threads at once. Each sees the effect of all that have returned before it began.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "runtime/base/bytes.h"
#include "runtime/base/error.h"

namespace millpond::bucket {

struct Range {
  uint64_t offset = 0;
  uint64_t length = 0;

  uint64_t end() const { return offset + length; }
};

struct Listed {
  std::string name;
  uint64_t size = 0;
  int64_t modified = 0;  // Unix time, by the server's clock
  std::string etag{};    // changes with the content
  // These two are set only in a listing of versions.
  std::string version{};
  bool is_deletion = false;  // it has no content, and hides the earlier ones
};

// Calls throw kUnavailable, after which a change may still take effect, kDenied or kInvalid. A put
// throws kNoSpace if the bucket is full, and a get kDamaged if just that object cannot be read.
class Store {
 public:
  virtual ~Store() = default;

  virtual void put(const std::string& name, ByteSpan content) = 0;
  // Gives its ETag. If there is such an object it changes and gives nothing, even if an earlier
  // attempt of this same call made it.
  virtual std::optional<std::string> create(const std::string& name, ByteSpan content) = 0;
  // Nothing if there is no such object. Of a `part`, as much as the object has.
  virtual std::optional<Bytes> get(const std::string& name, std::optional<Range> part) = 0;
  // It need not exist.
  virtual void remove(const std::string& name) = 0;
  // By name. An object that comes or goes meanwhile may be left out.
  virtual std::vector<Listed> list(const std::string& prefix) = 0;
  // The first few of those whose names come after `name`. None only if there are no more.
  virtual std::vector<Listed> list_after(const std::string& prefix, const std::string& name) {
    std::vector<Listed> all = list(prefix);
    std::erase_if(all, [&](const Listed& each) { return each.name <= name; });
    return all;
  }

  // With versioning, a server keeps what is replaced or removed.

  // Whether it has said so at any removal through this.
  virtual bool has_kept_versions() const = 0;
  // The current ones too. A server that has no versioning may refuse this.
  virtual std::vector<Listed> list_versions(const std::string& prefix) = 0;
  virtual void remove_version(const Listed& version) = 0;
};

inline std::optional<Bytes> get_unless_damaged(Store& store, const std::string& name) {
  try {
    return store.get(name, {});
  } catch (const Error& error) {
    if (error.code() != Code::kDamaged) throw;
    return std::nullopt;
  }
}

}  // namespace millpond::bucket
