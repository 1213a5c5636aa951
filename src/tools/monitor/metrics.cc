#include "tools/monitor/metrics.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/strip.h>
#include <google/protobuf/reflection.h>
#include <prometheus/text_serializer.h>

#include <array>
#include <limits>

#include "protocol/cluster/figures.pb.h"
#include "runtime/base/histogram.h"

namespace millpond::monitor {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using prometheus::MetricType;

constexpr std::array<Duration, 15> kBounds{100us, 250us, 500us, 1ms,   2ms, 5ms, 10ms, 20ms,
                                           50ms,  100ms, 250ms, 500ms, 1s,  5s,  30s};

double value_of(const Message& message, const FieldDescriptor& field) {
  const auto& fields = *message.GetReflection();
  switch (field.cpp_type()) {
    case FieldDescriptor::CPPTYPE_BOOL:
      return fields.GetBool(message, &field) ? 1 : 0;
    case FieldDescriptor::CPPTYPE_STRING:
      return fields.GetString(message, &field).empty() ? 0 : 1;
    case FieldDescriptor::CPPTYPE_UINT32:
      return fields.GetUInt32(message, &field);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return fields.GetDouble(message, &field);
    default:
      return static_cast<double>(fields.GetUInt64(message, &field));
  }
}

prometheus::ClientMetric::Histogram fold(const pb::Latencies& latencies) {
  const Histogram fine({latencies.counts().begin(), latencies.counts().end()});
  prometheus::ClientMetric::Histogram coarse;
  coarse.sample_count = fine.count();
  coarse.sample_sum = in_seconds(Duration(latencies.total_ns()));
  for (const Duration bound : kBounds) {
    coarse.bucket.push_back({fine.count_up_to(bound), in_seconds(bound)});
  }
  coarse.bucket.push_back({fine.count(), std::numeric_limits<double>::infinity()});
  return coarse;
}

}  // namespace

void Metrics::add(const std::string& prefix, const Message& message, const Labels& labels) {
  const auto& type = *message.GetDescriptor();
  for (int i = 0; i < type.field_count(); ++i) add_field(prefix, message, *type.field(i), labels);
}

void Metrics::add_field(const std::string& prefix, const Message& message,
                        const FieldDescriptor& field, const Labels& labels) {
  const auto& fields = *message.GetReflection();
  const auto& marks = field.options();
  if (marks.HasExtension(pb::each)) {
    const std::string& label = marks.GetExtension(pb::each);
    for (const Message& item : fields.GetRepeatedFieldRef<Message>(message, &field)) {
      Labels own = labels;
      own.push_back({label, item.GetReflection()->GetString(item, item.GetDescriptor()->field(0))});
      add(absl::StrCat(prefix, "_", label), item, own);
    }
  }
  if (field.is_repeated() || (field.has_presence() && !fields.HasField(message, &field))) return;

  const std::string name = prefix + "_" + field.name();
  if (absl::string_view stem = name;
      absl::ConsumeSuffix(&stem, "_microseconds") && marks.HasExtension(pb::gauge)) {
    add_gauge(absl::StrCat(stem, "_seconds"), marks.GetExtension(pb::gauge),
              value_of(message, field) / 1e6, labels);
  } else if (absl::ConsumeSuffix(&stem, "_days_left")) {
    add_gauge(absl::StrCat(stem, "_left_seconds"), marks.GetExtension(pb::gauge),
              value_of(message, field) * in_seconds(24h), labels);
  } else if (marks.HasExtension(pb::gauge)) {
    add_gauge(name, marks.GetExtension(pb::gauge), value_of(message, field), labels);
  } else if (marks.HasExtension(pb::counter)) {
    add_sample(name + "_total", marks.GetExtension(pb::counter), MetricType::Counter, labels)
        .counter.value = value_of(message, field);
  } else if (marks.HasExtension(pb::histogram)) {
    add_sample(name + "_seconds", marks.GetExtension(pb::histogram), MetricType::Histogram, labels)
        .histogram = fold(dynamic_cast<const pb::Latencies&>(fields.GetMessage(message, &field)));
  } else if (field.message_type() != nullptr) {
    add(name, fields.GetMessage(message, &field), labels);
  }
}

void Metrics::add_gauge(const std::string& name, const std::string& help, double value,
                        const Labels& labels) {
  add_sample(name, help, MetricType::Gauge, labels).gauge.value = value;
}

prometheus::ClientMetric& Metrics::add_sample(const std::string& name, const std::string& help,
                                              MetricType type, const Labels& labels) {
  prometheus::MetricFamily& family =
      families_.try_emplace(name, prometheus::MetricFamily{name, help, type, {}}).first->second;
  prometheus::ClientMetric& sample = family.metric.emplace_back();
  sample.label = labels;
  return sample;
}

std::string Metrics::text() const {
  std::vector<prometheus::MetricFamily> all;
  all.reserve(families_.size());
  for (const auto& [name, family] : families_) all.push_back(family);
  return prometheus::TextSerializer().Serialize(all);
}

}  // namespace millpond::monitor
