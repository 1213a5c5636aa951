#include "host/cache/library.h"

#include <spdlog/spdlog.h>

#include "runtime/base/mix.h"
#include "runtime/base/pieces.h"
#include "runtime/base/probe.h"

namespace millpond::cache {
namespace {

constexpr Duration kUsualInterval = 10s;
constexpr Duration kLivelyInterval = 200ms;
// All hosts together then look at most 400 times a second.
constexpr Duration kIntervalPerHost = 2500us;
constexpr Duration kStalledLook = 1s;
constexpr Duration kSpreadAfterStall = 2s;
constexpr Duration kLiveliness = 10s;
constexpr Duration kAtHomeFor = 7 * 24h;
// An image that is being learnt is having its first storm, which is no time to fetch it unasked.
constexpr int64_t kSecondsToAge = 600;
constexpr size_t kPartsAtOnce = 64;

}  // namespace

struct Library::DuePart {
  Image& image;
  uint64_t boot;
  uint32_t part;
  bool believed;  // without a second boot's word
};

std::shared_ptr<Image> Library::image_of(LayerId layer) {
  std::shared_ptr<Image>& image = images[layer];
  if (!image) image = std::make_shared<Image>(Image{.layer = layer});
  return image;
}

void Library::enquire(const Image& image) {
  if (image.is_image()) return;
  enquiries_.insert(image.layer);
  enquired_.notify_all();
}

void Library::look_soon() {
  look_wanted_ = true;
  look_asked_.notify_all();
}

void Library::adopt(std::unique_ptr<CacheFile> opened) {
  unchecked_ = std::move(opened);
  look_soon();
}

bool Library::is_at_home(const Image& image) const {
  return image.clones > 0 || (image.used_at && env.now() - *image.used_at < kAtHomeFor) ||
         (file && file->has_any_of(image.record.id()));
}

bool Library::is_wanted(const Image& image) const {
  const auto is_old = [&](const pb::Boot& boot) {
    return !boot.inherited() && boot.reported() + kSecondsToAge < env.unix_seconds();
  };
  return image.is_image() &&
         (is_at_home(image) || (file && std::ranges::any_of(image.record.boots(), is_old)));
}

Task<> Library::ask_managers(std::vector<std::string> managers) {
  admin::Client client(network, std::move(managers));
  for (;;) {
    while (enquiries_.empty()) co_await enquired_.wait();
    pb::FindImagesRequest request;
    for (const LayerId layer : std::exchange(enquiries_, {})) request.add_layers(layer);
    if (!co_await attempt(client.call(images::kFind, request))) probe("cache.enquiry_lost");
    look_soon();
    co_await env.sleep(kLivelyInterval);
  }
}

Task<> Library::follow_records() {
  for (;;) {
    look_wanted_ = false;
    const bool needed = !images.empty() || file || unchecked_;
    if (needed && !co_await attempt(look())) probe("cache.look_failed");
    changed.notify_all();

    co_await env.sleep(std::max(kLivelyInterval, kIntervalPerHost * directory.view().hosts()));
    const bool lively = std::ranges::any_of(
        images, [&](const auto& entry) { return env.now() < entry.second->lively_until; });
    if (!lively && !look_wanted_) co_await look_asked_.wait_until(env.now() + kUsualInterval);
  }
}

Task<> Library::look() {
  const Time start = env.now();
  meta::Reader reader(meta, meta::Urgency::kAtLeisure);
  co_await catalogue_.update(reader);
  // When etcd is back, all hosts hear at once. They must not all fetch ahead in that instant, in
  // which lost disks are being taken over too.
  if (env.now() > start + kStalledLook) {
    co_await env.sleep(kStalledLook + Duration(env.random() % kSpreadAfterStall.count()));
  }
  if (catalogue_.cluster() == nullptr) co_return;
  pb::Cluster cluster;
  meta::decode_value(*catalogue_.cluster(), cluster);
  std::map<LayerId, pb::Image> records;
  for (const pb::Entry& entry : catalogue_.entries()) {
    pb::Image record;
    meta::decode_value(entry, record);
    records[record.layer()].Swap(&record);
  }

  const uint64_t store = mix(cluster.id(), cluster.store_id());
  if (store_ != 0 && (store != store_ || reader.revision() < revision_)) {
    probe("cache.metadata_went_back");
    spdlog::warn("the metadata has been replaced or restored: emptying the cache");
    pool.cache().forget_if([](const pool::SegmentId& /*segment*/) { return true; });
    shares.clear();
    if (file) file->keep_only([](const ChunkHeader& /*chunk*/) { return false; });
    for (auto& [layer, image] : images) take_record(*image, {});
  }
  store_ = store;
  revision_ = reader.revision();

  for (const auto& [layer, record] : records) image_of(layer);
  for (auto& [layer, image] : images) take_record(*image, std::move(records[layer]));
  std::erase_if(images, [&](const auto& entry) {
    return !entry.second->is_image() && entry.second.use_count() == 1 &&
           entry.second->urged_until < start;
  });
  check_file();

  std::vector<std::shared_ptr<Image>> wanted;
  for (const auto& [layer, image] : images) {
    if (is_wanted(*image)) wanted.push_back(image);
  }
  std::vector<DuePart> due;
  for (const std::shared_ptr<Image>& image : wanted) {
    if (image->record.boots().empty() && !image->whole && env.now() < image->urged_until) {
      co_await want_whole(*image);
    }
    list_due_parts(*image, due);
  }
  for (const auto piece : in_pieces(due, kPartsAtOnce)) co_await count_parts(reader, piece);
  looked_from = start;
}

void Library::check_file() {
  if (unchecked_) {
    file = std::move(unchecked_);
    pool.set_local_copies(file.get());
  }
  if (!file) return;
  std::set<uint64_t> ids;
  for (const auto& [layer, image] : images) ids.insert(image->record.id());
  file->keep_only([&](const ChunkHeader& chunk) {
    if (chunk.has_plain_blocks) return false;
    const Provenance& provenance = chunk.provenance;
    return provenance.store == store_ && provenance.revision <= revision_ &&
           ids.contains(provenance.image);
  });
}

void Library::take_record(Image& image, pb::Image record) {
  const auto is_gone = [&](const auto& counted) {
    return std::ranges::count(record.boots(), counted.first, &pb::Boot::id) == 0;
  };
  if (record.id() != image.record.id() || std::ranges::any_of(image.parts_counted, is_gone) ||
      (image.whole && !record.boots().empty())) {
    forget_boots(image);
  }
  if (record.id() != image.record.id() || record.moved() != image.record.moved()) {
    if (image.chain) {
      probe("cache.image_moved");
      favours_outdated = true;
      if (file) file->favour_none_of(image.record.id());
    }
    image.chain.reset();
    image.start_over();
  }
  // They were noted while it was not yet an image.
  if (record.memory_only()) image.orphans.clear();
  image.record = std::move(record);
}

void Library::forget_boots(Image& image) {
  if (image.wanted().blocks() > 0) {
    favours_outdated = true;
    if (file) file->favour_none_of(image.record.id());
  }
  image.boot_set = {};
  image.parts_counted.clear();
  image.whole = false;
  image.start_over();
}

void Library::list_due_parts(Image& image, std::vector<DuePart>& due) {
  const auto& boots = image.record.boots();
  const auto furthest = std::ranges::max_element(boots, {}, &pb::Boot::blocks);
  for (const pb::Boot& boot : boots) {
    const bool fresh = boot.reported() + kLiveliness / 1s > env.unix_seconds();
    if (fresh && image.clones > 0) image.lively_until = env.now() + kLiveliness / 2;
    // Clones that are close behind the leader cannot wait for a second boot to agree with it.
    const bool leads = fresh && &boot == &*furthest && image.booted_blocks > 0;
    const uint32_t parts = std::min(boot.parts(), images::kMostParts);
    for (uint32_t part = image.parts_counted[boot.id()]; part < parts; ++part) {
      due.push_back({image, boot.id(), part, leads || boots.size() == 1});
    }
  }
}

Task<> Library::count_parts(meta::Reader& reader, std::span<const DuePart> due) {
  std::vector<meta::Key<pb::BootPart>> keys;
  keys.reserve(due.size());
  for (const DuePart& each : due) {
    keys.push_back(images::part_key(each.image.layer, each.boot, each.part));
  }
  const auto parts = co_await reader.get_all(std::move(keys));
  for (size_t i = 0; i < due.size(); ++i) {
    if (parts[i]) due[i].image.boot_set.count(parts[i]->record, due[i].believed);
    ++due[i].image.parts_counted[due[i].boot];
    co_await env.sleep(0ns);
  }
  changed.notify_all();
}

// As much as the larger of the two caches could hold.
Task<> Library::want_whole(Image& image) {
  const uint64_t chunks = file ? file->capacity_bytes() / kChunkBytes : 0;
  const uint64_t room =
      std::max(pool.cache().capacity_bytes(), chunks * kMostChunkBlocks * kBlockBytes);
  const map::Chain chain = co_await chain_of(image);
  const uint64_t end = ceil_div(image.record.size(), kBlockBytes);
  for (uint64_t block = 0; block < end && image.wanted().blocks() * kBlockBytes <= room;) {
    // The comparison bounds the range. What it lists includes zeros and trims, which take no room.
    const uint64_t until = (co_await chain.compare({}, {block, end - block})).end;
    for (const map::Extent& extent : co_await chain.lookup({block, until - block})) {
      if (image.wanted().blocks() * kBlockBytes > room) break;
      if (!extent.address) continue;
      image.boot_set.add({extent.blocks.first, std::min(extent.blocks.count, room / kBlockBytes)});
    }
    block = until;
    co_await env.sleep(0ns);
  }
  image.whole = true;
}

Task<std::vector<pool::SealedRun>> Library::fetch_from_nodes(std::vector<pool::Step> steps) {
  std::vector<pool::SealedRun> runs = co_await pool.fetch(std::move(steps), pool::Purpose::kUpkeep);
  for (const pool::SealedRun& run : runs) pool.counts().ahead += run.count();
  co_return runs;
}

Task<map::Chain> Library::chain_of(Image& image) {
  if (image.chain) co_return *image.chain;
  const Semaphore::Permit turn = co_await image.loading_chain->acquire();
  if (image.chain) co_return *image.chain;
  probe("cache.chain_asked_for");
  const uint64_t starts = image.starts;
  meta::Reader reader(meta);
  map::Chain chain = co_await chains.load(reader, image.layer);
  if (image.starts == starts) image.chain = chain;
  co_return chain;
}

}  // namespace millpond::cache
