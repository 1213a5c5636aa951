#include "host/appender/history.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "protocol/meta/lineage.h"

namespace millpond::appender {
namespace {

enum class Proof : uint8_t { kProved, kWaiting, kImpossible };

// Another log has never held the epoch's records, however sound it is. One of the two may have been
// hidden by a mount.
bool is_useless(const pb::Member& member, const Testimony& testimony) {
  const bool is_another_log = member.log() != 0 && member.log() != testimony.log;
  const bool is_spared = testimony.whole_since_boot && testimony.boot == member.boot();
  return testimony.gone || (testimony.damaged && !is_spared) || is_another_log;
}

// An acknowledged record is on some `copies` members, so every such choice needs a witness: one
// complete member or, failing that, all of them accounted for and one at least undamaged.
Proof prove_absence(const pb::Epoch& epoch, int copies, const Testimonies& testimonies) {
  int silent = 0;
  int unsure = 0;   // restarted, and so possibly on an old copy of its disk
  int useless = 0;  // damaged, replaced or gone
  for (const pb::Member& member : epoch.members()) {
    const auto found = testimonies.find(member.node());
    if (found == testimonies.end()) {
      ++silent;
    } else if (is_useless(member, found->second)) {
      ++useless;
    } else if (found->second.boot != member.boot()) {
      ++unsure;
    }
  }
  if (silent > 0 && silent + unsure + useless >= copies) return Proof::kWaiting;
  return useless >= copies ? Proof::kImpossible : Proof::kProved;
}

bool can_vouch(const pb::Member& member, const Testimony& testimony) {
  return !is_useless(member, testimony) && testimony.unbroken &&
         (testimony.boot != member.boot() || !testimony.headers.empty());
}

// Restored metadata may be from before a destage, which had the logs release the disk's records.
// A log that has released none may be an old copy, so one alone never vouches for the tail. Nor
// does it with a log that holds none of it, which may have been the spare.
bool may_be_released(const pb::Epoch& epoch, int copies, const Testimonies& testimonies) {
  int cannot_vouch = 0;
  int holders = 0;
  for (const pb::Member& member : epoch.members()) {
    const auto found = testimonies.find(member.node());
    if (found == testimonies.end() || !can_vouch(member, found->second)) {
      ++cannot_vouch;
    } else if (!found->second.headers.empty()) {
      ++holders;
    }
  }
  return cannot_vouch >= copies || (cannot_vouch > 0 && holders < 2);
}

Seq last_of(const std::map<log::EpochId, Seq>& lasts, const pb::Epoch& epoch) {
  const auto found = lasts.find(epoch.id());
  return found == lasts.end() ? 0 : found->second;
}

// Rot in a log's last batch passes for a tear. A power cut can tear a record on all its logs, so
// that alone raises no doubt: one of them must be lost too.
bool may_have_rotted(const pb::Epoch& epoch, Seq seq, int copies, const Testimonies& testimonies) {
  int torn = 0;
  int useless = 0;
  for (const pb::Member& member : epoch.members()) {
    const auto found = testimonies.find(member.node());
    if (found == testimonies.end()) continue;
    if (is_useless(member, found->second)) {
      ++useless;
    } else if (last_of(found->second.torn, epoch) >= seq) {
      ++torn;
    }
  }
  return torn > 0 && useless > 0 && torn + useless >= copies;
}

void note_holders(const pb::Disk& disk, const Testimonies& testimonies, History& history) {
  history.holders.resize(history.records.size());
  for (const pb::Epoch& epoch : disk.epochs()) {
    for (int member = 0; member < epoch.members_size(); ++member) {
      const auto note = [&](const log::RecordHeader& header) {
        const Seq at = header.seq - disk.destaged() - 1;
        if (at < history.records.size() && header.epoch == epoch.id() &&
            history.records[at].epoch == epoch.id())
          history.holders[at].set(member);
      };
      const auto found = testimonies.find(epoch.members(member).node());
      std::ranges::for_each(found == testimonies.end() ? history.records : found->second.headers,
                            note);
    }
  }
}

History longest_sequence(const pb::Disk& disk, const Testimonies& testimonies) {
  History history{.mark = disk.destaged()};
  for (const pb::Epoch& epoch : disk.epochs()) {
    history.mark = std::max(history.mark, epoch.has_end() ? epoch.end() : epoch.acknowledged());
    if (epoch.has_end()) continue;
    for (const auto& [node, testimony] : testimonies) {
      history.mark = std::max(history.mark, last_of(testimony.acknowledged, epoch));
    }
  }
  for (const pb::Cut& cut : disk.cuts()) history.mark = std::max(history.mark, cut.through());

  absl::flat_hash_map<Seq, const log::RecordHeader*> found;
  for (const auto& [node, testimony] : testimonies) {
    for (const log::RecordHeader& header : testimony.headers) {
      const auto epoch = std::ranges::find(disk.epochs(), header.epoch, &pb::Epoch::id);
      if (header.disk != disk.id() || epoch == disk.epochs().end()) continue;
      if (!counts(*epoch, header.seq)) continue;
      found.emplace(header.seq, &header);
      history.mark = std::max(history.mark, header.mark);
    }
  }
  for (Seq seq = disk.destaged() + 1; found.contains(seq); ++seq) {
    history.records.push_back(*found[seq]);
  }
  return history;
}

// For when absence cannot be proved. A log that only failed to give some records is a witness
// again once it gives them.
Loss loss_of_witnesses(const pb::Disk& disk, int copies, Testimonies testimonies) {
  Loss loss;
  for (auto& [node, testimony] : testimonies) {
    loss.through = std::max(loss.through, testimony.unread);
    if (testimony.unread > 0) testimony.damaged = false;
  }
  loss.logs = std::ranges::any_of(disk.epochs(), [&](const pb::Epoch& epoch) {
    return !epoch.has_end() && prove_absence(epoch, copies, testimonies) == Proof::kImpossible;
  });
  return loss;
}

// That a survey finds nothing wrong is not enough: what showed the loss may have gone too. Where
// nobody knows which records are missing, every log that the epoch names by its id must be back.
bool is_over(const Loss& loss, const pb::Disk& disk, Seq last, const Testimonies& testimonies) {
  const auto is_back = [&](const pb::Member& member) {
    const auto found = testimonies.find(member.node());
    return member.log() != 0 && found != testimonies.end() && !is_useless(member, found->second);
  };
  const auto is_witnessed = [&](const pb::Epoch& epoch) {
    return epoch.has_end() || std::ranges::all_of(epoch.members(), is_back);
  };
  return !loss.reused && last >= loss.through &&
         (!loss.logs || std::ranges::all_of(disk.epochs(), is_witnessed));
}

std::vector<pb::SkippedLog> skipped_logs(const pb::Disk& disk, Seq last,
                                         const Testimonies& testimonies) {
  std::vector<pb::SkippedLog> all;
  for (const pb::Epoch& epoch : disk.epochs()) {
    for (const pb::Member& member : epoch.members()) {
      const auto found = testimonies.find(member.node());
      if (epoch.has_end() || found == testimonies.end() || !found->second.skipped) continue;
      pb::SkippedLog& skipped = all.emplace_back();
      skipped.set_node(member.node());
      skipped.set_epoch(epoch.id());
      skipped.set_last(last);
    }
  }
  return all;
}

}  // namespace

bool is_restored(const pb::Disk& disk, log::EpochId epoch) {
  return meta::is_leap_between(log::term_of(epoch), disk.term());
}

std::set<NodeId> members_of(const pb::Disk& disk) {
  std::set<NodeId> nodes;
  for (const pb::Epoch& epoch : disk.epochs()) {
    for (const pb::Member& member : epoch.members()) nodes.insert(member.node());
  }
  return nodes;
}

std::optional<History> judge(const pb::Disk& disk, int copies, const Testimonies& testimonies) {
  const auto is_skipped = [&](const pb::Member& member) {
    const auto found = testimonies.find(member.node());
    return found != testimonies.end() && found->second.skipped;
  };
  bool provable = true;
  bool released = false;
  for (const pb::Epoch& epoch : disk.epochs()) {
    if (epoch.has_end()) continue;
    const Proof proof = prove_absence(epoch, copies, testimonies);
    if (proof == Proof::kWaiting) return std::nullopt;
    // A loss would outlast the return of that log, which is the last that can tell.
    if (proof == Proof::kImpossible && std::ranges::any_of(epoch.members(), is_skipped)) {
      return std::nullopt;
    }
    provable &= proof == Proof::kProved;
    released |= is_restored(disk, epoch.id()) && may_be_released(epoch, copies, testimonies);
  }
  History history = longest_sequence(disk, testimonies);
  const Seq last = disk.destaged() + history.records.size();
  const auto has_testified = [&](NodeId node) { return testimonies.contains(node); };
  const bool is_complete = std::ranges::all_of(members_of(disk), has_testified);
  if ((last < history.mark || released) && !is_complete) return std::nullopt;
  Loss loss{.through = last < history.mark ? history.mark : 0, .reused = provable && released};
  if (!provable) loss.add(loss_of_witnesses(disk, copies, testimonies));

  const Loss recorded = Loss::of(disk);
  if ((recorded.logs || last < recorded.through) && loss == Loss{} && !is_complete) {
    return std::nullopt;
  }
  if (loss != Loss{} || !is_over(recorded, disk, last, testimonies)) loss.add(recorded);
  note_holders(disk, testimonies, history);
  history.loss = loss.words();
  history.facts = loss;
  history.skipped = skipped_logs(disk, last, testimonies);
  history.is_doubtful = std::ranges::any_of(disk.epochs(), [&](const pb::Epoch& epoch) {
    return !epoch.has_end() && may_have_rotted(epoch, last + 1, copies, testimonies);
  });
  return history;
}

}  // namespace millpond::appender
