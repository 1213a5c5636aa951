// Exports that live in memory, with switches to hold up and fail their requests.
#pragma once

#include <functional>
#include <map>

#include "host/nbd/export.h"
#include "runtime/base/units.h"
#include "runtime/io/sync.h"

namespace millpond::nbd {

struct MemoryDisk {
  void release_writes() {
    writes_held = false;
    changed.notify_all();
    for (const auto& [holder, finish] : std::exchange(held_tickets, {})) finish();
  }

  ExportInfo info{.size = kGiB};
  std::map<uint64_t, Bytes> sectors;  // by offset
  bool writes_held = false;
  std::vector<std::pair<const Export*, std::function<void()>>> held_tickets;
  bool busy = false;
  std::optional<Code> fault;  // of every request that reaches beyond `sound_bytes`
  uint64_t sound_bytes = 0;
  Condition changed;
  Promise<> revocation;

  int holders = 0;
  int disconnections = 0;
  Parting parting{};  // the last of them
  uint64_t waiting_write_bytes = 0;
  uint64_t read_bytes = 0;
  int first_pieces = 0;  // of reads
};

class MemoryExport final : public Export {
 public:
  explicit MemoryExport(MemoryDisk& disk) : disk_(disk) { ++disk_.holders; }
  ~MemoryExport() override {
    drop_tickets();
    --disk_.holders;
  }

  ExportInfo info() const override { return disk_.info; }

  Task<Rope> read(uint64_t offset, uint32_t length) override {
    admit(offset, length);  // as the host's does, it throws before there is a task
    return read_admitted(offset, length);
  }

  Task<Rope> read_admitted(uint64_t offset, uint32_t length) { co_return load(offset, length); }

  // Requests of a block take the path with no task.
  bool try_read(uint64_t offset, uint32_t length, Ticket ticket) override {
    if (length != kBlockBytes) return false;
    if (admit(offset, length, ticket)) ticket.succeed(load(offset, length));
    return true;
  }

  bool try_write(uint64_t offset, Bytes& data, Ticket ticket) override {
    if (data.size() != kBlockBytes) return false;
    if (!admit(offset, data.size(), ticket)) return true;
    disk_.waiting_write_bytes += data.size();
    disk_.held_tickets.emplace_back(this, [this, offset, data, ticket] {
      store(offset, data);
      ticket.succeed();
    });
    if (!disk_.writes_held) disk_.release_writes();
    return true;
  }

  Rope load(uint64_t offset, uint32_t length) {
    disk_.read_bytes += length;
    Rope pieces;
    const uint64_t end = offset + length;
    for (auto it = disk_.sectors.lower_bound(offset); offset < end;) {
      const uint64_t stored = it == disk_.sectors.end() ? end : std::min(it->first, end);
      pieces.push_back(stored == offset ? (it++)->second : Bytes::zeros(stored - offset));
      offset += pieces.back().size();
    }
    return pieces;
  }

  Task<> write(uint64_t offset, Bytes data) override {
    admit(offset, data.size());
    disk_.waiting_write_bytes += data.size();
    while (disk_.writes_held) co_await disk_.changed.wait();
    store(offset, data);
  }

  void store(uint64_t offset, const Bytes& data) {
    disk_.waiting_write_bytes -= data.size();
    for (size_t at = 0; at < data.size(); at += kSectorBytes) {
      disk_.sectors[offset + at] = data.slice(at, kSectorBytes);
    }
  }

  Task<Rope> read_piece(uint64_t offset, uint32_t length, Place place) override {
    disk_.first_pieces += place.before == 0 ? 1 : 0;
    return read(offset, length);
  }

  Task<> zero(uint64_t offset, uint64_t length) override {
    admit(offset, length);
    disk_.sectors.erase(disk_.sectors.lower_bound(offset),
                        disk_.sectors.lower_bound(offset + length));
    co_return;
  }

  // One run a sector, for the server to merge.
  Task<std::vector<Run>> allocation(uint64_t offset, uint64_t length) override {
    admit(offset, length);
    std::vector<Run> runs;
    for (uint64_t at = offset; at < offset + length; at += kSectorBytes) {
      runs.push_back({.length = kSectorBytes, .hole = !disk_.sectors.contains(at)});
    }
    co_return runs;
  }

  Task<> revoked() override { co_await disk_.revocation.get(); }
  void disconnected(Parting parting) override {
    drop_tickets();
    disk_.parting = parting;
    CHECK(!std::exchange(disconnected_, true));
    ++disk_.disconnections;
  }

 private:
  void drop_tickets() {
    std::erase_if(disk_.held_tickets, [this](const auto& held) { return held.first == this; });
  }

  bool admit(uint64_t offset, uint64_t length, Ticket ticket) const try {
    admit(offset, length);
    return true;
  } catch (const Error& error) {
    ticket.fail(error);
    return false;
  }

  void admit(uint64_t offset, uint64_t length) const {
    CHECK(!disconnected_ && length > 0 && (offset | length) % kSectorBytes == 0);
    CHECK(offset < disk_.info.size && length <= disk_.info.size - offset);
    if (disk_.fault && offset + length > disk_.sound_bytes) throw Error(*disk_.fault, "as ordered");
  }

  MemoryDisk& disk_;
  bool disconnected_ = false;
};

class MemoryExports final : public Exports {
 public:
  Task<ExportInfo> describe(std::string name, Peer /*peer*/) override { co_return find(name).info; }

  Task<std::unique_ptr<Opened>> open(std::string name, Peer /*peer*/) override {
    if (find(name).busy) throw Error(Code::kBusy, "{} is in use on another host", name);
    co_return std::make_unique<MemoryExport>(find(name));
  }

  Task<std::unique_ptr<Bitmap>> open_bitmap(std::string name, std::string /*base*/,
                                            Peer /*peer*/) override {
    auto bitmap = std::make_unique<AllChanged>();
    bitmap->export_id = find(name).info.id;
    co_return bitmap;
  }

  std::map<std::string, MemoryDisk> disks;

 private:
  struct AllChanged : Bitmap {
    Task<std::vector<Run>> changes(uint64_t /*offset*/, uint64_t length) override {
      co_return std::vector{Run{.length = length}};
    }
  };

  MemoryDisk& find(const std::string& name) {
    if (!disks.contains(name)) throw Error(Code::kNotFound, "there is no disk {}", name);
    return disks.at(name);
  }
};

}  // namespace millpond::nbd
