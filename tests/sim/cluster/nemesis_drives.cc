// Faults that cost a node its data, and changes to the set of nodes.
#include <spdlog/spdlog.h>

#include "node/pool/superblock.h"
#include "runtime/base/probe.h"
#include "sim/cluster/nemesis.h"
#include "sim/cluster/stored_tables.h"

namespace millpond::sim {

namespace {

constexpr int kMaxNodesAdded = 2;
constexpr int kMaxDrivesAdded = 2;
constexpr Duration kPollInterval = 500ms;
// Longer than it takes the managers to notice that a node has gone or restarted.
constexpr Duration kNoticeTime = 4s;

Task<> order_drain(Stage& stage, std::string drive) {
  pb::MemberRequest request;
  request.set_name(drive);
  while (!co_await attempt(stage.admin.call(admin::kDrainNode, request))) {
    co_await stage.env.sleep(kPollInterval);
  }
}

// The cluster refuses until it can do without the node.
Task<> insist_on_removal(Stage& stage, Member& node, std::vector<Member*>& removed_nodes) {
  for (const node::DriveOptions& drive : node.drives) {
    pb::MemberRequest request;
    request.set_name(drive.name);
    // Only an operator can say that a node is gone for good, whose partners have restarted since.
    request.set_force(!node.process.powered());
    for (;;) {
      co_await stage.env.sleep(2 * kPollInterval);
      const auto removed = co_await attempt(stage.admin.call(admin::kRemoveNode, request));
      if (removed || removed.error().code() == Code::kNotFound) break;
      spdlog::info("{} cannot be removed yet: {}", drive.name, removed.error().what());
    }
  }
  spdlog::warn("{} has been removed", node.name());
  probe("sim.node_removed");
  if (node.retired && std::ranges::count(removed_nodes, &node) == 0) removed_nodes.push_back(&node);
}

// Most of a pool is data, so its own records get an even chance each.
std::optional<uint64_t> pick_in_pool(Drive& pool, Random& random) {
  const uint64_t home = poolstore::kSuperblockHomes.at(random.below(2)) * kBlockBytes;
  std::vector<std::optional<uint64_t>> places{
      pool.pick_byte(), home + random.below(sizeof(poolstore::Superblock)),
      home + poolstore::kKeystoreOffset + random.below(64),
      poolstore::kFirstIndexBlock * kBlockBytes + random.below(2 * kBlockBytes)};
  for (const bool scattered : {false, true}) {
    std::vector<StoredTable> tables = tables_in(pool);
    std::erase_if(tables, [&](const auto& table) { return is_scattered(table.form) != scattered; });
    if (tables.empty()) continue;
    const StoredTable& table = random.pick(tables);
    places.emplace_back(table.offset + random.below(table.bytes));
  }
  return random.pick(places);
}

}  // namespace

Member* Nemesis::victim() {
  Member* node = idle_member(Role::kNode);
  if (node == nullptr || node->damaged) return nullptr;
  if (victims_ == stage_.plan.copies - 1) return nullptr;
  ++victims_;
  node->damaged = true;
  return node;
}

std::vector<Drive*> Nemesis::some_drives(Member& node) {
  const int choice = random_.one_of({1, 2, 3});
  const size_t drive = random_.below(node.drives.size());
  spdlog::warn("fault: ... on {}: {}", node.drives[drive].name,
               std::array{"its log", "its pool", "both drives"}[choice - 1]);
  std::vector<Drive*> drives;
  if ((choice & 1) != 0) drives.push_back(&node.log(drive));
  if ((choice & 2) != 0) drives.push_back(&node.pool(drive));
  return drives;
}

void Nemesis::wipe_some_drives(Member& node) {
  spdlog::warn("fault: an empty drive ...");
  const std::vector<Drive*> chosen = some_drives(node);
  for (Drive* drive : chosen) drive->wipe();
  // One that has never registered may stop at a blank pool, until its log is wiped too.
  const std::vector<pb::Node> known = cluster_.store().records(meta::nodes());
  for (size_t i = 0; i < node.drives.size(); ++i) {
    const bool is_new = std::ranges::count(known, node.drives[i].name, &pb::Node::name) == 0;
    if (is_new && chosen.back() == &node.pool(i)) node.log(i).wipe();
  }
}

Task<> Nemesis::await_recovery(std::vector<Member*> nodes) {
  co_await stage_.env.sleep(kNoticeTime);
  while (!stage_.calm) {
    const auto status = co_await attempt(stage_.admin.call(admin::kStatus, {}));
    if (status && status->health() == "ok") {
      spdlog::warn("fault over: the cluster has recovered from the damage to {}", nodes[0]->name());
      probe("sim.recovered_during_faults");
      for (Member* node : nodes) node->damaged = false;
      --victims_;
      co_return;
    }
    co_await stage_.env.sleep(kPollInterval);
  }
}

// At its worst the writing host dies too, and the node with the other copy is out of reach, so that
// a takeover hears first from the one that has forgotten.
Task<> Nemesis::swap_drives(Member& node, std::function<void()> swap) {
  Member* host = random_.chance(0.7) ? idle_member(Role::kHost) : nullptr;
  Member* bystander = random_.chance(0.7) ? idle_member(Role::kNode) : nullptr;
  if (bystander != nullptr) {
    spdlog::warn("fault: {} is isolated", bystander->name());
    wires_.isolate(bystander->process);
  }
  co_await outage({&node, host}, random_.chance(0.5), std::move(swap));
  if (bystander == nullptr) co_return;
  co_await stage_.idle(2s);
  spdlog::warn("fault over: {} rejoins", bystander->name());
  wires_.rejoin(bystander->process);
}

Task<> Nemesis::wipe() {
  Member* node = victim();
  if (node == nullptr) co_return;
  co_await swap_drives(*node, [&] { wipe_some_drives(*node); });
  co_await await_recovery(*node);
}

Task<> Nemesis::restore_old_copy() {
  Member* node = victim();
  if (node == nullptr) co_return;
  spdlog::warn("fault: a copy is taken, to be restored later ...");
  std::vector<std::pair<Drive*, Drive::Image>> copies;
  for (Drive* drive : some_drives(*node)) copies.emplace_back(drive, drive->save());
  co_await hold();
  co_await wait_for_cue();
  while (node->struck) co_await stage_.env.sleep(kPollInterval);

  co_await swap_drives(*node, [&] {
    spdlog::warn("fault: {} has its old copy", node->name());
    for (auto& [drive, image] : copies) drive->restore(std::move(image));
  });
  co_await await_recovery(*node);
}

// Nothing shows that all rot has been found, so the node stays a victim to the end.
Task<> Nemesis::rot() {
  Member* node = victim();
  if (node == nullptr) co_return;
  spdlog::warn("fault: bits flip ...");
  const std::vector<Drive*> drives = some_drives(*node);
  for (uint64_t rounds = random_.between(1, 4); rounds > 0 && !stage_.calm; --rounds) {
    for (int flips = random_.one_of({1, 5, 50}); flips > 0; --flips) {
      Drive* drive = random_.pick(drives);
      if (const std::optional<uint64_t> offset = drive->rot()) {
        spdlog::debug("a bit flips at {} of the {}", *offset,
                      drive == drives.front() ? "first" : "second");
      }
    }
    if (random_.chance(0.4) && !node->struck) {
      co_await outage({node, idle_member(Role::kHost)}, false);
    }
    co_await hold();
  }
}

// After a clean `check` the power fails, and any one node is lost.
Task<> Nemesis::damage_and_check() {
  Member* node = victim();
  if (node == nullptr) co_return;
  const size_t which = random_.below(node->drives.size());
  const std::vector<pb::Node> known = cluster_.store().records(meta::nodes());
  const bool is_formatted =
      std::ranges::count(known, node->drives[which].name, &pb::Node::name) > 0;
  std::set<Drive*> has_bad_superblock;
  for (int spots = is_formatted ? random_.one_of({1, 4, 12}) : 0; spots > 0; --spots) {
    const bool in_log = random_.chance(0.3);
    Drive& drive = in_log ? node->log(which) : node->pool(which);
    const std::optional<uint64_t> at = in_log ? drive.pick_byte() : pick_in_pool(drive, random_);
    if (!at || !drive.is_open()) continue;
    if (*at < 4 * kBlockBytes && !has_bad_superblock.insert(&drive).second) continue;
    const bool flips = random_.chance(0.6);
    spdlog::warn("fault: byte {} of the {} of {} {}", *at, in_log ? "log" : "pool",
                 node->drives[which].name, flips ? "rots" : "cannot be read");
    if (flips) {
      drive.flip_bit(*at);
    } else {
      drive.bad_blocks.insert(*at / kBlockBytes);
    }
  }
  for (bool is_clean = false; !is_clean;) {
    co_await stage_.env.sleep(kPollInterval);
    const auto report = co_await attempt(stage_.admin.call(admin::kCheck, {}));
    const auto status = co_await attempt(stage_.admin.call(admin::kStatus, {}));
    if (stage_.calm) {
      // A pool that has started with an unreadable index only reads, for as long as that lasts.
      node->pool(which).bad_blocks.clear();
      co_return;
    }
    is_clean = report && report->faults().empty() && status && status->health() == "ok" &&
               std::ranges::all_of(status->nodes(), &pb::NodeStatus::up);
  }
  probe("sim.damage_checked");
  node->damaged = false;
  --victims_;
  std::vector<Task<>> faults;
  if (!node->struck) faults.push_back(outage({node}, true));
  faults.push_back(wipe());
  co_await run_all(stage_.env, std::move(faults));
}

Task<> Nemesis::io_errors() {
  Member* node = victim();
  if (node == nullptr) co_return;
  spdlog::warn("fault: I/O errors ...");
  const std::vector<Drive*> drives = some_drives(*node);
  for (Drive* drive : drives) {
    drive->read_error_rate = random_.one_of({0.0, 0.1, 1.0});
    drive->write_error_rate = random_.one_of({0.0, 0.1, 1.0});
  }
  co_await hold();
  spdlog::warn("fault over: the drives of {} work again", node->name());
  for (Drive* drive : drives) drive->read_error_rate = drive->write_error_rate = 0;
  // A device that has failed takes no more writes until its node is restarted.
  while (node->struck) co_await stage_.env.sleep(kPollInterval);
  co_await outage({node}, random_.chance(0.5));
  co_await await_recovery(*node);
}

// The errors touch no stored byte, so they are no second loss.
Task<> Nemesis::read_errors_in_rebuild() {
  Member* lost = victim();
  if (lost == nullptr) co_return;
  Member* partner = idle_member(Role::kNode);
  if (partner->damaged) partner = nullptr;
  if (partner != nullptr) partner->damaged = true;
  co_await outage({lost, idle_member(Role::kHost)}, random_.chance(0.5),
                  [&] { wipe_some_drives(*lost); });
  if (partner != nullptr) {
    spdlog::warn("fault: reads fail ...");
    const std::vector<Drive*> drives = some_drives(*partner);
    for (Drive* drive : drives) drive->read_error_rate = random_.one_of({0.3, 1.0});
    if (random_.chance(0.5) && !partner->struck) co_await outage({partner}, false);
    co_await hold();
    spdlog::warn("fault over: the drives of {} work again", partner->name());
    for (Drive* drive : drives) drive->read_error_rate = 0;
    // A pool that could not read its index at a start takes no writes until the next.
    while (partner->struck) co_await stage_.env.sleep(kPollInterval);
    co_await outage({partner}, false);
    partner->damaged = false;
  }
  co_await await_recovery(*lost);
}

// After a power cut every node starts once without its logs, or without its pools. An operator may
// take the logs for lost. The hosts stay off meanwhile, since what they wrote to those files would
// be hidden by the mount.
Task<> Nemesis::mount_late() {
  const std::vector<Member*> members = cluster_.members();
  if (victims_ > 0 || std::ranges::any_of(members, &Member::struck)) co_return;
  victims_ += stage_.plan.copies - 1;
  const bool logs = random_.chance(0.7);
  const bool pools = !logs || random_.chance(0.3);
  spdlog::warn("fault: the power fails, and the {} are mounted late",
               logs && pools ? "drives" : (logs ? "logs" : "pools"));
  const std::vector<Member*> nodes = cluster_.members(Role::kNode);
  std::vector<Member*> struck = cluster_.members(Role::kHost);
  struck.insert(struck.end(), nodes.begin(), nodes.end());
  for (Member* member : struck) {
    member->struck = true;
    member->process.cut_power();
  }
  const bool is_mistaken = random_.chance(0.5);
  std::vector<std::pair<Drive*, Drive::Image>> unmounted;
  const std::vector<pb::Node> known = cluster_.store().records(meta::nodes());
  for (Member* node : nodes) {
    for (size_t i = 0; i < node->drives.size(); ++i) {
      // One that has never registered holds nothing, and rightly stops at a pool that is not its
      // own.
      if (!logs && std::ranges::count(known, node->drives[i].name, &pb::Node::name) == 0) continue;
      for (Drive* drive : {&node->log(i), &node->pool(i)}) {
        if (!(drive == &node->log(i) ? logs : pools)) continue;
        unmounted.emplace_back(drive, drive->save());
        drive->wipe();
      }
    }
    if (!is_mistaken) stage_.log_replacer.left_waiting.insert(node);
    cluster_.start(*node);
  }
  co_await hold();
  probe("sim.mounted_late");
  co_await outage(struck, true, [&] {
    for (auto& [drive, image] : unmounted) drive->restore(std::move(image));
    stage_.log_replacer.left_waiting.clear();
  });
  co_await await_recovery(*nodes.front());
  victims_ -= stage_.plan.copies - 2;
}

// After a power cut one node starts on an old copy, and its partners are removed by force. They
// come back whole, so only one node's storage was lost. The hosts stay off until then, since to a
// takeover the log of a removed node is lost too.
Task<> Nemesis::give_up_too_soon() {
  Member* old = victims_ == 0 ? victim() : nullptr;
  if (old == nullptr) co_return;
  victims_ += stage_.plan.copies - 2;
  spdlog::warn("fault: a copy is taken, to be restored later ...");
  std::vector<std::pair<Drive*, Drive::Image>> copies;
  for (Drive* drive : some_drives(*old)) copies.emplace_back(drive, drive->save());
  co_await hold();
  while (std::ranges::any_of(cluster_.members(), &Member::struck)) {
    co_await stage_.env.sleep(kPollInterval);
  }
  spdlog::warn("fault: the power fails, and {} has its old copy", old->name());
  const std::vector<Member*> nodes = cluster_.members(Role::kNode);
  const std::vector<Member*> hosts = cluster_.members(Role::kHost);
  std::vector<Member*> struck = hosts;
  struck.insert(struck.end(), nodes.begin(), nodes.end());
  for (Member* member : struck) {
    member->struck = true;
    member->process.cut_power();
  }
  for (auto& [drive, image] : copies) drive->restore(std::move(image));
  std::set<Member*> given_up;
  for (int i = 1; i < stage_.plan.copies; ++i) given_up.insert(random_.pick(nodes));
  for (Member* node : nodes) {
    if (node == old || !given_up.contains(node)) cluster_.start(*node);
  }
  co_await stage_.env.sleep(kNoticeTime);
  std::set<std::string> removed;
  for (Member* node : nodes) {
    if (node->process.powered()) continue;
    for (const node::DriveOptions& drive : node->drives) removed.insert(drive.name);
    co_await remove_node(*node);
  }
  co_await hold();
  probe("sim.given_up_too_soon");
  co_await outage(nodes, true);
  for (; !removed.empty(); co_await stage_.env.sleep(kPollInterval)) {
    for (const pb::Node& node : cluster_.store().records(meta::nodes())) removed.erase(node.name());
  }
  co_await outage(hosts, true);
  co_await await_recovery(*old);
  victims_ -= stage_.plan.copies - 2;
}

Task<> Nemesis::fill_file_system() {
  Member* node = victim();
  if (node == nullptr) co_return;
  spdlog::warn("fault: the file system of {} is full", node->name());
  const std::vector<Drive*> files = node->files();
  for (Drive* file : files) file->full = true;
  Interval& full = stage_.history.full_file_systems.emplace_back(Interval{.start = stage_.tick()});
  co_await hold();
  spdlog::warn("fault over: the file system of {} has room", node->name());
  for (Drive* file : files) file->full = false;
  // A node looks for room every few seconds, and a fault may keep its news from a host.
  full.end = stage_.tick() + Duration(10s + stage_.plan.longest_fault).count();
  co_await await_recovery(*node);
}

Task<> Nemesis::replace_node() {
  Member* node = nodes_added_ < kMaxNodesAdded ? victim() : nullptr;
  if (node == nullptr) co_return;
  spdlog::warn("fault: {} is lost for good", node->name());
  node->retired = true;
  node->process.cut_power();
  ++nodes_added_;
  cluster_.add(Role::kNode, stage_.plan.racks == 0 ? std::nullopt : std::optional(node->rack));
  co_await remove_node(*node);
  co_await await_recovery(*node);
}

// One node dies in a power cut, and an operator removes it.
Task<> Nemesis::fatal_blackout() {
  Member* node = nodes_added_ < kMaxNodesAdded && !stage_.plan.pool_may_fill ? victim() : nullptr;
  if (node == nullptr) co_return;
  spdlog::warn("fault: the power fails, and {} is lost for good", node->name());
  probe("sim.fatal_blackout");
  node->retired = true;
  node->process.cut_power();
  ++nodes_added_;
  co_await blackout();
  cluster_.add(Role::kNode, stage_.plan.racks == 0 ? std::nullopt : std::optional(node->rack));
  if (nodes_added_ % 2 == 1) {
    pb::MemberRequest request;
    request.set_name(node->name());
    if (co_await attempt(stage_.admin.call(admin::kSkipLogs, request))) co_await hold();
  }
  co_await remove_node(*node);
  co_await await_recovery(*node);
}

Task<> Nemesis::add_node() {
  if (nodes_added_ == kMaxNodesAdded) co_return;
  ++nodes_added_;
  spdlog::warn("{} joins", cluster_.add(Role::kNode).name());
}

// The node runs throughout, unless another fault strikes it.
Task<> Nemesis::replace_drive() {
  Member* node = victim();
  if (node == nullptr) co_return;
  const size_t drive = random_.below(node->drives.size());
  spdlog::warn("fault: the drive {} dies", node->drives[drive].name);
  for (Drive* file : {&node->log(drive), &node->pool(drive)}) {
    file->read_error_rate = file->write_error_rate = 1;
  }
  co_await hold();
  spdlog::warn("fault over: the drive {} is replaced", node->drives[drive].name);
  probe("sim.drive_replaced");
  cluster_.replace_drive(*node, drive);
  co_await await_recovery(*node);
}

Task<> Nemesis::add_drive() {
  Member* node = idle_member(Role::kNode);
  if (node == nullptr || drives_added_ == kMaxDrivesAdded) co_return;
  ++drives_added_;
  cluster_.add_drive(*node);
  spdlog::warn("the drive {} joins", node->drives.back().name);
}

Task<> Nemesis::drain_node() {
  Member* node = idle_member(Role::kNode);
  std::set<int> racks_left;
  for (const Member* other : cluster_.members(Role::kNode)) {
    if (other != node) racks_left.insert(other->rack);
  }
  const bool one_to_spare = std::ssize(racks_left) > stage_.plan.copies;
  if (!one_to_spare || stage_.plan.pool_may_fill || node == nullptr || node->damaged) co_return;
  spdlog::warn("{} is drained", node->name());
  node->retired = true;
  for (const node::DriveOptions& drive : node->drives) co_await order_drain(stage_, drive.name);
  co_await insist_on_removal(stage_, *node, removed_);
  node->process.cut_power();
}

Task<> Nemesis::remove_node(Member& node) { return insist_on_removal(stage_, node, removed_); }

}  // namespace millpond::sim
