// Each test plants a violation in a small history, beside the nearest history that is allowed.
#include "sim/checker/checker.h"

#include <gmock/gmock.h>

#include "runtime/base/units.h"
#include "sim/checker/clients.h"

namespace millpond::sim {
namespace {

using enum Guarantee;
using Outcome = History::Outcome;
using Verdict = std::optional<Guarantee>;
constexpr Verdict kAllowed;

// Things happen in the order of these calls.
class Story {
 public:
  Story() { history.disks.push_back({.name = "d0"}); }

  size_t open(size_t host, size_t disk = 0, std::optional<size_t> snapshot = {}) {
    history.sessions.push_back({disk, snapshot, host, ++now_, ++now_});
    return history.sessions.size() - 1;
  }
  size_t start_client(bool proxied = false) {
    history.clients.push_back({.life = {.start = ++now_}, .proxied = proxied});
    return history.clients.size() - 1;
  }
  void end_client(size_t client) { history.clients[client].life.end = ++now_; }
  size_t open_as(size_t client, size_t host) {
    const size_t session = open(host);
    history.sessions[session].client = client;
    return session;
  }
  void close(size_t session) { history.sessions[session].closed = ++now_; }
  void attach(size_t host) { history.attaches.push_back({0, host, {++now_, ++now_}}); }
  void evict(size_t disk = 0) { history.evictions.push_back({disk, {++now_, ++now_}}); }
  void migrate(std::optional<size_t> host) {
    history.migrations.push_back({0, host, {++now_, ++now_}});
  }

  History::Access& send(size_t session, Stamp stamp, uint64_t sector = 0) {
    return history.accesses.emplace_back(History::Access{History::Kind::kWrite,
                                                         session,
                                                         sector,
                                                         1,
                                                         {.start = ++now_},
                                                         {},
                                                         stamp,
                                                         history.copies,
                                                         {}});
  }
  void answer(History::Access& access, Outcome outcome = Outcome::kDone) {
    access.time.end = ++now_;
    access.outcome = outcome;
  }
  void write(size_t session, Stamp stamp, uint64_t sector = 0) {
    answer(send(session, stamp, sector));
  }
  void read(size_t session, Stamp seen, uint64_t sector = 0) {
    History::Access& access = send(session, kZeros, sector);
    access.kind = History::Kind::kRead;
    access.seen = {seen};
    answer(access);
  }

  size_t begin_snapshot() {
    history.snapshots.push_back({"d0@s", 0, {.start = ++now_}});
    return history.snapshots.size() - 1;
  }
  size_t end_snapshot(size_t snapshot) {
    history.snapshots[snapshot].taken.end = ++now_;
    return snapshot;
  }
  size_t snapshot() { return end_snapshot(begin_snapshot()); }
  size_t open_clone(size_t snapshot) {
    history.disks.push_back({"clone", snapshot});
    return open(0, history.disks.size() - 1);
  }
  void roll_back(size_t snapshot) { history.restores.push_back({0, snapshot, {++now_, ++now_}}); }

  Verdict verdict() const {
    const std::vector<Violation> violations = check(history);
    return violations.empty() ? kAllowed : violations.front().broken;
  }
  // The verdict if the story went on with these reads of sector 0.
  Verdict reading(size_t session, std::initializer_list<Stamp> stamps) const {
    Story sequel = *this;
    for (const Stamp stamp : stamps) sequel.read(session, stamp);
    return sequel.verdict();
  }

  // After a pause in which a client would notice a close.
  Tick tick() { return now_ += 10'000'000; }
  Interval moment() { return {tick(), tick()}; }

  History history{.names_attachments = false};

