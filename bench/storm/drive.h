// A disk as a VM sees it: when the connection breaks, it reconnects and sends the unanswered
// requests again, as QEMU does. Unlike QEMU, it also follows the disk to another host. It belongs
// to one thread.
#pragma once

#include <list>

#include "runtime/io/sync.h"
#include "runtime/io/task_group.h"
#include "storm/site.h"

namespace millpond::bench {

// Whatever has gone unanswered for this long is named in the log.
inline constexpr Duration kOverdue = 10s;
// After this long the storm gives up on it.
inline constexpr Duration kUnrecoverable = 3min;

// Calls throw if the storage answers with an error, or says nothing for minutes.
class Drive {
 public:
  Drive(Env& env, Site& site, std::string name, std::string address);

  const std::string& name() const { return name_; }
  bool trims_to_zeros() const { return site_.trims_to_zeros(); }
  uint64_t reconnections() const { return connections_ > 0 ? connections_ - 1 : 0; }

  // Waits for a connection.
  Task<uint64_t> size();
  Task<Bytes> read(Range range);
  Task<> write(uint64_t offset, Bytes data);
  Task<> zero(Range range);
  Task<> trim(Range range);
  Task<> flush();

 private:
  struct Call {
    std::string_view kind;
    Range range;
    Time began;
    bool reported = false;
  };

  template <class T>
  Task<T> persist(std::string_view kind, Range range, auto request);
  void report_overdue();
  void drop(const std::shared_ptr<Link>& link);

  Task<> maintain();
  Task<> reconnect();
  Task<bool> has_moved();

  Env& env_;
  Site& site_;
  std::string name_;
  std::string address_;
  std::shared_ptr<Link> link_;
  uint64_t connections_ = 0;
  std::list<Call> calls_;  // oldest first
  Time quiet_since_;       // the last answer, or the call that ended an idle time
  std::string trouble_ = "it does not answer";
  std::optional<Promise<std::string>> search_;  // for its address
  std::string search_trouble_;  // a clause to follow trouble_, if the last search failed
  bool given_up_ = false;
  Condition changed_;
  TaskGroup maintenance_;
};

}  // namespace millpond::bench
