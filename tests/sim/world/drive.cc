#include "sim/world/drive.h"

#include "runtime/io/sync.h"
#include "sim/world/world.h"

namespace millpond::sim {

namespace {

// Zeros are kept as an empty block, since logs are written full of them when they are formatted.
Bytes stored_form(const Bytes& block) {
  return block == Bytes::zeros(kBlockBytes) ? Bytes() : Bytes::copy(ByteSpan(block));
}

Bytes full_form(const Bytes& block) { return block.empty() ? Bytes::zeros(kBlockBytes) : block; }

Bytes with_bit_flipped(const Bytes& block, size_t offset, int bit) {
  Bytes changed = Bytes::copy(ByteSpan(full_form(block)));
  changed.mutable_data()[offset] ^= 1U << bit;
  return changed;
}

template <class Tree>
void erase_range(Tree& tree, uint64_t first, uint64_t end) {
  tree.erase(tree.lower_bound(first), tree.lower_bound(end));
}

}  // namespace

class Drive::Handle final : public File {
 public:
  explicit Handle(Drive& drive) : drive_(drive), world_(drive.world_), closings_(drive.closings_) {}
  ~Handle() override {
    if (drive_.holder_ == this) drive_.close();
  }

  uint64_t size() const override { return drive_.durable_.size; }

  Task<Bytes> read(uint64_t offset, size_t size) override {
    check(offset, size);
    ++drive_.counts_.reads;
    drive_.counts_.bytes_read += size;
    co_await world_.sleep(drive_.time_on_medium(size) + world_.random().draw(drive_.read_latency));
    if (world_.random().chance(drive_.read_error_rate)) throw Error(Code::kIo, "a read failed");
    const auto bad = drive_.bad_blocks.lower_bound(offset / kBlockBytes);
    if ((drive_.bad_byte >= offset && drive_.bad_byte < offset + size) ||
        (bad != drive_.bad_blocks.end() && *bad * kBlockBytes < offset + size)) {
      throw Error(Code::kIo, "a sector is bad");
    }
    if (drive_.misread_byte >= offset && drive_.misread_byte < offset + size) {
      Bytes wrong = Bytes::copy(drive_.peek(offset, size));
      wrong.mutable_data()[std::exchange(drive_.misread_byte, UINT64_MAX) - offset] ^= 1;
      co_return wrong;
    }
    co_return drive_.peek(offset, size);
  }

  Task<> read_into(uint64_t offset, Bytes buffer) override {
    CHECK(reinterpret_cast<uintptr_t>(buffer.data()) % kBlockBytes == 0);
    const Bytes bytes = co_await read(offset, buffer.size());
    std::copy_n(bytes.data(), bytes.size(), buffer.mutable_data());
  }

  Task<> write(uint64_t offset, Bytes bytes, Durability durability) override {
    check(offset, bytes.size());
    CHECK(drive_.holder_ == this);
    CHECK(reinterpret_cast<uintptr_t>(bytes.data()) % kBlockBytes == 0);
    ++drive_.counts_.writes;
    drive_.counts_.bytes_written += bytes.size();
    const bool is_prompt = durability == Durability::kOnReturn && offset >= drive_.prompt_from;
    const Duration takes =
        drive_.time_to_write(bytes.size(), is_prompt ? kUsualWriteLatency : drive_.write_latency);
    const uint64_t id = ++drive_.issued_;
    drive_.in_flight_.emplace(id, Write{offset, std::move(bytes)});
    // The write goes ahead even if this task is cancelled.
    const Promise<Result<>> done;
    world_.after(takes, [&drive = drive_, id, durability, done] {
      const auto write = drive.in_flight_.extract(id);
      done.set(write ? drive.finish(write.mapped(), durability) : std::unexpected(closed()));
    });
    unwrap(co_await done.get());
  }

  Task<> sync() override {
    check(0, 0);
    ++drive_.counts_.syncs;
    const uint64_t through = drive_.applied_;
    co_await world_.sleep(world_.random().draw(drive_.write_latency));
    check(0, 0);
    if (world_.random().chance(drive_.write_error_rate)) {
      drive_.lose_unsynced();
      throw Error(Code::kIo, "a sync failed");
    }
    drive_.make_durable(through);
  }

  Task<std::optional<Footprint>> footprint() override {
    co_return Footprint{drive_.allocated_bytes(), drive_.spare_bytes()};
  }

  Task<> discard(uint64_t offset, uint64_t size) override {
    co_await world_.sleep(world_.random().draw(drive_.write_latency));
    check(offset, size);
    // A device is free to ignore it.
    if (drive_.full || world_.random().chance(0.75)) drive_.discard(offset, size);
  }

