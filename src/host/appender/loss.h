// Why a disk is down, in a form that says what must come back.
#pragma once

#include <string>

#include "protocol/log/record.h"
#include "protocol/meta/records.pb.h"

namespace millpond::appender {

struct Loss {
  Seq through = 0;      // the records up to this one existed, and some were missing
  bool logs = false;    // no sound log could say where the records end
  bool reused = false;  // the logs may have released records that restored metadata needs

  static Loss of(const pb::Disk& disk);
  // With `words` for people, which begin with its own.
  void record_in(pb::Disk& disk, const std::string& words) const;
  // Empty if nothing is lost.
  std::string words() const;

  void add(const Loss& other);
  bool operator==(const Loss&) const = default;
};

}  // namespace millpond::appender