 private:
  Tick now_ = 0;
};

class CheckerTest : public testing::Test, public Story {
 protected:
  size_t vm = open(0);
};

TEST(Stamps, TellARightSectorFromAMovedOrDamagedOne) {
  Bytes data = stamped_sectors(7, 100, 2);
  EXPECT_THAT(find_stamps(flatten({Bytes::zeros(64), data})), testing::ElementsAre(7, 7));
  const Bytes cut_short = flatten({Bytes::zeros(64), data.slice(0, kSectorBytes - 64), data});
  EXPECT_THAT(find_stamps(cut_short), testing::ElementsAre(7, 7, 7));
  EXPECT_THAT(read_stamps(data, 101), testing::Each(kGarbage));
  data.mutable_data()[2 * kSectorBytes - 1] ^= 1;
  EXPECT_THAT(read_stamps(data, 100), testing::ElementsAre(7, kGarbage));
  EXPECT_THAT(read_stamps(Bytes::zeros(kSectorBytes), 5), testing::ElementsAre(kZeros));
}

TEST_F(CheckerTest, AnAcknowledgementNeedsEveryCopy) {
  write(vm, 1);
  EXPECT_EQ(verdict(), kAllowed);
  history.accesses.back().copies = 1;
  EXPECT_EQ(verdict(), kDurable);
}

class ClientsTest : public testing::Test, public Story {
 protected:
  size_t client = start_client();
  size_t vm = open_as(client, 0);
};

TEST_F(ClientsTest, NoneWritesAgainAfterAnother) {
  write(vm, 1);
  write(open_as(start_client(), 0), 2);
  EXPECT_EQ(verdict(), kAllowed);
  write(vm, 3);
  EXPECT_EQ(verdict(), kOneWriter);
}

TEST_F(ClientsTest, OnlyASecondOneIsDenied) {
  write(vm, 2);
  close(vm);
  Story rival = *this;
  rival.answer(rival.send(rival.open_as(rival.start_client(), 0), 1), Outcome::kDenied);
  EXPECT_EQ(rival.verdict(), kAllowed);
  end_client(client);
  answer(send(open_as(start_client(), 0), 1), Outcome::kDenied);
  EXPECT_EQ(verdict(), kOneWriter);
}

TEST_F(ClientsTest, OneThatHasOnlyReadIsNobodysRival) {
  read(vm, kZeros);
  EXPECT_EQ(verdict(), kAllowed);
  answer(send(open_as(start_client(), 0), 2), Outcome::kDenied);
  EXPECT_EQ(verdict(), kOneWriter);
}

TEST_F(ClientsTest, NoneComesBackAfterARollback) {
  close(vm);
  roll_back(snapshot());
  open_as(start_client(), 0);
  EXPECT_EQ(verdict(), kAllowed);
  open_as(client, 0);
  EXPECT_EQ(verdict(), kOneWriter);
}

TEST_F(ClientsTest, OneThatLostItsDiskKeepsNoOtherAway) {
  close(open_as(start_client(), 1));
  close(vm);
  open_as(start_client(), 0);
  EXPECT_EQ(verdict(), kAllowed);
}

TEST_F(ClientsTest, NoAttachLetsTheOldClientBack) {
  close(open_as(start_client(), 1));
  close(vm);
  attach(0);
  open_as(start_client(), 0);
  EXPECT_EQ(verdict(), kAllowed);
  open_as(client, 0);
  EXPECT_EQ(verdict(), kOneWriter);
}

class AttachmentsTest : public testing::Test, public Story {
 protected:
  using Kind = History::Attachment::Kind;

  AttachmentsTest() { history.names_attachments = true; }

  size_t give(Kind kind, size_t host = 0) {
    history.attachments.push_back({0, host, kind, "d0~id", moment()});
    history.commands.push_back({0, history.attachments.back().made});
    return history.attachments.size() - 1;
  }
  size_t give_next(size_t host) {
    const size_t next = give(Kind::kVm, host);
    history.attachments[next].migration = history.migrations.size();
    history.attachments[next].confirmed = Interval{.start = kForever};
    migrate(host);
    return next;
  }
  size_t start(size_t attachment) {
    const size_t client = start_client(history.attachments[attachment].kind == Kind::kRelayed);
    history.clients[client].attachment = attachment;
    return client;
  }
  size_t connect(size_t client) { return open_as(client, history.attachment_of(client)->host); }
  void stop(size_t session) {
    close(session);
    end_client(*history.sessions[session].client);
  }
  size_t save(size_t session) {
    stop(session);
    history.clients[*history.sessions[session].client].saved = tick();
    return *history.sessions[session].client;
  }

