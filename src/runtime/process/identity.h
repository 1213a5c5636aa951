// A name for one process that, unlike its pid, is never given to another.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>

namespace millpond::process {

class Identity {
 public:
  enum class State : uint8_t {
    kRunning,  // or frozen
    kDying,    // it will run no more, but may still hold its files and ports
    kGone,
  };

  // Nothing if there is no such process.
  static std::optional<Identity> of(pid_t pid);
  // Nothing if the file is missing, or was not written by save().
  static std::optional<Identity> load(const std::filesystem::path& file);
  void save(const std::filesystem::path& file) const;

  pid_t pid() const { return pid_; }
  State state() const;
  // Does nothing if the process is gone. Throws kDenied.
  void signal(int number) const;

 private:
  pid_t pid_ = 0;
  uint64_t started_ = 0;  // in clock ticks since the boot
  std::string boot_;
};

}  // namespace millpond::process
