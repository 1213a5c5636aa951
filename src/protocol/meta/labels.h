// Labels: pairs of a key and a value that a disk's user puts on it, and selects disks by. They are
// part of the disk's record, which its owner commits often, so they are kept small.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "protocol/meta/records.pb.h"

namespace millpond::meta {

using Labels = google::protobuf::RepeatedPtrField<pb::Label>;

// Sets each of `changes` that has a value, and removes each that has none. Throws kInvalid.
void change_labels(Labels& labels, const Labels& changes);

// Adds "KEY=VALUE" or "KEY", or several with commas between them. Throws kInvalid.
void parse_labels(std::string_view text, Labels& labels);
std::string labels_text(const Labels& labels);
std::map<std::string, std::string> labels_map(const Labels& labels);

// Whether `labels` has every key of `selector`, and every value that it gives.
bool matches(const Labels& labels, const Labels& selector);

}  // namespace millpond::meta
