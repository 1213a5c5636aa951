// Inflicts faults, and undoes each after a while. Any number of passing faults may overlap, but at
// most `copies - 1` nodes or racks have damaged drives at once, which is what the design promises
// to survive.
#pragma once

#include <vector>

#include "sim/cluster/stage.h"

namespace millpond::sim {

// Each rack has one. If that was the leader, the others take a while to elect another.
void lose_member_of_etcd(Stage& stage);

// Parts a rack's members from all others and from etcd, but not from each other.
class RackCut {
 public:
  RackCut(Stage& stage, int rack);
  void heal();

 private:
  Wires& wires_;
  std::vector<std::pair<const Process*, const Process*>> cuts_;
};

class Nemesis {
 public:
  explicit Nemesis(Stage& stage)
      : stage_(stage),
        cluster_(stage.cluster),
        wires_(stage.world.wires()),
        random_(stage.random) {}

  // Until the stage is calm, and every fault has been undone.
  Task<> run();
  // Gives a plan the guests and the time that it takes to overflow the logs.
  static void plan_overflow(Plan& plan);

  bool overflows_logs = false;  // before any other fault

 private:
  using Fault = Task<> (Nemesis::*)();

  void set_weather();
  Task<> strike_repeatedly(std::vector<Fault> enabled);
  Task<> wait_for_cue();
  Waiter hold();

  Task<> kill();
  Task<> cut_power();
  Task<> pause();
  Task<> stop_host();
  Task<> kill_host_and_node();
  Task<> blackout();
  Task<> isolate();
  Task<> cut_link();
  Task<> reset_connections();
  Task<> slow_network();
  Task<> slow_drive();
  Task<> stick_thread();
  Task<> store_outage();
  Task<> flaky_store();
  Task<> compact_store();

  Task<> lose_store();
  Task<> damage_store();
  Task<> put_store_back();
  Task<> replace_store(std::function<void()> replace);
  // Until cancelled: an old folder may be noticed only once the faults have ended.
  Task<> recover_when_told();

  Task<> wipe();
  Task<> restore_old_copy();
  Task<> rot();
  Task<> damage_and_check();
  Task<> io_errors();
  Task<> read_errors_in_rebuild();
  Task<> mount_late();
  Task<> give_up_too_soon();
  Task<> fill_file_system();
  Task<> replace_node();
  Task<> fatal_blackout();
  Task<> add_node();
  Task<> drain_node();
  Task<> replace_drive();
  Task<> add_drive();

  Task<> overflow_logs(Task<> other_faults);
  Task<> end_overflow(Member& node);

  Task<> stop_rack();
  Task<> cut_off_rack();
  Task<> lose_rack();

  // Takes them down together, calls `meanwhile`, and starts them again one by one.
  Task<> outage(std::vector<Member*> members, bool power, std::function<void()> meanwhile = {});
  // One whose process no fault is at work on, if there is one.
  Member* idle_member(std::optional<Role> role = {});
  // An idle node whose drives may be damaged, if there is one. It counts as damaged from now on.
  Member* victim();
  Task<> swap_drives(Member& node, std::function<void()> swap);
  std::vector<Drive*> some_drives(Member& node);
  void wipe_some_drives(Member& node);
  // Lets other nodes be damaged once the cluster says that it has recovered from this one.
  Task<> await_recovery(Member& node) { return await_recovery({&node}); }
  Task<> await_recovery(std::vector<Member*> nodes);
  Task<> remove_node(Member& node);

  Stage& stage_;
  Cluster& cluster_;
  Wires& wires_;
  Random& random_;
  int victims_ = 0;
  int nodes_added_ = 0;
  int drives_added_ = 0;
  int store_outages_ = 0;
  std::vector<Member*> removed_;
  TaskGroup recoveries_{stage_.env};
};

}  // namespace millpond::sim
