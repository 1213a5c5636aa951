#include "storage/cleaner/audit.h"

#include <set>

#include "protocol/meta/keys.h"
#include "runtime/io/task_group.h"
#include "storage/cleaner/executor.h"
#include "storage/cleaner/liveness.h"

namespace millpond::cleaner {
namespace {

constexpr size_t kLayersInFlight = 8;
constexpr size_t kMostLayersExamined = 1024;
constexpr size_t kMaxProblems = 100;
constexpr Duration kPatienceIfUnlisted = 2s;
constexpr int kMostLooks = 8;

// By the layers whose own disks and snapshots suffer.
using Harms = std::map<LayerId, Harm>;

// What one look has found wrong with a layer.
struct Found {
  struct Finding {
    std::optional<pool::SegmentId> segment;  // none if it concerns the whole map
    Harms victims;
  };

  pb::Layer layer;
  bool was_read = true;
  std::map<std::string, Finding> faults;  // by words that are the same each time that one is seen
};
using Findings = std::map<LayerId, Found>;

// The floor says nothing here. It stays below a batch that is still being written, and the batch
// before may have committed segments above it.
bool may_name(const pb::Layer& layer, pool::SegmentId segment) {
  if (is_final(layer, segment)) return true;
  return segment.layer == layer.id() && segment.writer_term() <= layer.term();
}

// The blocks of a segment's uses that lie in `slots`.
map::Extents within(const map::Extents& extents, const std::set<uint32_t>& slots) {
  map::Extents hit;
  for (const map::Extent& extent : extents) {
    for (uint32_t i = 0; i < extent.blocks.count; ++i) {
      if (!slots.contains(extent.address->slot + i)) continue;
      map::append(hit, extent.clip({extent.blocks.first + i, 1}));
    }
  }
  return hit;
}

std::string words_for(pool::StoredSegment segment, const Fault& fault) {
  return fmt::format("segment {:016x}.{}.{} of group {} {}", segment.id.layer, segment.id.term,
                     segment.id.counter, segment.group, fault.what);
}

bool is_in_inventory(const Inventory& inventory, pool::StoredSegment segment) {
  const auto stored = std::ranges::lower_bound(inventory.segments, segment);
  return stored != inventory.segments.end() && stored->id == segment.id &&
         stored->group == segment.group;
}

// A read waits for nodes that are down. These do not, if no node within reach has the page.
class PagesWithinReach final : public pool::BlockSource {
 public:
  PagesWithinReach(Tools tools, const std::optional<Inventory>& inventory)
      : tools_(tools), inventory_(inventory) {}

  Task<Rope> read(pool::Address address, uint32_t count, uint64_t tag,
                  pool::Purpose purpose) override {
    Task<Rope> read = tools_.pool.read(address, count, tag, purpose);
    if (!inventory_ || is_in_inventory(*inventory_, {address.segment, address.group, 1})) {
      co_return co_await std::move(read);
    }
    if (!inventory_->answered.contains(address.group)) {
      throw Error(Code::kUnavailable, "a node of group {} does not answer", address.group);
    }
    co_return co_await with_timeout(tools_.meta.env, kPatienceIfUnlisted, std::move(read));
  }

 private:
  Tools tools_;
  const std::optional<Inventory>& inventory_;
};

// One look at the maps of one census.
class Examination {
 public:
  // With no `inventory`, it looks only at the suspects.
  Examination(Tools tools, const Census& census, const Inventory* inventory,
              const Suspects& suspects)
      : tools_(tools), census_(census), inventory_(inventory), suspects_(suspects) {}

  Task<> examine(LayerId id);
  Findings take_findings() { return std::move(findings_); }

 private:
  std::optional<Fault> absence_of(const pb::Layer& layer, pool::StoredSegment segment) const;
  Task<> examine_map(const pb::Layer& layer);
  Task<pool::Sectors> unpatched(LayerId reader, LayerId owner, uint64_t block);
  Task<std::map<LayerId, uint64_t>> find_victims(LayerId id, const Uses& uses, const Fault& fault);
  Task<> weigh(LayerId id, pool::StoredSegment segment, const Uses& uses, Fault fault);
  Harms& report(LayerId id, const std::string& what, std::optional<pool::SegmentId> segment = {});
  void harm_all(LayerId id, Harm::Kind kind, Harms& victims) const;

