// The options --keep-last, --keep-hourly, --keep-daily and --keep-weekly, or such with another
// prefix.
#pragma once

#include "protocol/meta/retention.pb.h"
#include "tools/cli/arguments.h"

namespace millpond::cli {

class RetentionOptions {
 public:
  // `what` is kept: "snapshot", say.
  std::vector<CLI::Option*> add_to(CLI::App& command, const std::string& prefix,
                                   std::string_view what, int most);
  pb::Retention given() const;

 private:
  std::optional<int> last_;
  std::optional<int> hourly_;
  std::optional<int> daily_;
  std::optional<int> weekly_;
};

}  // namespace millpond::cli
