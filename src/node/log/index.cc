#include "node/log/index.h"

#include <algorithm>

#include "protocol/meta/lineage.h"

namespace millpond::logstore {
namespace {

// The records of an epoch that still count are those past `after`, up to `through`.
struct Span {
  Seq after = 0;
  Seq through = UINT64_MAX;
};

Span what_counts(const pb::Release& release, log::EpochId epoch) {
  // The release was made before this term began, and says nothing about it.
  if (log::term_of(epoch) > release.term()) return {};
  bool superseded = log::term_of(epoch) < release.term();
  for (const pb::Epoch& listed : release.epochs()) {
    if (listed.id() == epoch) {
      return {release.destaged(), listed.has_end() ? listed.end() : UINT64_MAX};
    }
    superseded |= listed.id() > epoch;
  }
  // Unless it is superseded, an unlisted epoch may yet be committed.
  return {release.destaged(), superseded ? 0 : UINT64_MAX};
}

}  // namespace

const Index::Disk* Index::find(DiskId disk) const {
  const auto found = disks_.find(disk);
  return found == disks_.end() ? nullptr : &found->second;
}

const Entry* Index::find(DiskId disk, log::EpochId epoch, Seq seq) const {
  const Disk* held = find(disk);
  if (held == nullptr || seq > held->last_seq) return nullptr;
  const auto entries = held->epochs.find(epoch);
  if (entries == held->epochs.end()) return nullptr;
  const auto entry = entries->second.find(seq);
  return entry == entries->second.end() ? nullptr : &*entry;
}

bool Index::holds(const Listing& listing) const {
  const Entry* entry = find(listing.disk, listing.epoch, listing.entry.seq);
  return entry != nullptr && entry->position() == listing.entry.position();
}

std::vector<Listing> Index::between(uint64_t start, uint64_t end) const {
  std::vector<Listing> listings;
  for (const auto& [id, disk] : disks_) {
    for (const auto& [epoch, entries] : disk.epochs) {
      for (const Entry& entry : entries) {
        if (entry.position() >= start && entry.position() < end) {
          listings.push_back({id, epoch, entry});
        }
      }
    }
  }
  return listings;
}

std::string Index::headers(DiskId disk, Seq after) const {
  std::string headers;
  const Disk* held = find(disk);
  if (held == nullptr) return headers;
  for (const auto& [epoch, entries] : held->epochs) {
    for (auto entry = entries.upper_bound(after); entry != entries.end(); ++entry) {
      if (entry->lost) continue;
      const log::RecordHeader header = Listing{disk, epoch, *entry}.header();
      headers.append(reinterpret_cast<const char*>(&header), sizeof header);
    }
  }
  return headers;
}

bool Index::shows(const pb::Mark& mark) const {
  const Entry* last = find(mark.disk(), mark.epoch(), mark.acknowledged());
  if (last == nullptr) return false;
  const Entries& entries = find(mark.disk())->epochs.at(mark.epoch());
  Seq shown = last->mark;
  for (auto entry = entries.upper_bound(shown); shown < last->seq; ++entry) {
    if (entry->seq != ++shown || entry->lost) return false;
  }
  return true;
}

void Index::add(const Listing& listing) {
  const Entry& entry = listing.entry;
  space_.add(listing);
  Disk& disk = disks_[listing.disk];
  if (disk.epochs.empty()) disk.since = space_.distance(entry.position());
  Entries& entries = disk.epochs[listing.epoch];
  auto place = entry.seq > disk.last_seq ? entries.end() : entries.lower_bound(entry.seq);
  if (place != entries.end() && place->seq == entry.seq) {
    forget(disk, {listing.disk, listing.epoch, *place});
    place = entries.erase(place);
  }
  entries.insert(place, entry);
  disk.stored_bytes += listing.stored_bytes();
  disk.lost_records += entry.lost;
  disk.last_seq = std::max(disk.last_seq, entry.seq);
}

void Index::forget(Disk& disk, const Listing& listing) {
  disk.stored_bytes -= listing.stored_bytes();
  disk.lost_records -= listing.entry.lost;
  space_.remove(listing);
}

void Index::drop(DiskId id, Disk& disk, log::EpochId epoch, Entries::iterator from,
                 Entries::iterator to) {
  for (auto entry = from; entry != to; ++entry) forget(disk, {id, epoch, *entry});
  disk.epochs.at(epoch).erase(from, to);
}

void Index::drop_if(DiskId id, Disk& disk, log::EpochId epoch,
                    const std::function<bool(const Entry&)>& is_spent) {
  Entries& entries = disk.epochs.at(epoch);
  for (auto entry = entries.begin(); entry != entries.end();) {
    const bool goes = is_spent(*entry);
    if (goes) forget(disk, {id, epoch, *entry});
    entry = goes ? entries.erase(entry) : std::next(entry);
  }
}

void Index::release(const pb::Release& release, Generation spared_from) {
  const auto is_spared = [&](log::EpochId epoch) {
    return spared_from != kSpareNone && meta::is_leap_between(log::term_of(epoch), release.term());
  };
  marks_.forget_if(release.disk(), [&](log::EpochId epoch, Seq seq) {
    const Span counts = what_counts(release, epoch);
    return !is_spared(epoch) && (seq <= counts.after || counts.through != UINT64_MAX);
  });
  const auto found = disks_.find(release.disk());
  if (found == disks_.end()) return;
  auto& [id, disk] = *found;
  const uint64_t stored_before = disk.stored_bytes;
  for (auto& [epoch, entries] : disk.epochs) {
    const Span counts = what_counts(release, epoch);
    if (is_spared(epoch)) {
      drop_if(id, disk, epoch, [&](const Entry& entry) {
        return (entry.seq <= counts.after || entry.seq > counts.through) &&
               (entry.lost || space_.generation_at(entry.position()) < spared_from);
      });
    } else {
      drop(id, disk, epoch, entries.upper_bound(counts.through), entries.end());
      drop(id, disk, epoch, entries.begin(), entries.upper_bound(counts.after));
    }
  }
  if (disk.stored_bytes != stored_before) tidy(id);
}

void Index::release_before(DiskId id, Generation generation) {
  const auto found = disks_.find(id);
  if (found == disks_.end()) return;
  Disk& disk = found->second;
  const uint64_t stored_before = disk.stored_bytes;
  for (auto& [epoch, entries] : disk.epochs) {
    drop_if(id, disk, epoch, [&](const Entry& entry) {
      return space_.generation_at(entry.position()) < generation;
    });
  }
  if (disk.stored_bytes != stored_before) tidy(id);
}

void Index::tidy(DiskId id) {
  Disk& disk = disks_.at(id);
  std::erase_if(disk.epochs, [](const auto& epoch) { return epoch.second.empty(); });
  disk.since = UINT64_MAX;
  for (const auto& [epoch, entries] : disk.epochs) {
    disk.since = std::min(disk.since, space_.distance(entries.begin()->position()));
  }
  if (disk.epochs.empty()) disks_.erase(id);
}

void Index::release_all(DiskId disk) {
  pb::Release everything;
  everything.set_disk(disk);
  everything.set_term(UINT32_MAX);
  everything.set_destaged(UINT64_MAX);
  release(everything, kSpareNone);
}

}  // namespace millpond::logstore