  Tools tools_;
  const Census& census_;
  const Inventory* inventory_;
  const Suspects& suspects_;
  Findings findings_;
};

Harms& Examination::report(LayerId id, const std::string& what,
                           std::optional<pool::SegmentId> segment) {
  Found& found = findings_[id];
  if (found.faults.empty()) found.layer = census_.find(id)->record;
  return found.faults.try_emplace(what, segment).first->second.victims;
}

void Examination::harm_all(LayerId id, Harm::Kind kind, Harms& victims) const {
  for (std::vector<LayerId> due{id}; !due.empty();) {
    const Census::Layer& layer = *census_.find(due.back());
    due.pop_back();
    if (layer.readers > 0) victims[layer.record.id()].kind = kind;
    due.insert(due.end(), layer.children.begin(), layer.children.end());
  }
}

std::optional<Fault> Examination::absence_of(const pb::Layer& layer,
                                             pool::StoredSegment segment) const {
  if (inventory_ == nullptr) return std::nullopt;
  if (!may_name(layer, segment.id)) return Fault{"is not its own"};
  if (is_in_inventory(*inventory_, segment)) return std::nullopt;
  if (!inventory_->answered.contains(segment.group)) {
    return Fault{"is out of reach", Harm::kOutOfReach};
  }
  return Fault{"is missing", Harm::kLost};
}

// The sectors that `reader` takes from the block's entry in `owner`, and not from a patch.
Task<pool::Sectors> Examination::unpatched(LayerId reader, LayerId owner, uint64_t block) {
  for (LayerId id = reader;; id = census_.find(id)->record.parent()) {
    const map::LayerMap map(tools_.pages, census_.find(id)->record);
    const map::Extents patch = co_await map.lookup(map::patches_of({block, 1}));
    if (patch.empty() && id != owner) continue;
    if (patch.empty() || !patch.front().address) co_return pool::kAllSectors;
    const auto read = co_await attempt(tools_.pool.read_blocks(*patch.front().address, 1));
    co_return read ? pool::lost_in(read->front().tag) : pool::kAllSectors;
  }
}

// Each with its first bad block.
Task<std::map<LayerId, uint64_t>> Examination::find_victims(LayerId id, const Uses& uses,
                                                            const Fault& fault) {
  const map::Extents bad = fault.slots ? within(uses.data, *fault.slots) : uses.data;
  if (fault.lost.empty()) co_return co_await find_readers(tools_.pages, census_, id, bad);
  std::map<LayerId, uint64_t> victims;
  for (const map::Extent& extent : bad) {
    for (uint64_t block = extent.blocks.first; block < extent.blocks.end(); ++block) {
      const map::Extent one = extent.clip({block, 1});
      const pool::Sectors lost = fault.lost.at(one.address->slot);
      for (const auto& [reader, first] : co_await find_readers(tools_.pages, census_, id, {one})) {
        if (victims.contains(reader)) continue;
        if ((co_await unpatched(reader, id, block) & lost) != 0) victims[reader] = block;
      }
    }
  }
  co_return victims;
}

// Bad blocks that nobody reads are no fault. A segment that is wrong as a whole is one while a map
// names it.
Task<> Examination::weigh(LayerId id, pool::StoredSegment segment, const Uses& uses, Fault fault) {
  const std::string what = words_for(segment, fault);
  const auto is_hit = [&](uint32_t slot) { return !fault.slots || fault.slots->contains(slot); };
  if (std::ranges::any_of(uses.page_slots, is_hit)) {
    co_return harm_all(id, fault.harm, report(id, what, segment.id));
  }
  const std::map<LayerId, uint64_t> readers = co_await find_victims(id, uses, fault);
  for (const auto& [reader, block] : readers) {
    report(id, what, segment.id)[reader] = {fault.harm, pool::disk_block_of(block) * kBlockBytes};
  }
  if (readers.empty() && !fault.slots) report(id, what, segment.id);
}

Task<> Examination::examine_map(const pb::Layer& layer) {
  Env& env = tools_.meta.env;
  const Tally tally = co_await with_timeout(env, kWorkTimeout, take_tally(tools_.pages, layer));
  std::set<pool::SegmentId> doubtful;
  for (const auto& [id, use] : tally.segments) {
    if (suspects_.contains(id) || absence_of(layer, {id, use.group, 1})) doubtful.insert(id);
  }
  if (doubtful.empty()) co_return;
  const std::map<pool::SegmentId, Uses> all_uses =
      co_await with_timeout(env, kWorkTimeout, find_uses(tools_.pages, layer, std::move(doubtful)));
  for (const auto& [id, uses] : all_uses) {
    const GroupId group = tally.segments.at(id).group;
    std::vector<Fault> faults;
    if (const std::optional<Fault> absence = absence_of(layer, {id, group, 1})) {
      faults.push_back(*absence);
    } else {
      faults = co_await suspects_.at(id)({id, group, *uses.slots().rbegin() + 1});
    }
    for (const Fault& fault : faults) {
      // The maps below are examined in their own right. One of them that is bad hides nothing here.
      const Result<> weighed = co_await attempt(
          with_timeout(env, kWorkTimeout, weigh(layer.id(), {id, group, 1}, uses, fault)));
      if (weighed) continue;
      const std::string what = words_for({id, group}, fault) + ", and its readers are not known";
      harm_all(layer.id(), fault.harm, report(layer.id(), what, id));
    }
  }
}

Task<> Examination::examine(LayerId id) {
  const Census::Layer& layer = *census_.find(id);
  if (layer.record.parent() != 0 && census_.find(layer.record.parent()) == nullptr) {
    harm_all(id, Harm::kLost, report(id, "its parent is gone"));
  }
  const Result<> examined = co_await attempt(examine_map(layer.record));
  if (examined) co_return;
  const Error& error = examined.error();
  const bool is_lost = error.code() == Code::kDamaged || error.code() == Code::kStale;
  harm_all(id, is_lost ? Harm::kLost : Harm::kOutOfReach,
           report(id, fmt::format("its map cannot be read: {}", error.what())));
  findings_[id].was_read = false;
}

// What the earlier looks have found. A look can take for a fault what a cleaner has deleted since
// its census, but no later census names that.
class Evidence {
 public:
  enum Verdict : uint8_t { kReal, kUndecided, kNewer };  // than the audit

