#include "rbd_site.h"

#include <rbd/librbd.hpp>

#include "peer_site.h"
#include "rbd_link.h"

namespace millpond::bench {
namespace {

CephPool open_pool(const std::string& name) {
  rados_t handle = nullptr;
  require(rados_create(&handle, nullptr), "making a client");
  const std::shared_ptr<void> client(handle, rados_shutdown);
  require(rados_conf_read_file(handle, nullptr), "reading $CEPH_CONF");
  require(rados_conf_set(handle, "rbd_cache", "false"), "turning the cache off");
  // In this format a snapshot need not be protected, and can be removed under its clones.
  require(rados_conf_set(handle, "rbd_default_clone_format", "2"), "choosing the clone format");
  require(rados_connect(handle), "connecting");
  rados_ioctx_t pool = nullptr;
  require(rados_ioctx_create(handle, name.c_str(), &pool), "opening the pool " + name);
  return {pool, [client](rados_ioctx_t unused) { rados_ioctx_destroy(unused); }};
}

std::pair<std::string, std::string> split(const std::string& snapshot) {
  const size_t at = snapshot.find('@');
  return {snapshot.substr(0, at), snapshot.substr(at + 1)};
}

void remove_snapshots(librados::IoCtx& pool, const std::string& name) {
  librbd::Image image;
  std::vector<librbd::snap_info_t> snapshots;
  require(librbd::RBD().open(pool, image, name.c_str()), "opening " + name);
  require(image.snap_list(snapshots), "listing snapshots");
  for (const auto& each : snapshots) require(image.snap_remove(each.name.c_str()), "removing one");
}

void remove_images(const CephPool& handle, const std::string& prefix) {
  librados::IoCtx pool;
  librados::IoCtx::from_rados_ioctx_t(handle.get(), pool);
  std::vector<librbd::image_spec_t> images;
  require(librbd::RBD().list2(pool, &images), "listing images");
  std::erase_if(images, [&](const auto& image) { return !image.name.starts_with(prefix); });
  for (const auto& image : images) remove_snapshots(pool, image.name);
  // A parent goes only after its clones, and the storm's are two deep at most.
  for (int pass = 0; pass < 3; ++pass) {
    std::erase_if(images,
                  [&](auto& image) { return librbd::RBD().remove(pool, image.name.c_str()) == 0; });
  }
  if (!images.empty()) throw Error(Code::kIo, "Ceph did not remove {}", images.front().name);
}

// librbd's calls block, so they are offloaded.
class RbdSite final : public PeerSite {
 public:
  RbdSite(Env& env, const std::string& pool, int order)
      : PeerSite(env), pool_(open_pool(pool)), order_(order) {}

  Task<std::unique_ptr<Link>> connect(std::string address) override {
    co_return rbd_link(env(), co_await compute(env(), [pool = pool_, address] {
                         return open_image(pool, address);
                       }));
  }

  Task<> create(std::string name, uint64_t size) override {
    return env().offload([pool = pool_, name, size, order = order_]() mutable {
      require(rbd_create2(pool.get(), name.c_str(), size, RBD_FEATURE_LAYERING, &order),
              "creating " + name);
    });
  }

  Task<> snapshot(std::string name) override {
    return env().offload([pool = pool_, name] {
      const auto [image, snapshot] = split(name);
      require(rbd_snap_create(open_image(pool, image).get(), snapshot.c_str()), "taking " + name);
    });
  }

  Task<> remove_snapshot(std::string name) override {
    return env().offload([pool = pool_, name] {
      const auto [image, snapshot] = split(name);
      require(rbd_snap_remove(open_image(pool, image).get(), snapshot.c_str()), "removing " + name);
    });
  }

  // The pools of the comparison have two copies.
  Task<Space> space() override {
    return compute(env(), [pool = pool_] {
      rados_cluster_stat_t all{};
      require(rados_cluster_stat(rados_ioctx_get_cluster(pool.get()), &all), "asking for space");
      return Space{all.kb * kKiB, all.kb_used * kKiB, 2};
    });
  }

  Task<> remove_all(std::string prefix) override {
    return env().offload([pool = pool_, prefix] { remove_images(pool, prefix); });
  }

 private:
  Task<> clone_one(std::string snapshot, std::string name) override {
    return env().offload([pool = pool_, snapshot, name, order = order_]() mutable {
      const auto [parent, point] = split(snapshot);
      require(rbd_clone(pool.get(), parent.c_str(), point.c_str(), pool.get(), name.c_str(),
                        RBD_FEATURE_LAYERING, &order),
              "cloning " + snapshot);
    });
  }

  CephPool pool_;
  int order_;
};

}  // namespace

std::unique_ptr<Site> rbd_site(Env& env, const std::string& pool, int order) {
  return std::make_unique<RbdSite>(env, pool, order);
}

}  // namespace millpond::bench
