#include "tools/monitor/history_json.h"

namespace millpond::monitor {

nlohmann::ordered_json history_json(const pb::DiskHistory& history, bool with_machines) {
  using Json = nlohmann::ordered_json;
  const auto ms = [](uint64_t us) {
    return us == 0 ? Json() : Json(static_cast<double>(us) / 1000);
  };
  const auto text = [](const std::string& words) { return words.empty() ? Json() : Json(words); };
  Json periods = Json::array();
  for (const pb::HistoryPeriod& period : history.periods()) {
    Json one{{"start", period.start()},
             {"seconds", period.seconds()},
             {"reads", period.reads()},
             {"writes", period.writes()},
             {"read_bytes", period.read_bytes()},
             {"written_bytes", period.written_bytes()},
             {"read_p99_ms", ms(period.read_p99_us())},
             {"write_p99_ms", ms(period.write_p99_us())},
             {"slowest_ms", ms(period.slowest_us())},
             {"cause", text(period.cause())}};
    if (with_machines) {
      one["machine"] = text(period.machine());
      one["hosts"] = std::vector(period.hosts().begin(), period.hosts().end());
    }
    periods.push_back(std::move(one));
  }
  return {{"periods", std::move(periods)}, {"managers_left_out", history.left_out_size()}};
}

}  // namespace millpond::monitor
