// Reads of an attached disk: the tail, laid over the layers.
#pragma once

#include "host/disk/allocation.h"
#include "host/disk/boots.h"
#include "host/disk/stack.h"
#include "host/disk/tail.h"

namespace millpond::disk {

// Each call looks at the tail and the view at one instant, and looks again if its sources have gone
// by the time that it reaches them. The caller holds the lease.
struct Reading {
  Context& context;
  Ownership& ownership;
  Stack& stack;
  const Tail& tail;
  Boots& boots;
  const admission::Weights& weights;
  mutable admission::FairQueue::Flow misses{context.links.read_queue(), weights};
  mutable cache::CacheLink::Reader clone{context.cache, ownership.record()};
  mutable map::Extents scratch{};
  // So that a disk whose logs are silent leaves most of the host's share to the others.
  mutable Semaphore fetching{context.budget.fetching() / 4};

  Task<Rope> read(uint64_t offset, uint64_t length) const;
  Task<std::vector<nbd::Run>> allocation(uint64_t offset, uint64_t length) const;

  // The steps of a read, for a ReadQueue. The first puts its extents into `scratch`, if the maps in
  // memory say where all of it is, and neither the tail nor a patch has any.
  bool try_locate(uint64_t offset, uint64_t length) const;
  void note_read(map::BlockRange blocks) const;
  // Nothing, and it has noted nothing, if another loop must hear of it first, or it must
  // wait for its turn.
  std::optional<pool::Favour> try_note_miss(map::BlockRange blocks) const;
  // It notes the miss, unless it is given what came of that.
  Task<Rope> read_missed(uint64_t offset, uint64_t length, std::optional<pool::Favour> known) const;
};

}  // namespace millpond::disk
