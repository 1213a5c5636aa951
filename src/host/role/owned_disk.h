// A disk on this host, from the first attempt to get it until it has gone.
//
//   opening ──► serving ◄──► leaving ──► gone        any state can end in `gone`, if the ownership
//   does
//                  └───────► yielding ──► yielded
//
// A takeover that has made an attachment pauses before its last commit, so that the client's
// opening can join that. Anything else that wants the disk ends the pause.
#pragma once

#include <map>
#include <memory>

#include "host/disk/disk.h"
#include "host/role/tenancy.h"

namespace millpond::host {

class OwnedDisk {
 public:
  enum class State : uint8_t {
    kOpening,
    kServing,
    kLeaving,   // its connections are closed, and a detach that is called off serves again
    kYielding,  // to a migration: its connections stay open, and get nothing but flushes
    kYielded,
    kGone,
  };

  void enter(State state) {
    state_ = state;
    changed.notify_all();
  }
  bool is_opening() const { return state_ == State::kOpening; }
  bool serving() const { return state_ == State::kServing && !disk->has_ended(); }
  bool yielded() const { return state_ == State::kYielding || state_ == State::kYielded; }
  // The host may attach the disk anew.
  bool is_over() const { return state_ == State::kYielded || state_ == State::kGone; }

  Task<> until_opened_or_over() {
    wanted.set();
    while (is_opening()) co_await changed.wait();
  }
  Task<> until_serving_or_over() {
    while (!serving() && !is_over()) co_await changed.wait();
  }

  bool surely_has_name(const std::string& name) const {
    if (disk->record().name() != name) return false;
    const auto doubt = doubtful_names.find(name);
    return doubt == doubtful_names.end() || disk->revision() > doubt->second;
  }

  std::unique_ptr<disk::Disk> disk;                // set before `opened`
  std::optional<Tenancy> tenancy;                  // likewise
  Promise<> opened;                                // or it has paused
  Promise<std::function<void(pb::Disk&)>> wanted;  // with a client's opening, if it is for that
  bool is_paused = false;
  bool is_joined = false;     // that opening is editing the record for the takeover's commit
  bool awaits_image = false;  // why `opened` failed: it is to be tried again
  int connections = 0;
  Time unused_since = kNever;  // see OwnedDisks::detach_unused
  bool was_attached = false;   // an attachment has been made for it since it came
  uint64_t writes_asked = 0;   // by any connection
  Seq orphaned_through = 0;    // the records of connections that have closed end here
  Semaphore choosing_writer;   // held through each commit that may change who writes
  int giving_way = 0;          // commits under way that count on a migration's source not to write
  Condition changed;           // the state, `connections` or `giving_way`
  // The last revision of its record from which a rename may take each of these names.
  std::map<std::string, Revision> doubtful_names;

 private:
  State state_ = State::kOpening;
};

}  // namespace millpond::host