  Verdict judge(const Found& found, const std::string& words) const {
    const LayerId id = found.layer.id();
    if (words_.contains({id, words})) return kReal;
    if (!found.was_read && unread_maps_.contains({id, found.layer.map()})) return kReal;
    const std::optional<pool::SegmentId> segment = found.faults.at(words).segment;
    const bool was_sound =
        segment && !segments_.contains(*segment) && read_.contains({id, found.layer.parent()});
    return was_sound ? kNewer : kUndecided;
  }

  void add(const Found& found) {
    const LayerId id = found.layer.id();
    for (const auto& [words, finding] : found.faults) {
      words_.emplace(id, words);
      if (finding.segment) segments_.insert(*finding.segment);
    }
    if (found.was_read) {
      read_.emplace(id, found.layer.parent());
    } else {
      unread_maps_.emplace(id, found.layer.map());
    }
  }

 private:
  std::set<std::pair<LayerId, std::string>> words_;
  std::set<pool::SegmentId> segments_;
  std::set<std::pair<LayerId, LayerId>> read_;  // with their parents, which a merge changes
  std::set<std::pair<LayerId, std::string>> unread_maps_;
};

using Names = std::map<LayerId, std::vector<std::string>>;

// Of the disks and snapshots that start from each layer.
Task<Names> read_names(meta::Client meta, Revision revision) {
  meta::Reader reader(meta, meta::Urgency::kNormal, revision);
  Names names;
  std::map<DiskId, std::string> disks;
  co_await reader.scan<pb::Disk>(meta::disks(), [&](const pb::Disk& disk) {
    disks[disk.id()] = disk.name();
    names[disk.layer()].push_back("disk " + disk.name());
  });
  co_await reader.scan<pb::Snapshot>(meta::all_snapshots(), [&](const pb::Snapshot& snapshot) {
    names[snapshot.layer()].push_back(
        fmt::format("snapshot {}@{}", disks[snapshot.disk()], snapshot.name()));
  });
  co_return names;
}

void keep_worst(Harm& known, const Harm& harm) {
  if (harm.kind > known.kind || (harm.kind == known.kind && harm.offset < known.offset)) {
    known = harm;
  }
}

class Audit {
 public:
  Audit(Tools tools, SegmentInventory& segment_inventory, const Suspects& suspects, Scope scope,
        MapReport& report)
      : tools_(tools),
        segment_inventory_(segment_inventory),
        suspects_(suspects),
        scope_(scope),
        report_(report) {}

  Task<> run() {
    co_await taker_.update();
    choose_all();
    report_.layers = report_.sound_layers;
    while (!left_.empty()) {
      const LayerSet layers = take_some();
      co_await judge(layers);
      if (!left_.empty()) co_await taker_.update();
      report_.layers += layers.size();
      report_.layers_left -= std::min<uint64_t>(report_.layers_left, layers.size());
      if (!problems_.empty() || left_.empty()) continue;
      report_.sound_below = *left_.begin();
      report_.sound_layers = report_.layers;
    }
    report_.problems.assign(problems_.begin(), problems_.end());
    if (problems_.size() <= kMaxProblems) co_return;
    report_.problems.resize(kMaxProblems);
    report_.problems.push_back(
        fmt::format("and {} more faults in maps", problems_.size() - kMaxProblems));
  }

 private:
  const Census& census() const { return taker_.census(); }

