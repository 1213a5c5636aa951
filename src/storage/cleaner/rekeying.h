// Once the master key has been replaced, blocks under keys of the tenant `default` are packed again
// under the second tenant's. Their old segments are then garbage, for the rest of the cleaner.
//
// A layer's record says whether it may have such blocks, and how far they have been done.
#pragma once

#include "runtime/io/usual_time.h"
#include "storage/cleaner/executor.h"

namespace millpond::cleaner {

// The most that one order reads, or writes.
inline constexpr uint32_t kRekeyedBlocks = pool::kMaxSegmentBlocks;

// The key to pack blocks under now, for a disk or a layer that has `tenant` in its record.
Task<packing::KeyName> current_key(meta::Reader& reader, uint64_t owner, uint32_t tenant);

// The part of rewrite() for an order that `rekeys`.
Task<> rekey(Tools tools, pb::Layer& layer, pool::SegmentSink& sink, pb::Cleaned& cleaned);

// Gives those orders.
class Rekeyer {
 public:
  Rekeyer(Env& env, Executor& executor, std::function<bool(LayerId)> is_mine)
      : env_(env), executor_(executor), is_mine_(std::move(is_mine)) {}

  // To be told of every change to the census.
  void note(const Census& census, const LayerSet& touched);
  // Of all managers' layers.
  size_t layers_left() const { return rest_until_.size(); }
  // Takes at most `room` blocks, and starts nothing after `deadline`. Returns whether it got on.
  Task<bool> advance(const Census& census, uint64_t room, Time deadline);

 private:
  Env& env_;
  Executor& executor_;
  std::function<bool(LayerId)> is_mine_;
  UsualTime failing_;
  std::map<LayerId, Time> rest_until_;
};

}  // namespace millpond::cleaner
