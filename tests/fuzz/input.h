// A fuzzer's input, as a source of choices.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include "runtime/base/bytes.h"

namespace millpond::fuzz {

class Input : public FuzzedDataProvider {
 public:
  using FuzzedDataProvider::FuzzedDataProvider;

  bool empty() { return remaining_bytes() == 0; }
  uint64_t up_to(uint64_t most) { return ConsumeIntegralInRange<uint64_t>(0, most); }
  bool rarely() { return up_to(15) == 15; }
  Bytes bytes(size_t most) { return Bytes::copy(ConsumeBytesAsString(up_to(most))); }

  // Mostly small, which is where the valid values are.
  uint64_t number(uint64_t usual_most) { return up_to(rarely() ? UINT64_MAX : usual_most); }

  // `valid` with a few of its bytes replaced, and now and then cut short.
  Bytes mangle(ByteSpan valid) {
    Bytes mangled = Bytes::copy(valid);
    for (uint64_t edits = up_to(4); edits > 0 && !valid.empty(); --edits) {
      mangled.mutable_data()[up_to(valid.size() - 1)] = ConsumeIntegral<uint8_t>();
    }
    return rarely() ? mangled.slice(0, up_to(valid.size())) : mangled;
  }
};

}  // namespace millpond::fuzz
