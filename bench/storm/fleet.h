// The disks of one shard, before and after the storm itself: it makes and ages them, and reads them
// back. It belongs to the thread of its Env, and lends its desktops to other threads for a phase.
#pragma once

#include <deque>

#include "storm/desktop.h"
#include "storm/plan.h"

namespace millpond::bench {

class Fleet {
 public:
  // Works on the items from `begin` up to `end`.
  using Shift = std::function<Task<>(Env&, Site&, size_t begin, size_t end)>;

  Fleet(Env& env, Site& site, const SiteFactory& sites, const Plan& plan, const Progress& progress)
      : env_(env), site_(site), sites_(sites), plan_(plan), progress_(progress) {}

  Task<> prepare();
  // Each desktop to its host.
  Task<> attach();
  // By user.
  std::deque<Desktop>& desktops() { return desktops_; }
  const std::string& address_of(size_t user) const { return addresses_[user]; }

  // Makes the storm's clones, and gives the time that it took.
  Task<Duration> stamp_clones();

  Task<> detach();
  // On other hosts than those that wrote it, so that the data comes from where it is stored.
  Task<> read_back();
  // Of the desktops, and of all else that was read back.
  Tally tally() const;
  // The least that cold hosts could have fetched: each block of an image once for each that read
  // it.
  uint64_t needed_image_bytes() const;
  // All that the storm has made, or all but the images.
  Task<> remove();

  // Divides `count` items among the plan's threads, or among that many.
  Task<> in_threads(size_t count, Shift shift, size_t least_threads = 1);

 private:
  using Job = std::function<Task<>(Env&, Site&, size_t item)>;
  Task<> for_each(size_t count, Job job);

  static Task<std::string> attach_one(Env& env, Site& site, std::string name, std::string host);

  void design_images(uint64_t size);
  Task<> adopt(Site::Names disks);
  Task<> copy_image(Env& env, Site& site, size_t user);
  Task<> fill(Env& env, Site& site, std::string name, const Image& image,
              std::vector<Range> extents);
  Task<> overwrite(Env& env, Site& site, size_t user);
  Task<> make_image(Env& env, Site& site, uint32_t image);
  Task<> patch_image(Env& env, Site& site, uint32_t image);
  Task<> publish(Env& env, Site& site, uint32_t image, std::vector<Range> extents);
  Task<> rehearse(Env& env, Site& site, size_t image);
  Task<> clone_desktops();
  Task<Site::Names> clone_image(uint32_t image, uint32_t count);
  Task<> age(Env& env, Site& site, size_t user);
  Task<> attach_host(size_t first_user);

  Task<> check_pool_size();
  Task<> live_a_month();
  Task<> live(Env& env, Site& site, size_t user);
  Task<> wear_pool();
  Task<> wear(Env& env, Site& site, size_t filler, uint64_t overwritten);
  static Task<> read_back_filler(Env& env, Site& site, Desktop& filler, std::string host);

  Task<> read_back_desktop(Env& env, Site& site, size_t user, std::string host);
  Task<> read_back_canary(Env& env, Site& site, Desktop& canary, std::string host);
  void add_canary(std::string name, uint32_t image);

  Env& env_;
  Site& site_;
  const SiteFactory& sites_;
  const Plan& plan_;
  const Progress& progress_;
  std::deque<Image> images_;
  std::deque<Desktop> desktops_;
  Site::Names addresses_;         // by user
  std::deque<Desktop> canaries_;  // images and clones that nobody writes to
  std::deque<Desktop> fillers_;
  std::vector<std::vector<Range>> updates_;  // by image and week
};

}  // namespace millpond::bench
