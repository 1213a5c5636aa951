#include "tools/cli/retention_options.h"

namespace millpond::cli {

std::vector<CLI::Option*> RetentionOptions::add_to(CLI::App& command, const std::string& prefix,
                                                   std::string_view what, int most) {
  const auto add = [&](const char* kind, std::optional<int>& count, const std::string& help) {
    return add_count(command, prefix + kind, count, 0, most, help);
  };
  const auto first_of = [&](const char* periods) {
    return fmt::format("Keep the first {} of so many {}", what, periods);
  };
  return {add("last", last_, fmt::format("Keep so many of the newest {}s", what)),
          add("hourly", hourly_, first_of("hours")), add("daily", daily_, first_of("days")),
          add("weekly", weekly_, first_of("weeks"))};
}

pb::Retention RetentionOptions::given() const {
  pb::Retention keep;
  keep.set_last(last_.value_or(0));
  keep.set_hourly(hourly_.value_or(0));
  keep.set_daily(daily_.value_or(0));
  keep.set_weekly(weekly_.value_or(0));
  return keep;
}

}  // namespace millpond::cli
