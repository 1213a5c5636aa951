// The record that takes the number of a withdrawn write.
#pragma once

#include "protocol/log/record.h"
#include "protocol/meta/catalog.h"

namespace millpond::disk {

// It zeroes a block past the end of any disk, so it changes nothing, and no guest can send its
// like.
inline constexpr log::RecordHeader kFiller{
    .offset = meta::kMaxDiskBytes, .length = kBlockBytes, .kind = log::Kind::kZero};

}  // namespace millpond::disk
