#include "tools/history/batches.h"

namespace millpond::histories {
namespace {

// A batch that has not been offered for this long will not grow: its host has stopped.
constexpr Duration kSilence = 1min;
constexpr Duration kRemembered = 5min;

}  // namespace

void Batches::forget_old(Time now) {
  std::erase_if(batches_, [&](const auto& one) { return one.second.offered < now - kRemembered; });
}

void Batches::add(pb::LoadBatches offered, Time now) {
  for (pb::LoadBatch& one : *offered.mutable_batches()) {
    if (one.rows().size() % sizeof(control::LoadRow) != 0) continue;
    Batch& batch = batches_[one.source()];
    if (!batch.closed) {
      batch = {.rows = std::make_shared<std::string>(std::move(*one.mutable_rows())),
               .closed = one.closed()};
    }
    batch.offered = now;
  }
}

Texts Batches::all() const {
  Texts texts;
  for (const auto& [source, batch] : batches_) texts.push_back(batch.rows);
  return texts;
}

Texts Batches::take_final(Time now) {
  Texts texts;
  for (auto& [source, batch] : batches_) {
    const bool is_final = batch.closed || batch.offered < now - kSilence;
    if (is_final && !std::exchange(batch.taken, true)) texts.push_back(batch.rows);
  }
  return texts;
}

}  // namespace millpond::histories
