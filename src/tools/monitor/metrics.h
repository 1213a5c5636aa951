// Prometheus's text, from the messages that heartbeats and `status` already use. A field with a
// mark from protocol/cluster/metric.proto is a metric named after its path, so a figure is defined
// in one place.
#pragma once

#include <google/protobuf/message.h>
#include <prometheus/metric_family.h>

#include <map>
#include <string>
#include <vector>

namespace millpond::monitor {

class Metrics {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  void add(const std::string& prefix, const google::protobuf::Message& message,
           const Labels& labels = {});
  void add_gauge(const std::string& name, const std::string& help, double value,
                 const Labels& labels = {});

  std::string text() const;

 private:
  void add_field(const std::string& prefix, const google::protobuf::Message& message,
                 const google::protobuf::FieldDescriptor& field, const Labels& labels);
  prometheus::ClientMetric& add_sample(const std::string& name, const std::string& help,
                                       prometheus::MetricType type, const Labels& labels);

  std::map<std::string, prometheus::MetricFamily> families_;
};

}  // namespace millpond::monitor
