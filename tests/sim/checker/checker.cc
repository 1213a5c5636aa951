#include "sim/checker/checker.h"

#include <fmt/core.h>

#include <algorithm>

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
      check_not_barred(session);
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
    std::ranges::sort(violations_, {}, &Violation::when);
    return violations_;
  }

 private:
  static bool writes_same_disk(const Session& a, const Session& b) {
    return a.disk == b.disk && !a.snapshot && !b.snapshot;
  }

  // A disk has one host at a time, and there a new connection waits out the writes of a closed one.
  bool overtakes(size_t later, size_t earlier) const {
    const Session& a = history_.sessions[later];
    const Session& b = history_.sessions[earlier];
    if (!writes_same_disk(a, b)) return false;
    return a.host == b.host ? a.dialled > b.closed
                            : visits_.has_had_its_turn(earlier, visits_.claim(later).start);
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
  void check_not_barred(size_t index) {
    const Session& zombie = history_.sessions[index];
    for (size_t other = 0; other < history_.sessions.size(); ++other) {
      const Session& taker = history_.sessions[other];
      const Tick taken = visits_.claim(other).end;
      if (!overtakes(other, index) || taken > zombie.closed) continue;
      for (const Session& back : history_.sessions) {
        if (back.host != zombie.host || !writes_same_disk(back, taker) || back.dialled < taken) {
          continue;
        }
        if (back.client == zombie.client && clients_.is_steady(zombie) &&
            !visits_.may_be_visitor(index)) {
          return report(Guarantee::kOneWriter, back.opened, back,
                        fmt::format("was opened by the client that host{} took it from at {}",
                                    taker.host, seconds(taken)));
        }
        // A client bars its own machine, which behind a proxy is not the host's.
        const bool bars = !clients_.had_exited(zombie, back.opened) && !clients_.is_proxied(zombie);
        if (back.client != zombie.client && !bars) continue;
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
    if (access.outcome == Outcome::kDenied &&
        !visits_.may_have_yielded(access.session, access.time.end) &&
        !(write && clients_.may_have_had_a_rival(session, access.time.end, visits_))) {
      report(Guarantee::kOneWriter, access, "was denied, with no migration and no other writer");
    }
    if (!write || access.outcome != Outcome::kDone) return;
    if (access.time.start > overtaken_[access.session]) {
      report(Guarantee::kOneWriter, access,
             fmt::format("was acknowledged, though the disk was taken at {}",
                         seconds(overtaken_[access.session])));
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
    contents_.add_write(
        history_.sessions[access.session].disk, access.first, access.count,
        {.time = {access.time.start, std::min(access.time.end, overtaken)},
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
    const std::string& name = session.snapshot ? history_.snapshots[*session.snapshot].name
                                               : history_.disks[session.disk].name;
    violations_.push_back(
        {broken, when,
         fmt::format("at {}, {} on host{}: {}", seconds(when), name, session.host, what)});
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

std::vector<Violation> check(const History& history) {
  std::vector<Violation> violations = Checker(history, Pass::kEveryRead).run();
  if (!violations.empty() || history.restores.empty()) return violations;
  return Checker(history, Pass::kAroundRestores).run();
}

}  // namespace millpond::sim
