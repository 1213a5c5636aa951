#include "sim/checker/checker.h"

#include <fmt/core.h>

#include <algorithm>

#include "sim/checker/admission.h"
#include "sim/checker/clients.h"
#include "sim/checker/contents.h"
#include "sim/checker/visits.h"

namespace millpond::sim {

namespace {

using Access = History::Access;
using Outcome = History::Outcome;
using Session = History::Session;

// A longer write may be refused in its middle.
constexpr uint32_t kRefusedWhole = 256 * kKiB / kSectorBytes;

// An unanswered write of a closed connection lands before a restore, but may land after the command
// was given. Only a read during the command can tell.
enum class Pass : uint8_t {
  kAroundRestores,  // as if it landed before the command, leaving out those reads
  kEveryRead,       // it may land until the command returns
};

bool overlaps_restore(const History& history, const Access& access) {
  const Session& session = history.sessions[access.session];
  return !session.snapshot &&
         std::ranges::any_of(history.restores, [&](const History::Restore& restore) {
           return restore.disk == session.disk && restore.time.end != kForever &&
                  restore.time.start < access.time.end && access.time.start < restore.time.end;
         });
}

// A zeroing does only if it covers a part of a block that a snapshot may keep as it was.
bool adds_data(const History& history, const Access& write) {
  if (write.stamp != kZeros) return true;
  if ((write.first | write.count) % (kBlockBytes / kSectorBytes) == 0) return false;
  const size_t disk = history.sessions[write.session].disk;
  return history.disks[disk].origin || history.disks[disk].exported < write.time.end ||
         std::ranges::count(history.restores, disk, &History::Restore::disk) > 0 ||
         std::ranges::any_of(history.snapshots, [&](const History::Snapshot& snapshot) {
           return snapshot.disk == disk && snapshot.taken.start < write.time.end;
         });
}

class Checker {
 public:
  Checker(const History& history, Pass pass)
      : history_(history), pass_(pass), contents_(history), visits_(history), clients_(history) {}

  std::vector<Violation> run() {
    for (size_t session = 0; session < history_.sessions.size(); ++session) {
      overtaken_.push_back(overtaken_at(session));
      check_stays_out(session);
      const Session& opened = history_.sessions[session];
      if (clients_.outlived_a_restore(opened)) {
        report(Guarantee::kOneWriter, opened.opened, opened,
               "was opened by a client that knew it before it was restored");
      }
    }
    for (size_t client = 0; client < history_.clients.size(); ++client) check_goodbye(client);
    std::vector<const Access*> reads;
    for (const Access& access : history_.accesses) {
      check_answer(access);
      if (access.kind == History::Kind::kWrite) {
        add_write(access);
      } else if (access.outcome == Outcome::kDone &&
                 (pass_ == Pass::kEveryRead || !overlaps_restore(history_, access))) {
        reads.push_back(&access);
      }
    }
    std::ranges::sort(reads, {}, [](const Access* read) { return read->time.end; });
    for (const Access* read : reads) check_read(*read);
    for (std::string& what : contents_.torn_snapshots()) {
      violations_.push_back({Guarantee::kSnapshots, kForever, std::move(what)});
    }
    for (const auto rules : {check_openings, check_refusals, check_resumes}) {
      std::ranges::move(rules(history_), std::back_inserter(violations_));
    }
    std::ranges::sort(violations_, {}, &Violation::when);
    return violations_;
  }

 private:
  static bool writes_same_disk(const Session& a, const Session& b) {
    return a.disk == b.disk && !a.snapshot && !b.snapshot;
  }

  // A disk has one host at a time, and one VM. There a new connection waits out the writes of a
  // closed one.
  bool overtakes(size_t later, size_t earlier) const {
    const Session& a = history_.sessions[later];
    const Session& b = history_.sessions[earlier];
    if (!writes_same_disk(a, b)) return false;
    if (a.host == b.host) {
      if (a.dialled > b.closed) return true;
      if (!history_.opens_as_writer(a.client) || !history_.opens_as_writer(b.client)) return false;
      if (history_.attachment_of(a.client) == history_.attachment_of(b.client)) {
        return a.opened > b.opened;
      }
    }
    return visits_.has_had_its_turn(earlier, visits_.claim(later).start);
  }

