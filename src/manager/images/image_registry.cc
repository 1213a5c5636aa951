#include "manager/images/image_registry.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "protocol/admin/parent.h"
#include "protocol/meta/catalog.h"
#include "runtime/base/mix.h"
#include "runtime/base/probe.h"

namespace millpond::manager {
namespace {

constexpr Duration kUpkeepInterval = 3s;
// Counting clones reads every disk that has changed, so it is done less often.
constexpr Duration kRetirementInterval = 15s;

using Lineage = std::vector<meta::Versioned<pb::Layer>>;

// From `layer` down, with a read for each level of hints. Empty if it is gone.
Task<Lineage> read_lineage(meta::Reader& reader, LayerId layer) {
  Lineage lineage;
  std::map<LayerId, meta::Versioned<pb::Layer>> known;
  for (LayerId next = layer; next != 0; next = lineage.back().record.parent()) {
    if (!known.contains(next)) {
      std::vector keys{meta::layers() / next};
      if (!lineage.empty()) {
        for (const LayerId id : lineage.back().record.ancestors())
          keys.push_back(meta::layers() / id);
      }
      for (auto& found : co_await reader.get_all(std::move(keys))) {
        if (found) known.emplace(found->record.id(), *found);
      }
    }
    auto entry = known.extract(next);
    if (!entry) break;
    lineage.push_back(std::move(entry.mapped()));
  }
  co_return lineage;
}

Revision last_change(const Lineage& lineage) {
  return std::ranges::max(lineage, {}, &meta::Versioned<pb::Layer>::revision).revision;
}

// The nearest image in the lineage that has boots, or that was merged into it a moment ago.
Task<std::optional<pb::Image>> find_forebear(meta::Reader& reader, const Lineage& lineage) {
  std::map<LayerId, pb::Image> booted;
  for (auto& [image, revision] : co_await reader.list(images::records())) {
    if (!image.boots().empty()) booted[image.layer()] = image;
  }
  for (const auto& [layer, revision] : lineage) {
    if (booted.contains(layer.id())) co_return booted[layer.id()];
    for (const LayerId id : layer.absorbed()) {
      if (booted.contains(id)) co_return booted[id];
    }
  }
  co_return std::nullopt;
}

// Release 0.8.4 left no mark on a clone that it rolled back to before it was one.
Task<bool> is_snapshot_of_clone(meta::Client client, DiskId disk, LayerId layer) {
  meta::Reader reader(client);
  co_return std::ranges::any_of(co_await reader.list(meta::snapshots(disk)), [&](const auto& each) {
    return each.record.layer() == layer && !each.record.origin().path().empty();
  });
}

// Each of the forebear's latest boots becomes one part.
Task<> inherit(meta::Reader& reader, pb::Image forebear, pb::Image& image,
               meta::Transaction& transaction) {
  probe("images.boots_inherited");
  for (int i = std::max(0, forebear.boots_size() - images::kMostBoots); i < forebear.boots_size();
       ++i) {
    pb::Boot& boot = *image.add_boots() = forebear.boots(i);
    std::vector<meta::Key<pb::BootPart>> keys;
    keys.reserve(boot.parts());
    for (uint32_t part = 0; part < boot.parts(); ++part) {
      keys.push_back(images::part_key(forebear.layer(), boot.id(), part));
    }
    pb::BootPart whole;
    for (const auto& part : co_await reader.get_all(std::move(keys))) {
      if (part) whole.MergeFrom(part->record);
    }
    boot.set_parts(1);
    boot.set_inherited(true);
    transaction.put(images::part_key(image.layer(), boot.id(), 0), whole);
  }
}

std::string with_removed_mark(const std::string& name) {
  return name.ends_with(admin::kRemovedMark) ? name : name + std::string(admin::kRemovedMark);
}

}  // namespace

ImageRegistry::ImageRegistry(meta::Client meta, rpc::Router& router,
                             std::function<bool(LayerId)> is_mine)
    : meta_(meta), is_mine_(std::move(is_mine)), clones_(meta) {
  router.on(images::kFind, std::bind_front(&ImageRegistry::find, this));
  router.on(images::kName, std::bind_front(&ImageRegistry::name, this));
}

Task<pb::ImagesDone> ImageRegistry::find(pb::FindImagesRequest request) {
  const Time asked = meta_.env.now();
  const Semaphore::Permit turn = co_await counting_.acquire();
  for (const LayerId layer : request.layers()) {
    if (images_.contains(layer)) continue;
    co_await clones_.count_unless_since(asked);
    const CloneCount::Family* family = clones_.many_of(layer);
    if (family == nullptr) continue;
    const bool memory_only = !clones_.is_of_original(*family) ||
                             co_await is_snapshot_of_clone(meta_, family->disk, layer);
    const auto made = co_await attempt(make(layer, family->origin, family->size, memory_only));
    if (!made && made.error().code() != Code::kNotFound) throw Error(made.error());
  }
  co_return {};
}

Task<int> ImageRegistry::count_clones(LayerId layer, Time since) {
  const Semaphore::Permit turn = co_await counting_.acquire();
  co_await clones_.count_unless_since(since);
  co_return clones_.clones_of(layer);
}

Task<pb::Image> ImageRegistry::name(pb::NameImageRequest request) {
  const meta::Path path = meta::parse_path(request.snapshot());
  if (path.snapshot.empty()) {
    throw Error(Code::kInvalid, "an image is a snapshot: write {}@SNAPSHOT", path.disk);
  }
  meta::Reader reader(meta_);
  const auto disk = co_await meta::find_disk(reader, path.disk);
  const auto snapshot = co_await meta::find_snapshot(reader, disk.record, path.snapshot);
  const LayerId layer = snapshot.record.layer();
  for (;;) {
    pb::Image image = co_await make(layer, request.snapshot(), snapshot.record.size(), false);
    if (!image.memory_only()) co_return image;
    meta::Reader again(meta_);
    if (auto present = co_await again.get(images::records() / layer)) {
      present->record.clear_memory_only();
      co_await rewrite(std::move(*present));
    }
  }
}

Task<pb::Image> ImageRegistry::make(LayerId layer, std::string name, uint64_t size,
                                    bool memory_only) {
  const meta::Key<pb::Image> key = images::records() / layer;
  for (;;) {
    meta::Reader reader(meta_);
    meta::Transaction transaction(meta_);
    if (const auto present = co_await reader.get(key)) co_return images_[layer] = present->record;
    const Lineage lineage = co_await read_lineage(reader, layer);
    if (lineage.empty()) throw Error(Code::kNotFound, "{} has been removed", name);

    pb::Image image;
    image.set_id(meta::new_id(meta_.env));
    image.set_layer(layer);
    image.set_name(name);
    image.set_size(size);
    image.set_moved(last_change(lineage));
    image.set_memory_only(memory_only);
    if (auto forebear = co_await find_forebear(reader, lineage)) {
      co_await inherit(reader, std::move(*forebear), image, transaction);
    }
    transaction.expect(key, 0);
    transaction.put(key, image);
    if (co_await transaction.commit()) spdlog::info("{} is an image from now on", name);
  }
}

Task<> ImageRegistry::run(std::function<Revision()> lately) {
  for (;;) {
    co_await meta_.env.sleep(kUpkeepInterval);
    if (!co_await attempt(look_after_all(lately()))) probe("images.upkeep_put_off");
  }
}

Task<> ImageRegistry::look_after_all(Revision at) {
  meta::Reader reader(meta_, meta::Urgency::kNormal, at);
  const std::vector<meta::Versioned<pb::Image>> all = co_await reader.list(images::records());
  std::set<LayerId> listed;
  for (const auto& [image, revision] : all) listed.insert(image.layer());
  const Paths paths = co_await present_paths(reader, std::move(listed));
  images_.clear();
  has_listed_ = true;
  for (const auto& [image, revision] : all) {
    const auto path = paths.find(image.layer());
    pb::Image& seen = images_[image.layer()] = image;
    seen.set_name(path == paths.end() ? with_removed_mark(image.name()) : path->second);
  }
  if (all.empty()) co_return;

  const auto changed = co_await reader.changed_keys(meta::layers().text, looked_at_);
  const auto has_changed = [&](LayerId layer) {
    return !changed || std::ranges::binary_search(*changed, (meta::layers() / layer).text);
  };
  std::erase_if(current_, [&](const auto& each) {
    return !images_.contains(each.first) || std::ranges::any_of(each.second, has_changed);
  });
  looked_at_ = co_await reader.bookmark();
  const std::set<LayerId> removed = co_await find_removed(paths);
  for (meta::Versioned<pb::Image> image : all) {
    const LayerId layer = image.record.layer();
    // A layer outlasts its image while both its disk and a last clone lie on it.
    const bool retired = removed.contains(layer) && clones_.clones_of(layer) <= 1;
    const bool is_marked =
        image.record.memory_only() && image.record.name().ends_with(admin::kRemovedMark);
    if (removed.contains(layer) && !retired && !is_marked) {
      co_await mark_removed(image);
    } else if (is_mine_(layer) && paths.contains(layer) && paths.at(layer) != image.record.name()) {
      image.record.set_name(paths.at(layer));
      co_await rewrite(image);
    } else if (retired || (is_mine_(layer) && !current_.contains(layer))) {
      co_await look_after(reader, image, retired);
    }
  }
}

// Of those layers that a snapshot has. Its disk may have been renamed.
Task<ImageRegistry::Paths> ImageRegistry::present_paths(meta::Reader& reader,
                                                        std::set<LayerId> layers) {
  if (layers.empty()) co_return {};
  const auto take = [this](const pb::Entry& entry) {
    named_.erase(entry.key());
    if (entry.revision() == 0) return;
    pb::Snapshot snapshot;
    meta::decode_value(entry, snapshot);
    named_[entry.key()] = {snapshot.layer(), snapshot.disk(), snapshot.name()};
  };
  co_await reader.follow(meta::all_snapshots().text, named_at_, [this] { named_.clear(); }, take);
  std::vector<Named> snapshots;
  for (const auto& [key, snapshot] : named_) {
    if (layers.contains(snapshot.layer)) snapshots.push_back(snapshot);
  }
  std::ranges::sort(snapshots, {},
                    [](const Named& each) { return std::tie(each.disk, each.name); });
  std::vector<meta::Key<pb::Disk>> keys;
  keys.reserve(snapshots.size());
  for (const Named& snapshot : snapshots) keys.push_back(meta::disks() / snapshot.disk);
  const auto disks = co_await reader.get_all(std::move(keys));
  Paths paths;
  for (size_t i = 0; i < disks.size(); ++i) {
    if (disks[i]) paths[snapshots[i].layer] = disks[i]->record.name() + "@" + snapshots[i].name;
  }
  co_return paths;
}

// The images that no snapshot names. Their clones are then freshly counted.
Task<std::set<LayerId>> ImageRegistry::find_removed(const Paths& paths) {
  const Time now = meta_.env.now();
  if (now < next_retirement_) co_return {};
  next_retirement_ = now + kRetirementInterval;
  std::set<LayerId> removed;
  for (const auto& [layer, image] : images_) {
    if (is_mine_(layer) && !paths.contains(layer)) removed.insert(layer);
  }
  if (removed.empty()) co_return {};
  const Semaphore::Permit turn = co_await counting_.acquire();
  co_await clones_.count_unless_since(now);
  co_return removed;
}

// Hosts erase from their files what is of an id that no image has.
Task<> ImageRegistry::mark_removed(meta::Versioned<pb::Image> image) {
  image.record.set_name(with_removed_mark(image.record.name()));
  if (!image.record.memory_only()) image.record.set_id(meta::new_id(meta_.env));
  image.record.set_memory_only(true);
  return rewrite(std::move(image));
}

// Unless it has changed meanwhile.
Task<> ImageRegistry::rewrite(meta::Versioned<pb::Image> image) {
  const meta::Key<pb::Image> key = images::records() / image.record.layer();
  meta::Transaction transaction(meta_);
  transaction.expect(key, image.revision);
  transaction.put(key, image.record);
  co_await transaction.commit();
}

// A commit that fails is made again in the next round.
Task<> ImageRegistry::look_after(meta::Reader& reader, meta::Versioned<pb::Image> image,
                                 bool retired) {
  auto& [record, revision] = image;
  const meta::Key<pb::Image> key = images::records() / record.layer();
  const Lineage lineage = retired ? Lineage() : co_await read_lineage(reader, record.layer());
  if (!lineage.empty() && last_change(lineage) == record.moved()) {
    for (const auto& layer : lineage) current_[record.layer()].push_back(layer.record.id());
    co_return;
  }
  for (bool done = false; !done;) {
    meta::Transaction transaction(meta_);
    transaction.expect(key, revision);
    done = !lineage.empty() || record.boots().empty();
    if (!lineage.empty()) record.set_moved(last_change(lineage));
    if (!done) images::erase_boot(transaction, record, 0);
    if (done && lineage.empty()) {
      probe("images.erased");
      transaction.erase(key);
    } else {
      transaction.put(key, record);
    }
    const std::optional<Revision> committed = co_await transaction.commit();
    if (!committed) break;
    revision = *committed;
  }
}

std::optional<std::set<LayerId>> ImageRegistry::layers() const {
  if (!has_listed_) return std::nullopt;
  const auto layers = std::views::keys(images_);
  return std::set(layers.begin(), layers.end());
}

void ImageRegistry::describe(pb::ClusterStatus& status,
                             const std::function<void(LayerId, pb::ImageStatus&)>& add_more) const {
  for (const auto& [layer, image] : images_) {
    pb::ImageStatus& entry = *status.add_images();
    // The metrics and the page need no login, and the layer's id opens the snapshot.
    entry.set_id(fmt::format("{:08x}", static_cast<uint32_t>(mix(layer, 0))));
    entry.set_name(image.name());
    entry.set_boots(image.boots_size());
    entry.set_memory_only(image.memory_only());
    for (const pb::HostStatus& host : status.hosts()) {
      if (host.up() && std::ranges::count(host.cache().warm(), layer) > 0) {
        entry.add_warm_on(host.name());
      }
    }
    entry.set_warm_hosts(entry.warm_on_size());
    add_more(layer, entry);
  }
  std::ranges::sort(*status.mutable_images(), {}, &pb::ImageStatus::name);
}

}  // namespace millpond::manager
