// One desktop: it issues requests, checks every read against its ledger, and keeps its own score.
// It outlives the phases of a storm, and one thread uses it at a time.
#pragma once

#include "storm/drive.h"
#include "storm/plan.h"
#include "storm/report.h"
#include "storm/timeline.h"

namespace millpond::bench {

// Called on any thread.
using Progress = std::function<void(const std::string& line)>;

// Counts a command that has failed, and says so at once.
void note_failure(Tally& tally, const Progress& progress, Duration took, const std::string& what);

class Desktop {
 public:
  // What the desktops of one thread share while they boot.
  struct Stage {
    Env& env;
    Timeline& timeline;
    Time start;
    Duration length;
  };

  struct Snapshot {
    std::string name;
    Ledger::Window window;
  };

  Desktop(std::string name, const Image& image, const Plan::User& user, const Mix& mix);

  const std::string& name() const { return name_; }
  const Tally& tally() const { return tally_; }
  const std::vector<Snapshot>& snapshots() const { return snapshots_; }
  // What it has read of its image's data while it booted.
  const std::vector<Range>& image_reads() const { return image_reads_; }

  // Scattered writes, which are not timed.
  Task<> age(Env& env, Drive& drive, uint64_t bytes);
  // In order, several at a time, and untimed.
  Task<> write_all(Env& env, Drive& drive, std::vector<Range> ranges);
  Task<> read_all(Env& env, Drive& drive, std::vector<Range> ranges);
  // One that has just been taken, with no write in flight, and is to be read back.
  void note_snapshot(std::string name) {
    snapshots_.push_back({std::move(name), ledger_.open_window()});
  }
  // Issues each request when it is due, and times it from then.
  Task<> boot_open_loop(const Stage& stage, Drive& drive);
  // Issues the same number of requests as an average desktop, each burst when the last has
  // finished.
  Task<> boot_closed_loop(const Stage& stage, Drive& drive);
  // Issues each step of its recording a pause after the last was answered.
  Task<> replay(const Stage& stage, Drive& drive, Plan::Replay replay);
  // May overlap a boot.
  Task<> take_snapshot(Env& env, DiskMaker& maker, const Progress& progress);

  // Checks every block that the desktop has ever written, on its disk or on one of its snapshots.
  Task<> read_back(Env& env, Drive& drive, const Snapshot* snapshot = nullptr);
  // Makes every read of the image's boot, in order and untimed.
  Task<> rehearse(Env& env, Drive& drive);
  // Checks all the data of the image.
  Task<> read_image(Env& env, Drive& drive);

 private:
  Task<> age_in_turn(Drive& drive, uint64_t& blocks_left);
  Task<> write_in_turn(Env& env, Drive& drive, std::span<const Range>& left);
  // Without a range, it makes one up as it starts.
  Task<> perform(const Stage& stage, Drive& drive, Kind kind, Time due,
                 std::optional<Range> given = {});
  Task<> write(Drive& drive, Range range);
  Task<> trim(Drive& drive, Range range);
  Task<> verify_all(Env& env, Drive& drive, std::vector<Range> ranges, Ledger::Window window);
  Task<> verify_in_turn(Drive& drive, std::span<const Range>& left, const Ledger::Window& window);
  void verify(const Drive& drive, uint64_t offset, const Bytes& data, const Ledger::Window& window);

  std::string name_;
  const Mix& mix_;
  Ledger ledger_;
  Arrivals arrivals_;
  Addresses addresses_;
  std::vector<Snapshot> snapshots_;
  std::vector<Range> image_reads_;
  Tally tally_;
};

}  // namespace millpond::bench
