#include "storm/histogram.h"

#include <nlohmann/json.hpp>

namespace millpond {

void to_json(nlohmann::ordered_json& json, const Histogram& histogram) {
  auto buckets = nlohmann::ordered_json::array();
  for (size_t i = 0; i < histogram.counts().size(); ++i) {
    if (histogram.counts()[i] == 0) continue;
    buckets.push_back({histogram.top_of(i) / 1us, histogram.counts()[i]});
  }
  json = {{"count", histogram.count()},
          {"p50_ms", in_ms(histogram.quantile(0.5))},
          {"p99_ms", in_ms(histogram.quantile(0.99))},
          {"p999_ms", in_ms(histogram.quantile(0.999))},
          {"max_ms", in_ms(histogram.max())},
          {"buckets_us", std::move(buckets)}};
}

void from_json(const nlohmann::ordered_json& json, Histogram& histogram) {
  histogram = {};
  for (const auto& bucket : json.at("buckets_us")) {
    histogram.record(std::chrono::microseconds(bucket.at(0).get<int64_t>()), bucket.at(1));
  }
}

}  // namespace millpond