  // The time after which nothing that the session sent may take effect.
  Tick overtaken_at(size_t index) const {
    const Session& session = history_.sessions[index];
    Tick time = kForever;
    for (size_t later = 0; later < history_.sessions.size(); ++later) {
      if (overtakes(later, index)) time = std::min(time, visits_.claim(later).end);
    }
    for (const History::Restore& restore : history_.restores) {
      if (restore.disk != session.disk || restore.time.end == kForever) continue;
      if (pass_ == Pass::kAroundRestores && session.closed < restore.time.start) {
        time = std::min(time, restore.time.start - 1);
      }
      if (session.opened < restore.time.start) time = std::min(time, restore.time.end);
    }
    return time;
  }

  void check_goodbye(size_t index) {
    if (!clients_.lingered(index)) return;
    const History::Client& client = history_.clients[index];
    violations_.push_back(
        {Guarantee::kOneWriter, client.lingered.end,
         fmt::format("at {}, {} was held by a client that said goodbye at {}",
                     seconds(client.lingered.end), history_.disks[client.disk].name,
                     seconds(client.lingered.start))});
  }

  // A host that still had a client cannot have given its disk up willingly.
  void check_stays_out(size_t index) {
    const Session& zombie = history_.sessions[index];
    for (size_t other = 0; other < history_.sessions.size(); ++other) {
      const Session& taker = history_.sessions[other];
      const Tick taken = visits_.claim(other).end;
      if (taker.host == zombie.host || !overtakes(other, index) || taken > zombie.closed) continue;
      for (const Session& back : history_.sessions) {
        if (back.client != zombie.client || back.host != zombie.host ||
            !writes_same_disk(back, taker) || back.dialled < taken) {
          continue;
        }
        if (clients_.is_steady(zombie) && !visits_.may_be_visitor(index)) {
          return report(Guarantee::kOneWriter, back.opened, back,
                        fmt::format("was opened by the client that host{} took it from at {}",
                                    taker.host, seconds(taken)));
        }
        const auto lets_back = [&](const History::Attach& attach) {
          return !attach.refused && attach.disk == back.disk &&
                 attach.host.value_or(back.host) == back.host && attach.time.end > zombie.dialled &&
                 attach.time.start < back.opened;
        };
        if (std::ranges::none_of(history_.attaches, lets_back)) {
          return report(Guarantee::kOneWriter, back.opened, back,
                        fmt::format("was opened with no attach, after host{} took the disk at {}",
                                    taker.host, seconds(taken)));
        }
      }
    }
  }

  bool may_be_denied(const Access& access) const {
    if (visits_.may_have_yielded(access.session, access.time.end)) return true;
    const Session& session = history_.sessions[access.session];
    const History::Attachment* own = history_.attachment_of(session.client);
    const bool may_be_reader = !history_.opens_as_writer(session.client) &&
                               ((own != nullptr && own->is_reader) ||
                                clients_.may_have_had_a_rival(session, access.time.end, visits_));
    // A destination waits for the writer to leave, and not for the readers beside it.
    if (access.kind == History::Kind::kRead) {
      return may_be_reader && visits_.has_had_a_visitor(access.session, access.time.end);
    }
    return may_be_reader ||
           (own != nullptr && own->confirmed && access.time.start < own->confirmed->end);
  }

  void check_answer(const Access& access) {
    const Session& session = history_.sessions[access.session];
    const bool write = access.kind == History::Kind::kWrite;
    const bool withdrawn =
        session.snapshot && history_.snapshots[*session.snapshot].removal_asked < access.time.end;
    const bool met_full_file_system =
        std::ranges::any_of(history_.full_file_systems, [&](const Interval& full) {
          return full.start < access.time.end && access.time.start < full.end;
        });
    const bool may_lack_space =
        (history_.pool_may_fill || met_full_file_system) && write && adds_data(history_, access);
    if ((access.outcome == Outcome::kFailed && !withdrawn) ||
        (access.outcome == Outcome::kNoSpace && !may_lack_space)) {
      report(write ? Guarantee::kOverload : Guarantee::kFresh, access,
             access.outcome == Outcome::kFailed ? "failed" : "was refused for want of space");
    }
    if (access.outcome == Outcome::kDenied && !may_be_denied(access)) {
      report(Guarantee::kOneWriter, access, "was denied, with no migration and no other writer");
    }
    if (!write || access.outcome != Outcome::kDone) return;
    if (access.time.start > overtaken_[access.session]) {
      report(Guarantee::kOneWriter, access,
             fmt::format("was acknowledged, though the disk was taken at {}",
                         seconds(overtaken_[access.session])));
    } else if (access.time.end < history_.may_write_from(session.client)) {
      report(Guarantee::kOneWriter, access, "was acknowledged before its migration was confirmed");
    } else if (clients_.follows_another_writer(access)) {
      report(Guarantee::kOneWriter, access,
             "was acknowledged, though another client had written since its own last did");
    } else if (access.stamp != kZeros && access.copies < history_.copies) {
      report(Guarantee::kDurable, access,
             fmt::format("was acknowledged with {} durable copies", access.copies));
    }
  }