  Task<> allocate(uint64_t offset, uint64_t size) override {
    check(offset, size);
    for (uint64_t index = offset / kBlockBytes; index < (offset + size) / kBlockBytes; ++index) {
      if (drive_.takes_space(index)) continue;
      if (drive_.spare_bytes() < kBlockBytes)
        throw Error(Code::kNoSpace, "the file system is full");
      drive_.durable_.unwritten.insert(index);
    }
    co_return;
  }

 private:
  static Error closed() { return {Code::kIo, "the file's process has died"}; }

  void check(uint64_t offset, uint64_t length) const {
    if (drive_.closings_ != closings_) throw closed();
    CHECK(offset % kBlockBytes == 0 && length % kBlockBytes == 0);
    if (offset > size() || length > size() - offset) {
      throw Error(Code::kIo, "{} bytes at {} are past the end of the file", length, offset);
    }
  }

  Drive& drive_;
  World& world_;
  uint64_t closings_;
};

Task<std::unique_ptr<File>> Drive::open(uint64_t size_if_new) {
  co_await world_.sleep(world_.random().draw(write_latency));
  if (holder_ != nullptr) throw Error(Code::kBusy, "the file is in use");
  if (durable_.size == 0) durable_.size = size_if_new;
  auto handle = std::make_unique<Handle>(*this);
  holder_ = handle.get();
  co_return handle;
}

Task<std::unique_ptr<File>> Drive::open_to_read() {
  co_await world_.sleep(world_.random().draw(read_latency));
  if (holder_ == nullptr) throw Error(Code::kNotFound, "the file is not open");
  co_return std::make_unique<Handle>(*this);
}

Duration Drive::time_on_medium(uint64_t bytes) {
  if (!medium) return 0ns;
  medium->busy_until = std::max(medium->busy_until, world_.now()) + medium->per_request +
                       Duration(bytes * (1s / 1ns) / medium->speed);
  return medium->busy_until - world_.now();
}

Duration Drive::time_to_write(uint64_t bytes, Latency latency) {
  busy_until_ = std::max(busy_until_, world_.now());
  if (write_speed != 0) busy_until_ += Duration(bytes * (1s / 1ns) / write_speed);
  return busy_until_ - world_.now() + time_on_medium(bytes) + world_.random().draw(latency);
}

void Drive::close() {
  for (const auto& [id, write] : std::exchange(in_flight_, {})) {
    if (world_.random().chance(0.75)) apply(write);
  }
  holder_ = nullptr;
  ++closings_;
}

Bytes Drive::block(uint64_t index) const {
  if (const auto it = unsynced_.find(index); it != unsynced_.end()) return it->second.back().data;
  const auto it = durable_.blocks.find(index);
  return it != durable_.blocks.end() ? it->second : Bytes();
}

Bytes Drive::peek(uint64_t offset, size_t size) const {
  const uint64_t first = offset / kBlockBytes;
  const uint64_t count = ceil_div(offset + size, kBlockBytes) - first;
  Bytes bytes = Bytes::allocate_aligned(count * kBlockBytes);
  for (uint64_t i = 0; i < count; ++i) {
    std::memcpy(bytes.mutable_data() + i * kBlockBytes, full_form(block(first + i)).data(),
                kBlockBytes);
  }
  return bytes.slice(offset % kBlockBytes, size);
}

void Drive::apply(const Write& write, bool is_durable) {
  ++applied_;
  const uint64_t first = write.offset / kBlockBytes;
  const uint64_t end = first + write.bytes.size() / kBlockBytes;
  erase_range(durable_.unwritten, first, end);
  erase_range(bad_blocks, first, end);
  if (is_durable) erase_range(unsynced_, first, end);
  auto place = durable_.blocks.lower_bound(first);
  for (uint64_t index = first; index < end; ++index, ++place) {
    place = durable_.blocks.try_emplace(place, index);
    // A crowd writes gigabytes of a few blocks, which are each kept once.
    const Bytes block = write.bytes.slice((index - first) * kBlockBytes, kBlockBytes);
    Bytes& alike = last_stored_[*block.data()];
    if (block != full_form(alike)) alike = stored_form(block);
    if (is_durable) {
      settle(place->second, alike);
    } else {
      unsynced_[index].push_back({applied_, alike});
    }
  }
}

void Drive::settle(Bytes& durable, const Bytes& data) const {
  durable = data;
  if (on_durable) on_durable(data);
}

Result<> Drive::finish(const Write& write, File::Durability durability) {
  uint64_t spare = spare_bytes();
  for (size_t at = 0; spare < write.bytes.size() - at; at += kBlockBytes) {
    if (!copies_on_write && takes_space((write.offset + at) / kBlockBytes)) continue;
    if (spare >= kBlockBytes) {
      spare -= kBlockBytes;
      continue;
    }
    apply({write.offset, write.bytes.slice(0, at)});
    return std::unexpected(Error(Code::kNoSpace, "the file system is full"));
  }
  if (world_.random().chance(write_error_rate)) {
    const uint64_t blocks = world_.random().between(0, write.bytes.size() / kBlockBytes);
    apply({write.offset, write.bytes.slice(0, blocks * kBlockBytes)});
    return std::unexpected(Error(Code::kIo, "a write failed"));
  }
  apply(write, durability == File::Durability::kOnReturn);
  return {};
}

void Drive::make_durable(uint64_t through) {
  for (auto it = unsynced_.begin(); it != unsynced_.end();) {
    std::vector<Version>& versions = it->second;
    const auto later = std::ranges::upper_bound(versions, through, {}, &Version::write);
    if (later != versions.begin()) settle(durable_.blocks[it->first], std::prev(later)->data);
    versions.erase(versions.begin(), later);
    it = versions.empty() ? unsynced_.erase(it) : std::next(it);
  }
}

void Drive::discard(uint64_t offset, uint64_t size) {
  const uint64_t first = offset / kBlockBytes;
  const uint64_t end = first + size / kBlockBytes;
  erase_range(durable_.unwritten, first, end);
  erase_range(durable_.blocks, first, end);
  erase_range(unsynced_, first, end);
}

void Drive::lose_unsynced() {
  Random& random = world_.random();
  // Whole blocks that survive or vanish make damage that only sequence numbers can reveal.
  const double tear_rate = random.one_of({0.0, 0.1, 1.0});
  const double garbage_rate = random.one_of({0.0, 0.2});
  const double survival_rate = random.one_of({0.0, 0.5, 0.9, 1.0});
  for (const auto& [index, versions] : std::exchange(unsynced_, {})) {
    Bytes& durable = durable_.blocks[index];
    if (random.chance(tear_rate)) {
      durable = tear(versions, durable, garbage_rate);
    } else if (random.chance(survival_rate)) {
      durable = random.pick(versions).data;
    }
  }
}

Bytes Drive::tear(const std::vector<Version>& versions, const Bytes& old, double garbage_rate) {
  Random& random = world_.random();
  Bytes torn = Bytes::copy(ByteSpan(full_form(old)));
  for (size_t at = 0; at < kBlockBytes; at += kSectorBytes) {
    uint8_t* sector = torn.mutable_data() + at;
    if (random.chance(garbage_rate)) {
      random.fill({sector, kSectorBytes});
    } else if (random.chance(0.5)) {
      std::memcpy(sector, full_form(random.pick(versions).data).data() + at, kSectorBytes);
    }
  }
  return torn;
}

Drive::Image Drive::save() const {
  Image image = durable_;
  for (const auto& [index, versions] : unsynced_) image.blocks[index] = versions.back().data;
  return image;
}

void Drive::restore(Image image) {
  CHECK(holder_ == nullptr);
  durable_ = std::move(image);
  bad_blocks.clear();
  unsynced_.clear();
}

void Drive::overwrite(const Image& image) {
  durable_.blocks = image.blocks;
  unsynced_.clear();
}

void Drive::flip_bit(uint64_t offset, int bit) {
  const uint64_t index = offset / kBlockBytes;
  const auto it = unsynced_.find(index);
  Bytes& data = it != unsynced_.end() ? it->second.back().data : durable_.blocks[index];
  data = with_bit_flipped(data, offset % kBlockBytes, bit);
}

std::optional<uint64_t> Drive::pick_byte() {
  std::vector<uint64_t> candidates;
  for (const auto& [index, data] : durable_.blocks) {
    if (!data.empty()) candidates.push_back(index);
  }
  if (candidates.empty()) return std::nullopt;
  Random& random = world_.random();
  const uint64_t start = random.pick(candidates) * kBlockBytes;
  // Headers lie at the start of a block, and the rest of it is often padding.
  return start + random.below(random.chance(0.5) ? 64 : kBlockBytes);
}

std::optional<uint64_t> Drive::rot() {
  const std::optional<uint64_t> offset = pick_byte();
  if (offset) flip_bit(*offset, static_cast<int>(world_.random().below(8)));
  return offset;
}

}  // namespace millpond::sim
