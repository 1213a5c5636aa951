#include <ranges>

#include "protocol/meta/catalog.h"
#include "protocol/meta/tenants.h"
#include "runtime/base/mix.h"
#include "tools/bucket/operations.h"
#include "tools/bucket/parallel.h"
#include "tools/bucket/sealing.h"
#include "tools/bucket/transfer.h"

namespace millpond::bucket {
namespace {

// A backup reads one older object again for so much that it stores.
constexpr uint64_t kBytesForAReading = 8 * kPackBytes;

class PointWriter {
 public:
  PointWriter(Catalog& catalog, pb::RestorePoint point, const packing::Key& key,
              const Source& source)
      : catalog_(catalog), store_(catalog.store), point_(std::move(point)), source_(source) {
    layer_.object.series = {std::string(meta::tenant_of(point_.name().disk())),
                            point_.position().site(), point_.disk_id(), key.name.tenant};
    meta::check_name(series_.tenant);
    meta::check_name(meta::local_name(series_.tenant, point_.name().disk()));
    layer_.object.id = random_id();
    layer_.key = DiskKey::from(key);
    layer_.point = point_.name();
    layer_.size = point_.size();
    layer_.bases = {point_.base().identity()};
    upload_.read = std::bind_front(&PointWriter::read_source, this);
    upload_.threads = source.threads;
    take_changes();
  }

  pb::RestorePoint write() {
    const std::vector<PointObject> records = list_records(store_, stem_of(point_.name()));
    std::vector<PointObject> broken;
    for (const PointObject& record : records) {
      if (!record.is_whole() || record.series.disk != series_.disk) continue;
      if (!fault_in([&] { catalog_.require_whole(record); })) {
        if (const auto whole = catalog_.open(record)) return *whole;
      } else if (record.series.site == series_.site) {
        broken.push_back(record);
      }
    }
    point_.set_changed_bytes(data_bytes(upload_.extents));
    take_base();
    point_.set_plan(plan());
    layer_.had_marker = true;
    if (!mend(broken)) begin_or_resume(records);
    point_.set_stored_bytes(store_layer(catalog_, layer_, upload_));
    finish();
    for (const PointObject& record : broken) {
      if (record.id != layer_.object.id) store_.put(record.name, bytes_in(kRemoved));
    }
    return point_;
  }

 private:
  void take_base() {
    Whole whole;
    point_.set_changed_in_all(point_.changed_bytes());
    if (point_.has_base()) {
      base_ = catalog_.find(point_.base());
      if (!base_) throw Error(Code::kStale, "the bucket has no {}", describe(point_.base()));
      // What fails to be read is a suspect from then on, unless pruning has only moved it.
      const auto inspect = [&] {
        whole = catalog_.require_whole(*base_);
        if (fault_in([&] { read_a_share(whole.chain); })) whole = catalog_.require_whole(*base_);
      };
      if (const auto fault = fault_in(inspect)) {
        throw Error(Code::kStale, "{} is not whole: {}", describe(point_.base()), *fault);
      }
      layer_.object.base = base_->id;
    }
    point_.mutable_sound()->Assign(whole.sound.begin(), whole.sound.end());
    std::vector<pb::NeededSeries>& needs = whole.needs;
    pb::NeededSeries own;
    own.set_tenant(series_.tenant);
    own.set_site(series_.site);
    own.set_disk(series_.disk);
    own.set_key(&layer_.key.id, sizeof layer_.key.id);
    std::erase_if(needs, [&](const pb::NeededSeries& each) {
      return each.SerializeAsString() == own.SerializeAsString();
    });
    point_.mutable_needs()->Assign(needs.begin(), needs.end());
    *point_.add_needs() = own;
  }

  // It finds rot that no listing shows. Each backup goes on from where its base's stopped, and each
  // clone begins elsewhere.
  void read_a_share(const Chain& chain) {
    const std::shared_ptr<const pb::RestorePoint> base = catalog_.open(*base_);
    const uint64_t before = base ? base->changed_in_all() : 0;
    point_.set_changed_in_all(before + point_.changed_bytes());
    std::vector<std::pair<const LayerObject*, size_t>> objects;  // a layer, or one of its packs
    for (const LayerObject& layer : std::views::reverse(chain)) {
      for (size_t pack = 0; pack <= layer.packs; ++pack) objects.emplace_back(&layer, pack);
    }
    const uint64_t first = before / kBytesForAReading;
    const uint64_t due = point_.changed_in_all() / kBytesForAReading - first;
    in_parallel(std::min<uint64_t>(due, objects.size()), upload_.threads, [&](size_t turn) {
      const auto [object, index] = objects[(mix(series_.disk, 0) + first + turn) % objects.size()];
      SharedLayer layer;
      catalog_.examine(object->name, [&] { layer = catalog_.read(*object); });
      const Pack& pack = layer->packs.at(index);
      if (index != 0) catalog_.examine(pack.name, [&] { catalog_.read(pack); });
    });
  }

