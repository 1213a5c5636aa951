// The boots of one attached disk: it fetches the disk's own boot set ahead of the guest, and keeps
// its boot list up to date. No read waits for either, and whatever fails is left undone.
// docs/dev/boot-cache.md says how it behaves.
#pragma once

#include <functional>
#include <memory>

#include "host/cache/allowance.h"
#include "host/cache/own_set.h"
#include "host/disk/own_blocks.h"
#include "host/disk/stack.h"

namespace millpond::disk {

// One boot, or the wait for one after the disk is opened. It moves with its disk between loops.
struct OwnBoot {
  OwnBoot(std::atomic<uint64_t>& of_host, Time now) : all(of_host), began(now), read_at(now) {
    ++all;
  }
  OwnBoot(const OwnBoot&) = delete;
  ~OwnBoot() { --all; }

  std::atomic<uint64_t>& all;
  Time began;
  Time read_at;
  std::optional<cache::OwnSet> set;  // once it is loaded
  cache::Trail trail;                // empty until the first block is read
  map::BlockRange run;               // the latest reads, while each began where the last ended
  uint64_t unlisted_misses = 0;
  // Where the list says nothing, what follows a read on the disk is fetched.
  bool may_guess = false;
  cache::Allowance guesses{{.for_a_use = 150, .for_a_miss = 300}};
  map::BlockRange guessed;  // the latest
  bool is_guess_due = false;
};

class Boots {
 public:
  // It is cancelled only with the whole disk.
  using Store = std::function<Task<>(map::BootList)>;

  Boots(Context& context, Ownership& ownership, Stack& stack, Store store)
      : context_(context),
        ownership_(ownership),
        stack_(stack),
        store_(std::move(store)),
        tasks_(context.env) {}

  // The disk has been opened, perhaps for a boot.
  void expect();
  void note_read(map::BlockRange range);
  // After note_read, if memory lacks the range.
  void note_miss(map::BlockRange range);
  // Ends the boot, if there is one, and stores what it has taught.
  Task<> finish();

  std::unique_ptr<OwnBoot> pack();
  void go_on_from(std::unique_ptr<OwnBoot> boot);

 private:
  OwnBlocks own_blocks() const {
    return {context_, stack_.view(), ownership_.record().origin_layer()};
  }
  bool has_own_blocks() const;
  Time ends_at() const;
  bool has_blocks_due() const;
  bool has_news(const OwnBoot& boot) const;
  Task<> follow();
  Task<cache::OwnSet> load_set() const;
  void guess(uint64_t from);
  Task<> fetch_some();
  Task<> fetch(std::vector<map::BlockRange> ranges);
  Task<> learn_from(std::unique_ptr<OwnBoot> boot);

  Context& context_;
  Ownership& ownership_;
  Stack& stack_;
  Store store_;
  std::unique_ptr<OwnBoot> boot_;
  uint64_t most_lead_ = 0;
  Condition wake_;
  TaskGroup learning_{context_.env};
  TaskGroup tasks_;  // follows boot_, while there is one
};

}  // namespace millpond::disk