  // The verdict if the story went on so.
  Verdict after(const std::function<void()>& sequel) {
    const Story before = *this;
    sequel();
    const Verdict found = verdict();
    static_cast<Story&>(*this) = before;
    return found;
  }
  Verdict opening(size_t client) {
    return after([&] { connect(client); });
  }
  Verdict refusing(size_t client) {
    return after([&] { history.refusals.push_back({client, moment()}); });
  }
  Verdict refusing_to_resume(size_t saved) {
    return after([&] {
      history.refusals.push_back({start_client(), moment()});
      history.clients.back().resumes = saved;
    });
  }
  Verdict resuming(size_t saved, Stamp found) {
    return after([&] {
      read(connect(start(give(Kind::kVm))), found);
      history.clients.back().resumes = saved;
    });
  }
};

TEST_F(AttachmentsTest, NobodyOpensWithoutOne) {
  const size_t client = start(give(Kind::kVm));
  EXPECT_EQ(opening(client), kAllowed);
  EXPECT_EQ(after([&] { open_as(client, 1); }), kOneWriter);
  EXPECT_EQ(after([&] { open_as(start_client(), 0); }), kOneWriter);
  EXPECT_EQ(after([&] { open(0, 0, snapshot()); }), kOneWriter);
}

TEST_F(AttachmentsTest, ForceOrARollbackEndsOneForGood) {
  const size_t client = start(give(Kind::kTool));
  const size_t taken = snapshot();
  EXPECT_EQ(after([&] { roll_back(taken), connect(client); }), kOneWriter);
  evict();
  EXPECT_EQ(opening(client), kOneWriter);
  EXPECT_EQ(opening(start(give(Kind::kTool))), kAllowed);
  history.evictions.back().forced = false;
  EXPECT_EQ(opening(client), kAllowed);
}

TEST_F(AttachmentsTest, SoDoesALaterWriter) {
  const size_t client = start(give(Kind::kVm));
  const size_t tool = connect(start(give(Kind::kTool)));
  EXPECT_EQ(opening(client), kAllowed);
  write(tool, 1);
  stop(tool);
  EXPECT_EQ(opening(client), kOneWriter);
}

TEST_F(AttachmentsTest, OnlyAToolsNameHasTwoConnections) {
  for (const Kind kind : {Kind::kTool, Kind::kVm, Kind::kRelayed}) {
    const size_t client = start(give(kind));
    const size_t first = connect(client);
    EXPECT_EQ(opening(client), kind == Kind::kTool ? kAllowed : kOneWriter);
    close(first);
    EXPECT_EQ(opening(client), kAllowed);
    end_client(client);
  }
}

TEST_F(AttachmentsTest, AToolThatAskedForOneConnectionIsRefusedOnlyASecond) {
  const size_t client = start(give(Kind::kTool));
  const size_t first = connect(client);
  EXPECT_EQ(refusing(client), kOneWriter);
  history.attachments.back().is_single = true;
  EXPECT_EQ(opening(client), kOneWriter);
  EXPECT_EQ(refusing(client), kAllowed);
  close(first);
  EXPECT_EQ(refusing(client), kOneWriter);
}

TEST_F(AttachmentsTest, AVmsNameIsForOneProcess) {
  const size_t name = give(Kind::kVm);
  stop(connect(start(name)));
  EXPECT_EQ(opening(start(name)), kOneWriter);
}

TEST_F(AttachmentsTest, AToolsNameIsForOneProcessAtATimeAndOneUser) {
  const size_t name = give(Kind::kTool);
  const size_t first = start(name);
  close(connect(first));
  const size_t second = start(name);
  EXPECT_EQ(opening(second), kOneWriter);
  end_client(first);
  EXPECT_EQ(opening(second), kAllowed);
  history.clients[second].route = 1;
  EXPECT_EQ(opening(second), kOneWriter);
}

TEST_F(AttachmentsTest, ATunnelsLateWriteDoesNotOvertakeTheNextConnection) {
  const size_t client = start(give(Kind::kRelayed));
  const size_t old = connect(client);
  send(old, 1);
  const size_t again = connect(client);
  history.sessions[old].closed = history.sessions[again].opened;
  EXPECT_EQ(reading(again, {1}), kAllowed);
  EXPECT_EQ(reading(again, {kZeros, 1}), kOneWriter);
}

TEST_F(AttachmentsTest, ADisconnectClosesEveryConnectionOfAHostThatAnswers) {
  const size_t vm = connect(start(give(Kind::kRelayed)));
  history.disconnects.push_back({0, moment()});
  EXPECT_EQ(verdict(), kOneWriter);
  EXPECT_EQ(after([&] { history.faults = {history.disconnects.back().time}; }), kAllowed);
  history.sessions[vm].closed = history.disconnects.back().time.end;
  EXPECT_EQ(verdict(), kAllowed);
}

TEST_F(AttachmentsTest, AVmIsTheWriterFromItsOpening) {
  const size_t vm = connect(start(give(Kind::kVm)));
  const size_t tool = connect(start(give(Kind::kTool)));
  answer(send(tool, 1), Outcome::kDenied);
  EXPECT_EQ(verdict(), kAllowed);
  EXPECT_EQ(after([&] { answer(send(vm, 2), Outcome::kDenied); }), kOneWriter);
  connect(start(give(Kind::kVm)));
  write(vm, 3);
  EXPECT_EQ(verdict(), kOneWriter);
}

TEST_F(AttachmentsTest, AnUnconfirmedDestinationsWriteNeverLands) {
  const size_t source = connect(start(give(Kind::kVm)));
  const size_t next = give_next(1);
  const size_t destination = connect(start(next));
  answer(send(destination, 1), Outcome::kDenied);
  send(destination, 2);
  EXPECT_EQ(reading(source, {kZeros}), kAllowed);
  EXPECT_EQ(reading(source, {2}), kOneWriter);
  EXPECT_EQ(after([&] { write(destination, 3); }), kOneWriter);
  EXPECT_EQ(after([&] { answer(send(source, 3), Outcome::kDenied); }), kOneWriter);
  history.attachments[next].confirmed = moment();
  answer(send(source, 3), Outcome::kDenied);
  EXPECT_EQ(reading(destination, {2}), kAllowed);
  write(destination, 4);
  EXPECT_EQ(verdict(), kAllowed);
  answer(send(destination, 5), Outcome::kDenied);
  EXPECT_EQ(verdict(), kOneWriter);
}

TEST_F(AttachmentsTest, AClientIsRefusedOnlyWithCause) {
  const size_t client = start(give(Kind::kVm));
  EXPECT_EQ(refusing(client), kOneWriter);
  history.clients[start_client()].stranger = true;
  EXPECT_EQ(refusing(client), kOneWriter);
  start(give(Kind::kVm));
  EXPECT_EQ(refusing(client), kAllowed);
}

TEST_F(AttachmentsTest, OnlyForceAMigrationOrAFaultTakesARunningVmsDisk) {
  const size_t client = start(give(Kind::kVm));
  close(connect(client));
  start(give(Kind::kVm, 1));
  const size_t next = give_next(1);
  start(next);
  EXPECT_EQ(refusing(client), kOneWriter);
  const auto refusing_after = [&](const std::function<void()>& cause) {
    return after([&] { cause(), history.refusals.push_back({client, moment()}); });
  };
  EXPECT_EQ(refusing_after([&] { history.commands.push_back({0, moment(), true}); }), kAllowed);
  EXPECT_EQ(refusing_after([&] { history.attachments[next].confirmed = moment(); }), kAllowed);
  EXPECT_EQ(refusing_after([&] { history.faults.push_back(moment()); }), kAllowed);
}

TEST_F(AttachmentsTest, AConnectionThatStillWaitsForItsDiskKeepsASecondOutOfASingleName) {
  const size_t name = give(Kind::kTool);
  history.attachments[name].is_single = true;
  const size_t client = start(name);
  history.handshakes.push_back({client, {.start = tick()}});
  EXPECT_EQ(refusing(client), kAllowed);

  history.attachments[name].is_single = false;
  EXPECT_EQ(refusing(client), kOneWriter);
  history.attachments[name].is_single = true;

  const Interval second = moment();
  history.refusals.push_back({client, second});
  history.handshakes.push_back({client, {second.start, tick()}});
  history.handshakes.front().time.end = second.end - 1;
  EXPECT_EQ(verdict(), kOneWriter) << "the first had ended, and its own is no excuse";
}

TEST_F(AttachmentsTest, AMigrationIsNotRefusedWhileItsSourceRuns) {
  const size_t source = start(give(Kind::kVm));
  const size_t vm = connect(source);
  const auto refuse = [&] {
    history.refusals.push_back({start_client(), moment()});
    history.clients.back().migrates = source;
  };
  EXPECT_EQ(after(refuse), kOneWriter);
  EXPECT_EQ(after([&] { refuse(), stop(vm); }), kOneWriter);
  EXPECT_EQ(after([&] { stop(vm), refuse(); }), kAllowed);
}

TEST_F(AttachmentsTest, ASaveIsResumedOnlyOnItsOwnContents) {
  const size_t vm = connect(start(give(Kind::kVm)));
  write(vm, 1);
  read(vm, 1);
  const size_t saved = save(vm);
  EXPECT_EQ(resuming(saved, 1), kAllowed);
  const size_t other = connect(start(give(Kind::kVm)));
  write(other, 2);
  stop(other);
  EXPECT_EQ(resuming(saved, 2), kOneWriter);
}

TEST_F(AttachmentsTest, ASaveThatFitsIsNotRefused) {
  const size_t saved = save(connect(start(give(Kind::kVm))));
  const size_t taken = snapshot();
  EXPECT_EQ(refusing_to_resume(saved), kOneWriter);
  const size_t other = connect(start(give(Kind::kVm)));
  write(other, 1);
  stop(other);
  EXPECT_EQ(refusing_to_resume(saved), kAllowed);
  roll_back(taken);
  history.commands.push_back({0, history.restores.back().time});
  EXPECT_EQ(refusing_to_resume(saved), kOneWriter);
  history.restores.back().is_reset = true;
  EXPECT_EQ(refusing_to_resume(saved), kAllowed);
}

TEST_F(AttachmentsTest, ARollbackMakesASaveFitUnlessALaterRunWroteUnderItsStamp) {
  const size_t saved = save(connect(start(give(Kind::kVm))));
  const size_t taken = snapshot();
  const size_t heir = connect(start(give(Kind::kVm)));
  history.clients.back().resumes = saved;
  const auto refusing_after = [&](const std::function<void()>& run) {
    return after([&] {
      run();
      roll_back(taken);
      history.commands.push_back({0, history.restores.back().time});
      history.refusals.push_back({start_client(), moment()});
      history.clients.back().resumes = saved;
    });
  };
  EXPECT_EQ(refusing_after([&] { stop(heir); }), kOneWriter);
  write(heir, 1);
  EXPECT_EQ(refusing_after([&] { stop(heir); }), kAllowed);
  EXPECT_EQ(refusing_after([&] { save(heir); }), kOneWriter);
}

// A client behind a proxy has written, and has been killed.
class TunnelTest : public testing::Test, public Story {
 protected:
  TunnelTest() {
    write(vm, 1);
    close(vm);
    end_client(client);
  }