  void choose_all() {
    for (const auto& [segment, suspect] : suspects_) left_.insert(segment.layer);
    if (scope_ == Scope::kSuspects) return;
    for (const auto& [id, layer] : census().layers) {
      if (!layer.in_use) continue;
      for (const LayerId name : names_of(layer.record)) {
        if (name >= report_.sound_below) left_.insert(name);
      }
      if (id >= report_.sound_below) ++report_.layers_left;
    }
  }

  LayerSet take_some() {
    LayerSet layers;
    for (uint64_t segments = 0; !left_.empty() && layers.size() < kMostLayersExamined &&
                                segments < segment_inventory_.segments_at_once();) {
      const Census::Layer* heir = census().heir_of(left_.extract(left_.begin()).value());
      if (heir == nullptr || !heir->in_use) continue;
      for (const LayerId name : names_of(heir->record)) left_.erase(name);
      layers.insert(heir->record.id());
      segments += std::max(segment_inventory_.totals_of(heir->record).count,
                           heir->record.data_blocks() / pool::kMaxSegmentBlocks);
    }
    return layers;
  }

  // The census is the older, so a committed segment is absent only if it has been deleted.
  Task<Findings> examine(LayerSet layers) {
    std::optional<Inventory> inventory;
    if (scope_ == Scope::kAll) {
      LayerSet names;
      for (const LayerId id : layers) {
        for (const LayerId name : names_of(census().find(id)->record)) names.insert(name);
      }
      pool::Peers& peers = segment_inventory_.peers();
      inventory = co_await take_inventory(peers, nodes_up(peers.directory()), ranges_of(names));
    }
    // With a cache of its own, every page comes from the pool.
    PagesWithinReach source(tools_, inventory);
    map::PageCache pages(tools_.meta.env, source, 16 * kMiB, pool::Purpose::kUpkeep);
    Examination examination({tools_.pool, pages, tools_.meta}, census(),
                            inventory ? &*inventory : nullptr, suspects_);
    std::vector<Task<>> tasks;
    tasks.reserve(layers.size());
    for (const LayerId id : layers) tasks.push_back(examination.examine(id));
    co_await run_all(tools_.meta.env, std::move(tasks), kLayersInFlight);
    co_return examination.take_findings();
  }

  // Looks again at those with a fault, or at their heirs, until each is known to be real or not.
  Task<> judge(LayerSet layers) {
    Evidence evidence;
    Names names;  // the first look proves nothing
    for (int looks = 1; !layers.empty(); ++looks) {
      const Findings findings = co_await examine(std::exchange(layers, {}));
      LayerSet undecided;
      for (const auto& [id, found] : findings) {
        for (const auto& [words, finding] : found.faults) {
          const Evidence::Verdict verdict = evidence.judge(found, words);
          if (verdict == Evidence::kReal) {
            add_fault(names, id, words, finding.victims, Harm::kLost);
          } else if (verdict == Evidence::kUndecided && looks == kMostLooks) {
            add_fault(names, id, words + ", or it changed during every look", finding.victims,
                      Harm::kOutOfReach);
          } else if (verdict == Evidence::kUndecided) {
            undecided.insert(id);
          }
        }
      }
      if (undecided.empty()) break;
      for (const auto& [id, found] : findings) evidence.add(found);
      co_await taker_.update();
      names = co_await read_names(tools_.meta, census().revision);
      for (const LayerId id : undecided) {
        const Census::Layer* heir = census().heir_of(id);
        if (heir != nullptr && heir->in_use) layers.insert(heir->record.id());
      }
    }
  }

  void add_fault(Names& names, LayerId id, std::string_view what, const Harms& victims,
                 Harm::Kind at_worst) {
    problems_.insert(fmt::format("layer {:016x}: {}", id, what));
    for (const auto& [layer, harm] : victims) {
      if (harm.kind == Harm::kNone) continue;
      for (const std::string& name : names[layer]) {
        keep_worst(report_.victims[name], {std::min(harm.kind, at_worst), harm.offset});
      }
    }
  }

  Tools tools_;
  SegmentInventory& segment_inventory_;
  const Suspects& suspects_;
  const Scope scope_;
  MapReport& report_;
  CensusTaker taker_{tools_.meta};
  // The layers in segments' names. A merge may give those to a layer that has had its turn.
  LayerSet left_;
  std::set<std::string> problems_;
};

}  // namespace

Task<> audit_maps(Tools tools, SegmentInventory& segment_inventory, const Suspects& suspects,
                  Scope scope, MapReport& report) {
  Audit audit(tools, segment_inventory, suspects, scope, report);
  co_await audit.run();
}

}  // namespace millpond::cleaner
