// Finds and opens a bucket's records and layers, and remembers them. On any threads.
#pragma once

#include <map>
#include <mutex>

#include "tools/bucket/layer.h"
#include "tools/bucket/rounds.h"

namespace millpond::bucket {

// A point's layer, then its base's, and so on.
using Chain = std::vector<LayerObject>;

// The one layer that stands for each point, as of some round.
struct View {
  View(const Round& as_of, const std::vector<LayerObject>& listed);

  // Throws kDamaged if a layer is missing.
  Chain chain_of(const PointObject& record) const;

  uint64_t round;
  std::map<Id, LayerObject> layers;
};

// What a point needs, all of which has just been found.
struct Whole {
  Chain chain;
  std::vector<pb::NeededSeries> needs;
  std::vector<uint64_t> sound;  // as in the record of a point on it
};

class Catalog {
 public:
  Catalog(Store& store, Keyring& keys) : store(store), keys(keys) {}

  // Tombstones too.
  std::vector<PointObject> records(const Selection& selection);
  // The record of a point. Of two, one that `require_whole` passes.
  std::optional<PointObject> find(const pb::PointName& point);
  // Throws kNotFound.
  PointObject require(const pb::PointName& point);
  // Null if it has been removed.
  std::shared_ptr<const pb::RestorePoint> open(const PointObject& record);
  SharedLayer open(const LayerObject& object);
  std::vector<SharedLayer> open(std::span<const LayerObject> objects);

  // These two read and authenticate all of the object, whatever is remembered of it. The second
  // gives its size.
  SharedLayer read(const LayerObject& object);
  uint64_t read(const Pack& pack);
  // Runs `reading`, and makes `object` a suspect if that throws kDamaged.
  void examine(const std::string& object, const std::function<void()>& reading);

  // Looks for all that the point needs in the bucket as it is now. It reads only the suspects, and
  // what neither its record nor `sound` knows as it is listed. Throws kDamaged or kNoKey.
  Whole require_whole(const PointObject& record, std::set<uint64_t> sound = {});

  // One that was listed after this call began.
  std::shared_ptr<const View> fresh_view();
  // Pruning moves data, so `work` is repeated after kDamaged until the view was not the cause.
  void with_view(const std::function<void(const View&)>& work);

  Store& store;
  Keyring& keys;

 private:
  std::shared_ptr<const void> recall(const std::string& name);
  void remember(const std::string& name, std::shared_ptr<const void> opened, size_t bytes);

  std::mutex view_mutex_;
  std::shared_ptr<const View> view_;
  std::atomic<uint64_t> listings_begun_ = 0;
  uint64_t view_listing_ = 0;

  std::mutex opened_mutex_;
  struct Opened {
    std::shared_ptr<const void> object;
    size_t bytes = 0;
  };
  std::map<std::string, Opened> opened_;
  size_t opened_bytes_ = 0;
};

// Throws kInvalid if the server lets `Store::create` replace an object. It may make that one.
void require_conditions(Store& store, const std::string& name, ByteSpan content);

// What is wrong with an object or its key, if `work` throws for that. Passes on other errors.
std::optional<std::string> fault_in(const std::function<void()>& work);

}  // namespace millpond::bucket
