#include "host/disk/snapshot_reader.h"

#include "host/disk/fresh_view.h"
#include "protocol/meta/catalog.h"

namespace millpond::disk {
namespace {

// A snapshot that has been removed needs no reload, and neither does a reader that is destroyed.
Task<> try_reload(SnapshotReader& reader, std::map<LayerId, Revision> layers, auto /*until_done*/) {
  // The first may only join one that began before the change.
  for (int tries = 0; tries < 2 && reader.view()->below.predates(layers); ++tries) {
    co_await attempt(reader.reload(reader.view()));
  }
}

}  // namespace

Task<> SnapshotReader::open() {
  co_await reload(nullptr);
  context_.snapshot_readers.push_back(this);
}

Task<> SnapshotReader::catch_up(Context& context, std::map<LayerId, Revision> layers) {
  std::vector<Promise<>> reloads;
  for (SnapshotReader* reader : context.snapshot_readers) {
    absl::Cleanup tell = [done = reloads.emplace_back()] { done.set(); };
    reader->catching_up_.spawn(try_reload(*reader, layers, std::move(tell)));
  }
  for (const Promise<>& done : reloads) co_await done.get();
}

Task<meta::Reader> SnapshotReader::named() const {
  meta::Reader reader(context_.meta);
  const auto found = co_await reader.get(meta::snapshots(snapshot_.disk()) / snapshot_.name());
  if (!found || meta::id_of(found->record) != meta::id_of(snapshot_)) {
    throw Error(Code::kNotFound, "snapshot {} has been removed", snapshot_.name());
  }
  co_return reader;
}

// The name is checked at the chain's revision: only a named layer keeps all its blocks.
Task<> SnapshotReader::reload(std::shared_ptr<const LayerView> stale) {
  const Semaphore::Permit permit = co_await reloading_.acquire();
  if (view_ != stale) co_return;
  map::Chain chain = co_await load_chain(context_, snapshot_.layer(), pin_, reads_data_);
  view_ = std::make_shared<const LayerView>(std::nullopt, std::move(chain));
}

Task<Rope> SnapshotReader::read(uint64_t offset, uint64_t length) {
  return read_with_fresh_views(context_.env, *this, offset, length,
                               [this](const LayerView& view, uint64_t at, uint64_t bytes) {
                                 return view.read(context_.env, context_.pool, at, bytes);
                               });
}

Task<std::vector<nbd::Run>> SnapshotReader::allocation(uint64_t offset, uint64_t length) {
  return allocation_of(context_.pages, offset, length, [this](Piece window) {
    return with_fresh_view(context_.env, *this, [window](const LayerView& view) {
      return survey_window(view, {}, window);
    });
  });
}

}  // namespace millpond::disk
