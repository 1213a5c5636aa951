#include "manager/etcd/version.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <vector>

#include "runtime/base/error.h"

namespace millpond::etcd {
namespace {

const char* objection_to(Version version) {
  if (version < Version{3, 4, 16}) return "is too old";
  if (version >= Version{3, 5, 0} && version < Version{3, 5, 16}) return "is too old";
  return version >= Version{3, 7, 0} ? "is newer than this Millpond knows" : nullptr;
}

}  // namespace

Version supported_version(const std::string& output) {
  absl::string_view line = *absl::StrSplit(output, '\n').begin();
  const bool titled = absl::ConsumePrefix(&line, "etcd Version: ");
  const std::vector<absl::string_view> parts = absl::StrSplit(line, absl::ByAnyChar(".-+"));
  Version version;
  if (!titled || parts.size() < 3 || !absl::SimpleAtoi(parts[0], &version.major) ||
      !absl::SimpleAtoi(parts[1], &version.minor) || !absl::SimpleAtoi(parts[2], &version.patch)) {
    throw Error(Code::kInvalid, "`etcd --version` gives no version: {:.80}", std::string(line));
  }
  if (const char* objection = objection_to(version)) {
    throw Error(Code::kInvalid, "etcd {} {}: install 3.4 from 3.4.16, 3.5 from 3.5.16, or 3.6",
                std::string(line), objection);
  }
  return version;
}

// Releases of 3.5 go by one of their two lists of members, and 3.6 by the other. Before 3.5.20 a
// promotion, which each restart here ends with, is left out of that one, and 3.5.26 mends it.
void require_safe_step(Version from, Version to) {
  if (from < Version{3, 5, 0} || from >= Version{3, 5, 26} || to < Version{3, 6, 0}) return;
  throw Error(Code::kInvalid,
              "this member last ran etcd 3.5.{}, after which 3.6 can forget who votes: first run "
              "3.5.26 or a later 3.5 on every member",
              from.patch);
}

}  // namespace millpond::etcd