  void take_changes() {
    static const Pack kUnstored;
    uint64_t end = 0;
    for (const Change& change : source_.changes) {
      if (change.offset < end || change.offset > layer_.size ||
          change.length > layer_.size - change.offset) {
        throw Error(Code::kInvalid, "the changes of {} are out of order, or past its end",
                    describe(point_.name()));
      }
      end = change.offset + change.length;
      Extents& list = change.is_zeros ? layer_.extents : upload_.extents;
      if (!list.empty() && list.back().end() == change.offset) {
        list.back().length += change.length;
      } else if (change.length != 0) {
        list.push_back({change.offset, change.length, change.is_zeros ? nullptr : &kUnstored});
      }
    }
  }

  void read_source(const Extents& extents, uint8_t* to) const {
    for (const Extents& run : cut_up(extents, kMostCallbackBytes)) {
      std::vector<Range> ranges;
      for (const Extent& each : run) ranges.push_back({each.offset, each.length});
      const uint64_t bytes = data_bytes(run);
      source_.read(ranges, {to, bytes});
      to += bytes;
    }
  }

  // Two backups of one snapshot that agree in this write the same data under the same names.
  uint64_t plan() const {
    uint64_t hash = mix(layer_.object.base, layer_.key.id.fingerprint);
    for (const Extents* list : {&upload_.extents, &layer_.extents}) {
      hash = mix(hash, list->size());
      for (const Extent& each : *list) hash = mix(mix(hash, each.offset), each.length);
    }
    return hash;
  }

  void resume(Id id) {
    layer_.object.id = id;
    store_.put(resumption_name(series_.tenant, id), {});
    upload_.present = own_packs();
  }

  std::map<std::string, Listed> own_packs() const {
    std::map<std::string, Listed> packs;
    for (const Listed& pack : list_packs(store_, layer_stem(series_, layer_.object.id))) {
      packs[pack.name] = pack;
    }
    return packs;
  }

  // With the same plan, it puts back just what is lost or damaged. That mends the points on it too.
  bool mend(const std::vector<PointObject>& broken) {
    for (const PointObject& record : broken) {
      std::shared_ptr<const pb::RestorePoint> former;
      fault_in([&] { former = catalog_.open(record); });
      if (!former || former->plan() != point_.plan()) continue;
      resume(record.id);
      return true;
    }
    return false;
  }

  void begin_or_resume(const std::vector<PointObject>& records) {
    // It has nothing to resume, so an attempt that fails earlier is to leave nothing.
    if (!needs_packs(point_.changed_bytes())) {
      upload_.before_layer = std::bind_front(&PointWriter::put_marker, this);
      return;
    }
    for (const PointObject& begun : list_uploads(store_, stem_of(point_.name()))) {
      if (begun.name != upload_name(point_.name(), series_, begun.id, point_.plan())) continue;
      if (std::ranges::count(records, begun.id, &PointObject::id) != 0) continue;
      marker_ = begun.name;
      return resume(begun.id);
    }
    put_marker();
  }

  void put_marker() {
    marker_ = upload_name(point_.name(), series_, layer_.object.id, point_.plan());
    store_.put(marker_, {});
  }

  // An upload of several packs may have taken hours.
  bool has_lost_nothing_meanwhile() const {
    if (layer_.object.packs <= 1) return true;
    const std::map<std::string, Listed> listed = own_packs();
    return !fault_in([&] {
      for (const Pack& pack : layer_.packs) {
        const auto found = listed.find(pack.name);
        if (found == listed.end() || stamp_of(found->second) != pack.stamp) catalog_.read(pack);
      }
      if (base_) catalog_.require_whole(*base_, {point_.sound().begin(), point_.sound().end()});
    });
  }

  // The layer is stored first. So whoever prunes after the base's removal sees it, or this sees
  // that removal.
  bool has_all_it_needs() const {
    if (!marker_.empty() && layer_.object.packs != 0 && !store_.get(marker_, {})) return false;
    if (!has_lost_nothing_meanwhile()) return false;
    if (!base_) return true;
    const std::optional<Bytes> record = store_.get(base_->name, {});
    return record && !is_tombstone(*record);
  }

  void finish() {
    const Keyring::Stored key = catalog_.keys.require_stored(layer_.key.id, series_.tenant);
    require_conditions(store_, key.name, key.content);
    const std::string name = record_name(point_.name(), series_, layer_.object.id);
    std::optional<Bytes> record =
        has_all_it_needs() ? seal_message(layer_.key, name, point_) : Bytes::copy(kAbandoned);
    if (!store_.create(name, *record)) record = store_.get(name, {});
    if (!record || is_tombstone(*record)) {
      throw Error(Code::kStale, "{} or its base was removed while it was written",
                  describe(point_.name()));
    }
    if (!marker_.empty()) store_.remove(marker_);
    open_message(catalog_.keys, name, *record, point_);
  }

  Catalog& catalog_;
  Store& store_;
  pb::RestorePoint point_;
  const Source& source_;
  std::optional<PointObject> base_;
  Layer layer_;
  const Series& series_ = layer_.object.series;
  Upload upload_;
  std::string marker_;  // says that it is unfinished, and keeps its packs; empty if it mends
};

}  // namespace

pb::RestorePoint write_point(Catalog& catalog, pb::RestorePoint point, const packing::Key& key,
                             const Source& source) {
  return PointWriter(catalog, std::move(point), key, source).write();
}

}  // namespace millpond::bucket
