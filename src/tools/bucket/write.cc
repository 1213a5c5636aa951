#include "protocol/meta/catalog.h"
#include "protocol/meta/tenants.h"
#include "runtime/base/mix.h"
#include "tools/bucket/operations.h"
#include "tools/bucket/sealing.h"
#include "tools/bucket/transfer.h"

namespace millpond::bucket {
namespace {

class PointWriter {
 public:
  PointWriter(Catalog& catalog, pb::RestorePoint point, const packing::Key& key,
              const Source& source)
      : catalog_(catalog), store_(catalog.store), point_(std::move(point)), source_(source) {
    layer_.object.tenant = meta::tenant_of(point_.name().disk());
    meta::check_name(layer_.object.tenant);
    meta::check_name(meta::local_name(layer_.object.tenant, point_.name().disk()));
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
    for (const PointObject& record : records) {
      if (!record.is_whole()) continue;
      try {
        if (const auto whole = catalog_.open(record)) return *whole;
      } catch (const Error& error) {
        if (error.code() != Code::kNoKey) throw;
        return point_;  // another site wrote it
      }
    }
    if (point_.has_base()) {
      base_ = catalog_.find(point_.base());
      if (!base_) throw Error(Code::kStale, "the bucket has no {}", describe(point_.base()));
      layer_.object.base = base_->id;
    }
    point_.set_changed_bytes(data_bytes(upload_.extents));
    if (needs_packs(point_.changed_bytes())) begin_or_resume(records);
    point_.set_stored_bytes(store_layer(store_, layer_, upload_));
    return finish();
  }

 private:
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

  void begin_or_resume(const std::vector<PointObject>& records) {
    const uint64_t own_plan = plan();
    for (const PointObject& begun : list_uploads(store_, stem_of(point_.name()))) {
      if (begun.name != upload_name(point_.name(), begun.id, own_plan)) continue;
      if (std::ranges::count(records, begun.id, &PointObject::id) != 0) continue;
      marker_ = begun.name;
      layer_.object.id = begun.id;
      store_.put(resumption_name(layer_.object.tenant, begun.id), {});
      for (const PackObject& pack :
           list_packs(store_, layer_stem(layer_.object.tenant, begun.id))) {
        upload_.present[pack.name] = pack.size;
      }
      return;
    }
    marker_ = upload_name(point_.name(), layer_.object.id, own_plan);
    store_.put(marker_, {});
  }

  // The layer is stored first. So whoever prunes after the base's removal sees it, or this sees
  // that removal.
  bool has_all_it_needs() const {
    if (!marker_.empty() && !store_.get(marker_, {})) return false;
    if (!base_) return true;
    const std::optional<Bytes> record = store_.get(base_->name, {});
    return record && !is_tombstone(*record);
  }

  pb::RestorePoint finish() {
    const std::string name = record_name(point_.name(), layer_.object.id);
    std::optional<Bytes> record =
        has_all_it_needs() ? seal_message(layer_.key, name, point_) : Bytes::copy(kAbandoned);
    if (!store_.create(name, *record)) record = store_.get(name, {});
    if (!record || is_tombstone(*record)) {
      throw Error(Code::kStale, "{} or its base was removed while it was written",
                  describe(point_.name()));
    }
    if (!marker_.empty()) store_.remove(marker_);
    open_message(catalog_.keys, name, *record, point_);
    return point_;
  }

  Catalog& catalog_;
  Store& store_;
  pb::RestorePoint point_;
  const Source& source_;
  std::optional<PointObject> base_;
  Layer layer_;
  Upload upload_;
  std::string marker_;  // which keeps its packs from being pruned; empty if it needs none
};

}  // namespace

pb::RestorePoint write_point(Catalog& catalog, pb::RestorePoint point, const packing::Key& key,
                             const Source& source) {
  // With a ring of its own, the key is not kept beyond this call.
  Keyring only(catalog.store);
  only.add(key);
  catalog.keys.require_stored(std::string(meta::tenant_of(point.name().disk())), key.name.tenant);
  Catalog own(catalog.store, only);
  return PointWriter(own, std::move(point), key, source).write();
}

}  // namespace millpond::bucket