  void add_write(const Access& access) {
    const Tick overtaken = overtaken_[access.session];
    if (access.outcome == Outcome::kDenied) return;
    const bool is_whole = access.stamp == kZeros || access.count <= kRefusedWhole;
    if (access.outcome == Outcome::kNoSpace && is_whole) return;
    const Session& session = history_.sessions[access.session];
    const Tick earliest = std::max(access.time.start, history_.may_write_from(session.client));
    if (earliest == kForever) return;
    contents_.add_write(
        session.disk, access.first, access.count,
        {.time = {earliest, std::min(access.time.end, overtaken)},
         .stamp = access.stamp,
         .certain = access.outcome == Outcome::kDone && access.time.start < overtaken});
  }

  void check_read(const Access& read) {
    const Session& session = history_.sessions[read.session];
    for (uint32_t i = 0; i < read.count; ++i) {
      const uint64_t sector = read.first + i;
      const Stamp stamp = read.seen[i];
      if (session.snapshot ? contents_.read_snapshot(*session.snapshot, sector, stamp)
                           : contents_.read_disk(session.disk, sector, read.time, stamp)) {
        continue;
      }
      const std::string story = session.snapshot
                                    ? contents_.snapshot_story(*session.snapshot, sector)
                                    : contents_.disk_story(session.disk, sector);
      return report(blame(session, stamp), read,
                    fmt::format("gave {} in sector {}. {}", describe(stamp), sector, story));
    }
  }

  // Which promise a wrong value breaks, going by where it came from.
  Guarantee blame(const Session& reader, Stamp stamp) const {
    if (reader.snapshot) return Guarantee::kSnapshots;
    Guarantee broken = Guarantee::kFresh;
    for (const Access& write : history_.accesses) {
      if (stamp == kZeros || write.stamp != stamp) continue;
      if (history_.sessions[write.session].disk != reader.disk) return Guarantee::kSnapshots;
      const bool shut_out =
          write.outcome == Outcome::kUnanswered || write.outcome == Outcome::kDenied;
      broken = shut_out ? Guarantee::kOneWriter : Guarantee::kFresh;
    }
    return broken;
  }

  void report(Guarantee broken, const Access& access, const std::string& what) {
    const std::string request = access.kind == History::Kind::kRead
                                    ? "a read"
                                    : fmt::format("a write of {}", describe(access.stamp));
    report(broken, access.time.end, history_.sessions[access.session],
           fmt::format("{} at sector {}+{}, sent at {}, {}", request, access.first, access.count,
                       seconds(access.time.start), what));
  }

  void report(Guarantee broken, Tick when, const Session& session, const std::string& what) {
    violations_.push_back(violation_on(history_, session, broken, when, what));
  }

  const History& history_;
  Pass pass_;
  Contents contents_;
  Visits visits_;
  Clients clients_;
  std::vector<Tick> overtaken_;  // for each session
  std::vector<Violation> violations_;
};

}  // namespace

Violation violation_on(const History& history, const Session& session, Guarantee broken, Tick when,
                       std::string_view what) {
  const std::string& name = session.snapshot ? history.snapshots[*session.snapshot].name
                                             : history.disks[session.disk].name;
  return {broken, when,
          fmt::format("at {}, {} on host{}: {}", seconds(when), name, session.host, what)};
}

std::vector<Violation> check(const History& history) {
  std::vector<Violation> violations = Checker(history, Pass::kEveryRead).run();
  if (!violations.empty() || history.restores.empty()) return violations;
  return Checker(history, Pass::kAroundRestores).run();
}

}  // namespace millpond::sim