  // Whether a new client may be denied, and the last audit may use force. The two must agree.
  static bool is_held(Story story) {
    const bool forces = Clients(story.history).disks_held_unseen(kForever).contains("d0");
    story.answer(story.send(story.open_as(story.start_client(), 0), 9), Outcome::kDenied);
    EXPECT_EQ(story.verdict(), forces ? kAllowed : kOneWriter);
    return forces;
  }

  size_t client = start_client(true);
  size_t vm = open_as(client, 0);
};

TEST_F(TunnelTest, AGoodbyeEndsItsUse) {
  EXPECT_TRUE(is_held(*this));
  history.clients[client].let_go = true;
  EXPECT_FALSE(is_held(*this));
}

TEST_F(TunnelTest, SoDoesForceOnItsDisk) {
  evict(1);
  EXPECT_TRUE(is_held(*this));
  evict();
  EXPECT_FALSE(is_held(*this));
}

TEST_F(TunnelTest, SoDoesAPlainDetachUnlessItsHostMayHaveBeenSilent) {
  evict();
  history.evictions.back().forced = false;
  EXPECT_FALSE(is_held(*this));
  history.faults = {history.evictions.back().time};
  EXPECT_TRUE(is_held(*this));
  evict();
  EXPECT_FALSE(is_held(*this));
}

TEST_F(TunnelTest, OneThatNeverWroteIsARivalOnlyWhereItMigrated) {
  evict();
  const auto denial_beside_an_idle_one = [](Story story) {
    const size_t idle = story.start_client(true);
    story.close(story.open_as(idle, 1));
    story.end_client(idle);
    story.answer(story.send(story.open_as(story.start_client(), 1), 9), Outcome::kDenied);
    return story.verdict();
  };
  EXPECT_EQ(denial_beside_an_idle_one(*this), kOneWriter);
  migrate(1);
  EXPECT_EQ(denial_beside_an_idle_one(*this), kAllowed);
}

TEST_F(TunnelTest, SoDoesARollback) {
  const size_t taken = snapshot();
  EXPECT_TRUE(is_held(*this));
  roll_back(taken);
  EXPECT_FALSE(is_held(*this));
}

TEST_F(TunnelTest, SoDoesAnotherClientsWrite) {
  const size_t next = start_client();
  History::Access& sent = send(open_as(next, 1), 2);
  EXPECT_TRUE(is_held(*this));
  answer(sent);
  end_client(next);
  EXPECT_FALSE(is_held(*this));
}

TEST_F(TunnelTest, OnlyFaultsExcuseAUseThatOutlastsAGoodbye) {
  constexpr Tick kSecond = 1'000'000'000;
  history.clients[client].lingered = {10 * kSecond, 12 * kSecond};
  EXPECT_EQ(verdict(), kAllowed);
  history.clients[client].lingered.end = 30 * kSecond;
  EXPECT_EQ(verdict(), kOneWriter);
  history.faults = {{0, kSecond}, {12 * kSecond, 20 * kSecond}, {22 * kSecond, 28 * kSecond}};
  EXPECT_EQ(verdict(), kAllowed);
  history.faults.back().start = 24 * kSecond;
  EXPECT_EQ(verdict(), kOneWriter);
}

TEST_F(CheckerTest, AVisitorTakesTheDiskOnlyByWriting) {
  migrate(1);
  const size_t visitor = open(1);
  write(vm, 1);
  EXPECT_EQ(reading(visitor, {1}), kAllowed);
  EXPECT_EQ(reading(visitor, {kZeros}), kFresh);
  write(visitor, 2);
  answer(send(vm, 3), Outcome::kDenied);
  EXPECT_EQ(reading(visitor, {2}), kAllowed);
  EXPECT_EQ(reading(visitor, {3}), kOneWriter);
  write(vm, 4);
  EXPECT_EQ(verdict(), kOneWriter);
}

TEST_F(CheckerTest, TheSourceIsDeniedNothingBeforeTheVisitorWrites) {
  migrate(1);
  open(1);
  answer(send(vm, 1), Outcome::kDenied);
  EXPECT_EQ(verdict(), kOneWriter);
}

TEST_F(CheckerTest, ACancelledMigrationMakesNoVisitors) {
  migrate(1);
  migrate(std::nullopt);
  open(1);
  write(vm, 1);
  EXPECT_EQ(verdict(), kOneWriter);
}

TEST_F(CheckerTest, AGroupHoldsNoWriteWithoutThoseBeforeItOnOtherDisks) {
  history.disks.push_back({.name = "d1"});
  const size_t other = open(1, 1);
  const size_t first = begin_snapshot();
  const size_t second = begin_snapshot();
  history.snapshots[second].disk = 1;
  write(vm, 1);
  write(other, 2);
  end_snapshot(first);
  end_snapshot(second);
  read(open(0, 1, second), 2);
  const size_t reader = open(0, 0, first);
  EXPECT_EQ(reading(reader, {kZeros}), kAllowed);
  history.snapshots[second].group = first;
  EXPECT_EQ(reading(reader, {kZeros}), kSnapshots);
  EXPECT_EQ(reading(reader, {1}), kAllowed);
}

TEST_F(CheckerTest, AVisitorsUnansweredWriteCannotLandAfterALaterOwnersWrite) {
  migrate(1);
  const size_t visitor = open(1);
  send(visitor, 1);
  close(visitor);
  migrate(std::nullopt);
  close(vm);
  const size_t next = open(2);
  EXPECT_EQ(reading(next, {1}), kAllowed);
  write(next, 2);
  EXPECT_EQ(reading(next, {1}), kOneWriter);
}

TEST_F(CheckerTest, AReadGivesTheLatestAcknowledgedWrite) {
  EXPECT_EQ(reading(vm, {kZeros}), kAllowed);
  write(vm, 1);
  write(vm, 2);
  EXPECT_EQ(reading(vm, {2}), kAllowed);
  for (const Stamp wrong : {kZeros, 1U, 3U, kGarbage}) EXPECT_EQ(reading(vm, {wrong}), kFresh);
  write(vm, kZeros);
  EXPECT_EQ(reading(vm, {kZeros}), kAllowed);
  EXPECT_EQ(reading(vm, {2}), kFresh);
}

TEST_F(CheckerTest, AWriteInFlightMayShowButNotVanishAgain) {
  write(vm, 1);
  send(vm, 2);
  EXPECT_EQ(reading(vm, {1, 2, 2}), kAllowed);
  EXPECT_EQ(reading(vm, {2, 1}), kFresh);
}

TEST_F(CheckerTest, OverlappingWritesLandInEitherOrderButOnlyOne) {
  History::Access& first = send(vm, 1);
  write(vm, 2);
  answer(first);
  EXPECT_EQ(reading(vm, {1, 1}), kAllowed);
  EXPECT_EQ(reading(vm, {2, 2}), kAllowed);
  EXPECT_EQ(reading(vm, {2, 1}), kFresh);
}

TEST_F(CheckerTest, AnUnansweredWriteIsDecidedByTheTakeover) {
  send(vm, 1);
  const size_t taker = open(1);
  EXPECT_EQ(reading(taker, {1}), kAllowed);
  EXPECT_EQ(reading(taker, {kZeros}), kAllowed);
  EXPECT_EQ(reading(taker, {kZeros, 1}), kOneWriter);
}

TEST_F(CheckerTest, AZombieNeitherWritesNorReadsStale) {
  write(vm, 1);
  const size_t taker = open(1);
  write(taker, 2);
  EXPECT_EQ(reading(vm, {1}), kFresh);
  History::Access& late = send(vm, 3);
  EXPECT_EQ(verdict(), kAllowed);
  EXPECT_EQ(reading(taker, {3}), kOneWriter);
  answer(late);
  EXPECT_EQ(verdict(), kOneWriter);
}

TEST_F(CheckerTest, AWriteOfABrokenConnectionDoesNotOvertakeTheNextOne) {
  send(vm, 1);
  close(vm);
  const size_t again = open(0);
  write(again, 2);
  EXPECT_EQ(reading(again, {1}), kOneWriter);
}

TEST_F(CheckerTest, AZombieComesBackOnlyAfterAnAttach) {
  close(open(1));
  close(vm);
  Story uninvited = *this;
  uninvited.open(0);
  EXPECT_EQ(uninvited.verdict(), kOneWriter);
  attach(0);
  open(0);
  EXPECT_EQ(verdict(), kAllowed);
}

TEST_F(CheckerTest, ASnapshotLiesWithinItsCallAndNeverChanges) {
  write(vm, 1);
  write(vm, 2);
  const size_t taken = begin_snapshot();
  write(vm, 3);
  end_snapshot(taken);
  write(vm, 4);
  const size_t reader = open(1, 0, taken);
  EXPECT_EQ(reading(reader, {2, 2}), kAllowed);
  EXPECT_EQ(reading(reader, {3}), kAllowed);
  EXPECT_EQ(reading(reader, {1}), kSnapshots);
  EXPECT_EQ(reading(reader, {4}), kSnapshots);
  EXPECT_EQ(reading(reader, {2, 3}), kSnapshots);
  read(open_clone(taken), 3);
  EXPECT_EQ(reading(reader, {2}), kSnapshots);
}

TEST_F(CheckerTest, ASnapshotIsOnePointInTime) {
  const size_t taken = begin_snapshot();
  write(vm, 1, 1);
  write(vm, 2, 0);
  const size_t reader = open(0, 0, end_snapshot(taken));
  read(reader, kZeros, 1);
  EXPECT_EQ(reading(reader, {kZeros}), kAllowed);
  EXPECT_EQ(reading(reader, {2}), kSnapshots);
}

TEST_F(CheckerTest, ClonesKeepApart) {
  write(vm, 1);
  const size_t taken = snapshot();
  write(vm, 2);
  write(open_clone(taken), 3);
  const size_t sibling = open_clone(taken);
  EXPECT_EQ(reading(sibling, {1}), kAllowed);
  EXPECT_EQ(reading(sibling, {2}), kSnapshots);
  EXPECT_EQ(reading(sibling, {3}), kSnapshots);
  EXPECT_EQ(reading(vm, {3}), kSnapshots);
}

TEST_F(CheckerTest, ARollbackUndoesEvenUnansweredWrites) {
  write(vm, 1);
  const size_t taken = snapshot();
  write(vm, 2);
  send(vm, 3);
  close(vm);
  roll_back(taken);
  const size_t again = open(0);
  EXPECT_EQ(reading(again, {1}), kAllowed);
  EXPECT_NE(reading(again, {2}), kAllowed);
  EXPECT_NE(reading(again, {3}), kAllowed);
}

TEST_F(CheckerTest, AnUnansweredWriteMayLandDuringARollbackButNotOutliveIt) {
  write(vm, 1);
  const size_t taken = snapshot();
  write(vm, 2);
  const size_t sibling = open(0);
  send(vm, 3);
  close(vm);
  roll_back(taken);
  EXPECT_NE(reading(sibling, {3}), kAllowed);
  read(sibling, 2);
  read(sibling, 3);
  close(sibling);
  history.restores.back().time.end = history.sessions[sibling].closed;
  const size_t again = open(0);
  EXPECT_EQ(reading(again, {1}), kAllowed);
  EXPECT_NE(reading(again, {2}), kAllowed);
  EXPECT_NE(reading(again, {3}), kAllowed);
}

TEST_F(CheckerTest, AFullFileSystemExcusesOnlyTheWritesOfItsTime) {
  answer(send(vm, 1), Outcome::kNoSpace);
  const Interval write = history.accesses.back().time;
  history.full_file_systems = {{0, write.start}, {write.end, kForever}};
  EXPECT_EQ(verdict(), kOverload);
  history.full_file_systems.push_back(write);
  EXPECT_EQ(verdict(), kAllowed);
}

TEST_F(CheckerTest, AnExportsSnapshotExcusesTheTrimsAfterIt) {
  history.pool_may_fill = true;
  answer(send(vm, kZeros), Outcome::kNoSpace);
  const Interval trim = history.accesses.back().time;
  history.disks[0].exported = trim.end + 1;
  EXPECT_EQ(verdict(), kOverload);
  history.disks[0].exported = trim.start;
  EXPECT_EQ(verdict(), kAllowed);
}

TEST_F(CheckerTest, OnlyALongWriteThatIsRefusedMayChangeAnything) {
  history.pool_may_fill = true;
  History::Access& refused = send(vm, 1);
  answer(refused, Outcome::kNoSpace);
  refused.count = 256 * kKiB / kSectorBytes;
  EXPECT_EQ(reading(vm, {kZeros}), kAllowed);
  EXPECT_NE(reading(vm, {1}), kAllowed);
  ++refused.count;
  EXPECT_EQ(reading(vm, {1}), kAllowed);
}

TEST_F(CheckerTest, ARefusedZeroingOfAnyLengthChangesNothing) {
  history.pool_may_fill = true;
  write(vm, 1);
  snapshot();
  History::Access& refused = send(vm, kZeros);
  answer(refused, Outcome::kNoSpace);
  refused.count = kMiB / kSectorBytes + 1;
  EXPECT_EQ(reading(vm, {1}), kAllowed);
  EXPECT_NE(reading(vm, {kZeros}), kAllowed);
}

TEST_F(CheckerTest, AWriteIsRefusedOnlyWhenThePoolIsFull) {
  answer(send(vm, 1), Outcome::kNoSpace);
  EXPECT_EQ(verdict(), kOverload);
  history.pool_may_fill = true;
  EXPECT_EQ(verdict(), kAllowed);
  Story refused_trim = *this;
  refused_trim.answer(refused_trim.send(vm, kZeros), Outcome::kNoSpace);
  EXPECT_EQ(refused_trim.verdict(), kOverload);
  refused_trim = *this;
  refused_trim.snapshot();
  refused_trim.answer(refused_trim.send(vm, kZeros), Outcome::kNoSpace);
  EXPECT_EQ(refused_trim.verdict(), kAllowed);
  refused_trim.history.accesses.back().count = kBlockBytes / kSectorBytes;
  EXPECT_EQ(refused_trim.verdict(), kOverload);
  answer(send(vm, 2), Outcome::kFailed);
  EXPECT_EQ(verdict(), kOverload);
}

}  // namespace
}  // namespace millpond::sim
