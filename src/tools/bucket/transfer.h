// Moves the data of layers to and from the bucket, for backups, restores and merges alike.
#pragma once

#include <functional>
#include <map>

#include "tools/bucket/catalog.h"
#include "tools/bucket/sealing.h"

namespace millpond::bucket {

// Serves one pass over a disk, on any threads. The packs outlive it.
class Downloader {
 public:
  Downloader(Store& store, Keyring& keys) : store_(store), keys_(keys) {}

  // Puts the data of `extents` end to end at `to`. Zeros take no room there.
  void download(const Extents& extents, uint8_t* to, size_t threads);

 private:
  struct Wanted {
    uint64_t place = 0;
    uint64_t length = 0;
    uint8_t* to = nullptr;
  };

  void read_pack(const Pack& pack, const std::vector<Wanted>& parts);
  PackOpener opener_for(const Pack& pack, bool is_last_use);

  Store& store_;
  Keyring& keys_;
  std::mutex mutex_;
  std::map<const Pack*, PackOpener> begun_;  // so that each index is fetched once
};

// Data that a new layer needs stored.
struct Upload {
  Extents extents;
  // Puts some of them end to end at `to`.
  std::function<void(const Extents& some, uint8_t* to)> read;
  size_t threads = 1;
  // Of a backup that was begun before: the packs that it left. What is damaged is replaced.
  std::optional<std::map<std::string, Listed>> present{};
  std::function<void()> before_layer{};  // is called once the data has been stored
};

// Whether so much data goes into objects of its own.
bool needs_packs(uint64_t bytes);

// Adds that data to `layer` and stores both, the layer last. Sets its object's name. Returns the
// size of all that.
uint64_t store_layer(Catalog& catalog, Layer& layer, const Upload& upload);

}  // namespace millpond::bucket
