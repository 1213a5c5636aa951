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
  if (version >= Version{3, 5, 0} && version < Version{3, 5, 20}) {
    return "can forget that a member was promoted, which happens at each restart here";
  }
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
    throw Error(Code::kInvalid, "etcd {} {}: install 3.4 from 3.4.16, 3.5 from 3.5.20, or 3.6",
                std::string(line), objection);
  }
  return version;
}

}  // namespace millpond::etcd
