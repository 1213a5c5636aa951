#include "protocol/meta/labels.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <vector>

#include "runtime/base/error.h"

namespace millpond::meta {
namespace {

constexpr size_t kMostLabels = 16;
constexpr size_t kLongestLabelKey = 63;
constexpr size_t kMostLabelBytes = 1024;

void check_label(const pb::Label& label) {
  const std::string& key = label.key();
  const auto fits_key = [](char c) {
    return absl::ascii_isalnum(c) || std::string_view("-_./").contains(c);
  };
  if (key.empty() || key.size() > kLongestLabelKey || !absl::ascii_isalnum(key.front()) ||
      !std::ranges::all_of(key, fits_key)) {
    throw Error(Code::kInvalid,
                "'{}' is not a valid key for a label: use 1 to {} ASCII letters, digits, '-', '_', "
                "'.' and '/', starting with a letter or a digit",
                absl::CHexEscape(key.substr(0, kLongestLabelKey + 1)), kLongestLabelKey);
  }
  if (label.value().contains(',') || std::ranges::any_of(label.value(), absl::ascii_iscntrl) ||
      !std::ranges::all_of(label.value(), absl::ascii_isascii)) {
    throw Error(Code::kInvalid, "the value of the label {} must be printable ASCII, with no comma",
                key);
  }
}

}  // namespace

void change_labels(Labels& labels, const Labels& changes) {
  std::map<std::string, pb::Label> sorted;
  for (const pb::Label& label : labels) sorted[label.key()] = label;
  for (const pb::Label& change : changes) {
    check_label(change);
    sorted[change.key()] = change;
    if (!change.has_value()) sorted.erase(change.key());
  }
  size_t bytes = 0;
  for (const auto& [key, label] : sorted) bytes += key.size() + label.value().size();
  if (sorted.size() > kMostLabels || bytes > kMostLabelBytes) {
    throw Error(Code::kInvalid, "a disk has at most {} labels, of {} bytes in all", kMostLabels,
                kMostLabelBytes);
  }
  labels.Clear();
  for (auto& [key, label] : sorted) *labels.Add() = std::move(label);
}

void parse_labels(std::string_view text, Labels& labels) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), ',');
  for (const std::string& part : parts) {
    const size_t equals = part.find('=');
    pb::Label& label = *labels.Add();
    label.set_key(part.substr(0, equals));
    if (equals != std::string::npos) label.set_value(part.substr(equals + 1));
    check_label(label);
  }
}

std::string labels_text(const Labels& labels) {
  std::string text;
  for (const pb::Label& label : labels) {
    text += (text.empty() ? "" : ",") + label.key();
    if (label.has_value()) text += "=" + label.value();
  }
  return text;
}

std::map<std::string, std::string> labels_map(const Labels& labels) {
  std::map<std::string, std::string> values;
  for (const pb::Label& label : labels) values[label.key()] = label.value();
  return values;
}

bool matches(const Labels& labels, const Labels& selector) {
  return std::ranges::all_of(selector, [&](const pb::Label& wanted) {
    const auto found = std::ranges::find(labels, wanted.key(), &pb::Label::key);
    return found != labels.end() && (!wanted.has_value() || found->value() == wanted.value());
  });
}

}  // namespace millpond::meta
