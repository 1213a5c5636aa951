#include "node/log/reader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::logstore {
namespace {

// Records this close together are read at once. Runs stay short, so that checking one is brief.
constexpr uint64_t kMaxGapBytes = 16 * kKiB;
constexpr uint64_t kMaxRunBytes = 512 * kKiB;
constexpr size_t kParallelReads = 8;

struct Slot {
  Stored stored;
  enum : uint8_t { kWanted, kFound, kMissing, kUnreadable } state = kWanted;
  bool was_bad = false;  // at an earlier read

  uint64_t start() const { return stored.listing.entry.position(); }
  uint64_t end() const { return start() + stored.listing.entry.data_bytes(); }
};

Task<> read_run(Device& device, Index& index, std::span<Slot*> run) {
  const Result<Window> window =
      co_await attempt(device.read(run.front()->start(), run.back()->end()));
  for (Slot* slot : run) {
    Listing& listing = slot->stored.listing;
    if (!index.holds(listing)) {
      probe("log.moved_while_read");
      continue;
    }
    if (!window) {
      probe("log.unreadable");
      slot->state = Slot::kUnreadable;
      continue;
    }
    std::optional<Bytes> data = window->data(listing.entry);
    if (!data && !std::exchange(slot->was_bad, true)) {
      probe("log.record_read_again");
      continue;
    }
    slot->state = Slot::kFound;
    if (data) {
      slot->stored.data = std::move(*data);
      continue;
    }
    probe("log.record_damaged");
    spdlog::error("log record {} of disk {:016x} is damaged: it now depends on its other copy",
                  listing.entry.seq, listing.disk);
    listing.entry.lost = 1;
    index.add(listing);
  }
}

// Looks up where each wanted record is now, and returns those that need a read, in device order.
std::vector<Slot*> locate(const Index& index, std::vector<Slot>& slots) {
  std::vector<Slot*> unread;
  for (Slot& slot : slots) {
    if (slot.state != Slot::kWanted) continue;
    Listing& listing = slot.stored.listing;
    const Entry* entry = index.find(listing.disk, listing.epoch, listing.entry.seq);
    if (entry == nullptr) {
      slot.state = Slot::kMissing;
      continue;
    }
    listing.entry = *entry;
    if (entry->data_bytes() == 0) {
      slot.state = Slot::kFound;
    } else {
      unread.push_back(&slot);
    }
  }
  std::ranges::sort(unread, {}, &Slot::start);
  return unread;
}

}  // namespace

Task<Found> read_records(Env& env, Device& device, Index& index, std::vector<Listing> wanted) {
  std::vector<Slot> slots;
  slots.reserve(wanted.size());
  for (const Listing& listing : wanted) slots.push_back({.stored = {.listing = listing}});

  for (auto unread = locate(index, slots); !unread.empty(); unread = locate(index, slots)) {
    std::vector<Task<>> reads;
    for (size_t first = 0, next = 1; first < unread.size(); ++next) {
      if (next < unread.size() && unread[next]->start() <= unread[next - 1]->end() + kMaxGapBytes &&
          unread[next]->end() - unread[first]->start() <= kMaxRunBytes) {
        continue;
      }
      reads.push_back(read_run(device, index, std::span(unread).subspan(first, next - first)));
      first = next;
    }
    co_await run_all(env, std::move(reads), kParallelReads);
  }

  Found found;
  for (Slot& slot : slots) {
    if (slot.state == Slot::kFound) found.records.push_back(std::move(slot.stored));
    found.any_unreadable |= slot.state == Slot::kUnreadable;
  }
  co_return found;
}

}  // namespace millpond::logstore
