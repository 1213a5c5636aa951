#include "vitastor_link.h"

#include <absl/cleanup/cleanup.h>
#include <vitastor_c.h>

#include <algorithm>
#include <array>
#include <list>

#include "peer_link.h"

namespace millpond::bench {
namespace {

constexpr uint64_t kObjectBytes = 128 * kKiB;
constexpr uint64_t kObjectsProbed = 32;

using Client = std::unique_ptr<vitastor_c, decltype(&vitastor_c_destroy)>;

// It costs less than the client on io_uring. See journal/vitastor-set-up.md.
Client make_client(const std::string& config) {
  std::array<const char*, 4> settings{"config_path", config.c_str(), "client_writeback_allowed",
                                      "0"};
  Client client(vitastor_c_create_epoll_json(settings.data(), settings.size()), vitastor_c_destroy);
  if (!client) throw Error(Code::kIo, "Vitastor's client could not start");
  return client;
}

Range whole_blocks(Range range) {
  const uint64_t begin = round_down(range.offset, kBlockBytes);
  return {begin, static_cast<uint32_t>(round_up(range.end(), kBlockBytes) - begin)};
}

// Vitastor takes only whole blocks, so this pads requests as QEMU does.
class VitastorLink final : public PeerLink {
 public:
  VitastorLink(Env& env, const std::string& config) : PeerLink(env), client_(make_client(config)) {
    start(vitastor_c_epoll_get_fd(client_.get()));
  }

  ~VitastorLink() override { stop(); }

  Task<> open(std::string name) {
    const int64_t handle = co_await submit(
        {}, [&](void* tag) { vitastor_c_watch_inode(client_.get(), name.data(), finish, tag); });
    image_ = std::bit_cast<void*>(handle);
    if (inode() == 0) require(-ENOENT, "opening " + name);
    // The client connects to an OSD when it first needs it, which should not be in the storm.
    for (uint64_t at = 0; at < std::min(size(), kObjectsProbed * kObjectBytes);
         at += kObjectBytes) {
      co_await read({at, kBlockBytes});
    }
  }

  uint64_t size() const override { return vitastor_c_inode_get_size(image_); }

  Task<Bytes> read(Range range) override {
    const Range padded = whole_blocks(range);
    const Bytes blocks = Bytes::allocate(padded.length);
    co_await read_into(blocks, padded.offset);
    co_return blocks.slice(range.offset - padded.offset, range.length);
  }

  Task<> write(uint64_t offset, Bytes data) override {
    if (offset % kBlockBytes == 0 && data.size() % kBlockBytes == 0) {
      return write_blocks(offset, std::move(data));
    }
    return patch(offset, std::move(data));
  }

  Task<> zero(Range range) override { return write(range.offset, Bytes::zeros(range.length)); }
  // Its driver for QEMU has no discard.
  Task<> trim(Range /*range*/) override { co_return; }

  Task<> flush() override {
    co_await submit({}, [&](void* tag) { vitastor_c_sync(client_.get(), finish, tag); });
  }

 private:
  // It changes with each snapshot.
  uint64_t inode() const { return vitastor_c_inode_get_num(image_); }

  void reap() override { vitastor_c_epoll_handle_events(client_.get(), 0); }

  Task<> read_into(Bytes blocks, uint64_t offset) {
    iovec place{blocks.mutable_data(), blocks.size()};
    const auto done = [](void* tag, int64_t result, uint64_t /*version*/) { finish(tag, result); };
    co_await submit(blocks, [&](void* tag) {
      vitastor_c_read(client_.get(), inode(), offset, blocks.size(), &place, 1, done, tag);
    });
  }

  Task<> write_blocks(uint64_t offset, Bytes blocks) {
    iovec place{blocks.mutable_data(), blocks.size()};
    co_await submit(blocks, [&](void* tag) {
      vitastor_c_write(client_.get(), inode(), offset, blocks.size(), 0, &place, 1, finish, tag);
    });
  }

  // A storm's writes never overlap, but two that are padded may share a block.
  Task<> patch(uint64_t offset, Bytes data) {
    const Range padded = whole_blocks({offset, static_cast<uint32_t>(data.size())});
    const auto collides = [&](Range other) {
      return other.offset < padded.end() && padded.offset < other.end();
    };
    while (std::ranges::any_of(patching_, collides)) co_await patched_.wait();
    const absl::Cleanup release = [this, held = patching_.insert(patching_.end(), padded)] {
      patching_.erase(held);
      patched_.notify_all();
    };
    Bytes blocks = Bytes::allocate(padded.length);
    co_await read_into(blocks, padded.offset);
    std::copy_n(data.data(), data.size(), blocks.mutable_data() + (offset - padded.offset));
    co_await write_blocks(padded.offset, blocks);
  }

  Client client_;
  void* image_ = nullptr;  // the client's
  std::list<Range> patching_;
  Condition patched_;
};

}  // namespace

Task<std::unique_ptr<Link>> vitastor_link(Env& env, std::string config, std::string name) {
  auto link = std::make_unique<VitastorLink>(env, config);
  co_await link->open(std::move(name));
  co_return link;
}

}  // namespace millpond::bench
