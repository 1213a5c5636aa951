#include "node/log/continuity.h"

namespace millpond::logstore {

bool Continuity::has_all_after(DiskId id, Seq after) const {
  if (const Index::Disk* disk = index_.find(id)) {
    // Records are released in order, so only a chunk that was freed can have taken later ones.
    // A copy shows nothing: it is younger than those, or in an epoch that the metadata may lack.
    for (const auto& [epoch, entries] : disk->epochs) {
      const auto next = entries.find(after + 1);
      if (next != entries.end() && !next->recovery && !next->copied && next->mark < next->seq &&
          space_.chunk(layout_.chunk_at(next->position())).generation >= unbroken_from_) {
        return true;
      }
    }
  }
  const auto at_start = last_at_start_.find(id);
  if (unbroken_from_ > 1) return false;
  if (at_start == last_at_start_.end() || at_start->second <= after) return true;
  return index_.find(id) != nullptr && index_.find(id)->last_seq >= at_start->second;
}

}  // namespace millpond::logstore
