// Faults of the environment and bad input are thrown as an Error. Bugs stop the process: see CHECK.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <expected>
#include <source_location>
#include <stdexcept>
#include <string>
#include <string_view>

namespace millpond {

// The numbers cross the wire: never change one.
enum class Code : uint8_t {
  kInvalid = 1,      // the request is wrong, and would be wrong again
  kNotFound = 2,     // no such disk, snapshot, segment or record
  kExists = 3,       // the name is taken
  kBusy = 4,         // refused while something is in use
  kDenied = 5,       // wrong key, read-only export or no attachment
  kUnavailable = 6,  // no connection or no answer in time; the request may have been carried out
  kUndecided = 7,    // whether a commit was applied can no longer be found out
  kFenced = 8,       // another owner has the disk
  kStale = 9,        // the metadata behind the request has moved on: read it again
  kNoSpace = 10,
  kDamaged = 11,  // a checksum or a format is wrong
  kIo = 12,       // the operating system reported a failure
  kNoKey = 13,    // a key to encrypted blocks is missing or wrong. The blocks are not damaged
  kOverQuota = 14,
  kNotGiven = 20,  // no manager has given that disk to the host that asks
};

class Error : public std::runtime_error {
 public:
  // What an error's code leaves open, for callers in this process. Messages are for people.
  enum class Reason : uint8_t {
    kNone,
    kNodeAwaited,  // a node that is down may have the data
    kLogAwaited,   // a takeover waits for a log
    kBlankLog,     // a drive waits for its log,
    kBlankPool,    // for its pool,
    kUnmounted,    // or for its file system
    kNotServed,    // the peer does not know the method
  };

  template <class... Args>
  Error(Code code, fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)), code_(code) {}

  Code code() const { return code_; }
  Reason reason() const { return reason_; }
  Error because(Reason reason) const {
    Error error = *this;
    error.reason_ = reason;
    return error;
  }

 private:
  Code code_;
  Reason reason_ = Reason::kNone;
};

template <class T = void>
using Result = std::expected<T, Error>;

// Reports a bug and aborts.
[[noreturn]] void panic(std::string_view what,
                        std::source_location where = std::source_location::current());

}  // namespace millpond

// An invariant, checked in every build. Input from a client or a disk earns an Error instead.
#define CHECK(condition) ((condition) ? void() : ::millpond::panic("check failed: " #condition))
