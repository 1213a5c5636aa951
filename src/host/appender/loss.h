// Why a disk is down, in a form that says what must come back. Its record keeps it as words, which
// every version writes and shows.
#pragma once

#include <string>
#include <string_view>

#include "protocol/log/record.h"

namespace millpond::appender {

struct Loss {
  Seq through = 0;      // the records up to this one existed, and some were missing
  bool logs = false;    // no sound log could say where the records end
  bool reused = false;  // the logs may have released records that restored metadata needs

  static Loss from_words(std::string_view words);
  // Empty if nothing is lost.
  std::string words() const;

  void add(const Loss& other);
  bool operator==(const Loss&) const = default;
};

}  // namespace millpond::appender
