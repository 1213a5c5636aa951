#include "storm/fleet.h"

#include <spdlog/spdlog.h>

#include <map>

#include "runtime/base/wording.h"

namespace millpond::bench {
namespace {

constexpr size_t kJobsPerThread = 8;
constexpr size_t kThreadsForAMonth = 4;
constexpr uint32_t kClonesReadBack = 8;  // but one of a recorded image, which is large
constexpr Duration kCommandPatience = 2min;

Task<> run_shift(Env& env, const SiteFactory& sites, const Fleet::Shift& shift, size_t begin,
                 size_t end) {
  const std::unique_ptr<Site> site = sites(env);
  co_await shift(env, *site, begin, end);
}

// Thousands of disks move at once after a storm, and a command that times out among them must not
// cost the storm its report.
template <class T>
Task<T> patiently(Env& env, std::function<Task<T>()> command) {
  for (const Time give_up = env.now() + kCommandPatience;;) {
    Result<T> result = co_await attempt(command());
    if (result || result.error().code() != Code::kUnavailable || env.now() > give_up) {
      co_return unwrap(std::move(result));
    }
    spdlog::warn("trying a command again: {}", result.error().what());
    co_await env.sleep(2s);
  }
}

Task<> write_extent(Drive& drive, const Image& image, Range extent) {
  co_await drive.write(extent.offset, image.contents(extent));
}

Task<> write_image(Env& env, Drive& drive, const Image& image, const std::vector<Range>& extents) {
  std::vector<Task<>> writes;
  writes.reserve(extents.size());
  for (const Range extent : extents) writes.push_back(write_extent(drive, image, extent));
  return run_all(env, std::move(writes), 4 * kMiB / extents.front().length);
}

uint64_t bytes_of_blocks_in(std::vector<Range> ranges) {
  std::ranges::sort(ranges, {}, &Range::offset);
  uint64_t bytes = 0;
  uint64_t counted_to = 0;
  for (const Range range : ranges) {
    const uint64_t begin = std::max(counted_to, round_down(range.offset, kBlockBytes));
    counted_to = std::max(counted_to, round_up(range.end(), kBlockBytes));
    bytes += counted_to - begin;
  }
  return bytes;
}

}  // namespace

Task<std::string> Fleet::attach_one(Env& env, Site& site, std::string name, std::string host) {
  co_return (co_await patiently<Site::Names>(env, [&] { return site.attach({name}, host); })).at(0);
}

Task<> Fleet::in_threads(size_t count, Shift shift, size_t least_threads) {
  const size_t threads = std::min(std::max<size_t>(plan_.threads, least_threads), count);
  std::vector<Task<>> running;
  running.reserve(threads);
  for (size_t i = 0; i < threads; ++i) {
    running.push_back(env_.run_on_new_thread(fmt::format("storm{}", i), [&, i](Env& env) {
      return run_shift(env, sites_, shift, count * i / threads, count * (i + 1) / threads);
    }));
  }
  co_await run_all(env_, std::move(running));
}

Task<> Fleet::for_each(size_t count, Job job) {
  co_await in_threads(
      count,
      [&job](Env& env, Site& site, size_t begin, size_t end) {
        std::vector<Task<>> jobs;
        for (size_t item = begin; item < end; ++item) jobs.push_back(job(env, site, item));
        return run_all(env, std::move(jobs), kJobsPerThread);
      },
      plan_.options.old ? kThreadsForAMonth : 1);
}

Task<> Fleet::prepare() {
  const Options& options = plan_.options;
  if (site_.maker() == nullptr) {
    co_await adopt(site_.given_disks());
  } else {
    design_images(options.image_size);
    if (options.old) co_await check_pool_size();
    if (options.morning == 1) {
      progress_(fmt::format("making {} images of {}, each with about {} of data", plan_.images,
                            human_size(options.image_size), human_size(images_[0].data_bytes())));
      co_await for_each(plan_.images, std::bind_front(&Fleet::make_image, this));
    } else if (options.patched) {
      progress_("patching the images");
      co_await for_each(plan_.images, std::bind_front(&Fleet::patch_image, this));
    }
    progress_(fmt::format("cloning {} desktops", plan_.users.size()));
    co_await clone_desktops();
    if (options.full_copies) {
      co_await for_each(desktops_.size(), std::bind_front(&Fleet::copy_image, this));
    }
    if (options.booted_before) {
      progress_("reading each image as a boot would");
      co_await for_each(canaries_.size(), std::bind_front(&Fleet::rehearse, this));
    }
  }
  if (options.old) {
    co_await live_a_month();
  } else if (options.aged_bytes > 0) {
    progress_(fmt::format("ageing each desktop by {}", human_size(options.aged_bytes)));
    co_await for_each(desktops_.size(), std::bind_front(&Fleet::age, this));
  }
}

Task<> Fleet::attach() {
  progress_("attaching the desktops");
  addresses_.resize(desktops_.size());
  std::vector<Task<>> hosts;
  hosts.reserve(plan_.busy_hosts);
  for (size_t user = 0; user < plan_.busy_hosts; ++user) hosts.push_back(attach_host(user));
  co_await run_all(env_, std::move(hosts), kJobsPerThread);
}

void Fleet::design_images(uint64_t size) {
  if (size < Image::kExtentBytes) throw Error(Code::kInvalid, "a disk must have 1 MiB at least");
  const Options& options = plan_.options;
  if (options.recorded() && size < kRecordedDiskBytes) {
    throw Error(Code::kInvalid, "the recordings need disks of {}, not {}",
                human_size(kRecordedDiskBytes), human_size(size));
  }
  size = round_down(size, kBlockBytes);
  const Texture texture = options.compressible ? Texture::kImage : Texture::kNoise;
  for (uint32_t i = 0; i < plan_.images; ++i) {
    const uint64_t seed = derive(derive(plan_.seed, 2), i);
    const Image image = options.recorded()
                            ? Image(seed, size, system_of(i), longest_replay(options))
                            : Image(seed, size, image_data_bytes(options), options.mix(), texture);
    images_.push_back(options.patched ? image.patched() : image);
  }
}

Task<> Fleet::adopt(Site::Names disks) {
  uint64_t size = plan_.options.image_size;
  disks.resize(plan_.users.size());
  for (const std::string& address : co_await site_.attach(disks, "")) {
    size = std::min(size, (co_await site_.connect(address))->size());
  }
  design_images(size);
  for (size_t i = 0; i < disks.size(); ++i) {
    const Plan::User& user = plan_.users[i];
    desktops_.emplace_back(disks[i], images_[user.image], user, plan_.options.mix());
  }
  progress_(fmt::format("writing an image to each of {} disks", disks.size()));
  co_await for_each(disks.size(), std::bind_front(&Fleet::overwrite, this));
}

Task<> Fleet::overwrite(Env& env, Site& site, size_t user) {
  const std::string& name = desktops_[user].name();
  const Image& image = images_[plan_.users[user].image];
  Drive drive(env, site, name, co_await attach_one(env, site, name, ""));
  for (uint64_t at = 0; at < image.size(); at += kGiB) {
    co_await drive.zero({at, static_cast<uint32_t>(std::min(kGiB, image.size() - at))});
  }
  co_await write_image(env, drive, image, image.extents());
}

Task<> Fleet::copy_image(Env& env, Site& site, size_t user) {
  const Image& image = images_[plan_.users[user].image];
  return fill(env, site, desktops_[user].name(), image, image.extents());
}

Task<> Fleet::fill(Env& env, Site& site, std::string name, const Image& image,
                   std::vector<Range> extents) {
  {
    Drive drive(env, site, name, co_await attach_one(env, site, name, plan_.image_host()));
    co_await write_image(env, drive, image, extents);
  }
  co_await site.detach({name});
}

Task<> Fleet::make_image(Env& env, Site& site, uint32_t image) {
  if (!plan_.makes(image)) co_return;
  co_await site.maker()->create(plan_.image_name(image), images_[image].size());
  co_await publish(env, site, image, images_[image].extents());
}

// Writes those extents to the image's disk, and takes the golden snapshot.
Task<> Fleet::publish(Env& env, Site& site, uint32_t image, std::vector<Range> extents) {
  co_await fill(env, site, plan_.image_name(image), images_[image], std::move(extents));
  co_await site.maker()->snapshot(plan_.golden_snapshot(image));
}

Task<> Fleet::patch_image(Env& env, Site& site, uint32_t image) {
  if (plan_.makes(image)) co_await publish(env, site, image, images_[image].patched_extents());
}

// So far the canaries are this shard's images. The clone is made for this alone.
Task<> Fleet::rehearse(Env& env, Site& site, size_t image) {
  Desktop& canary = canaries_[image];
  const std::string stem = fmt::format("{}rehearsal{}", plan_.prefix(), image);
  const std::string name = (co_await site.maker()->clone(canary.name(), stem, 1)).at(0);
  {
    Drive drive(env, site, name, co_await attach_one(env, site, name, plan_.image_host()));
    co_await canary.rehearse(env, drive);
  }
  co_await site.detach({name});
}

Task<> Fleet::clone_desktops() {
  std::vector<uint32_t> counts(plan_.images);
  for (const Plan::User& user : plan_.users) ++counts[user.image];
  std::vector<Task<Site::Names>> cloning;
  for (uint32_t image = 0; image < plan_.images; ++image) {
    cloning.push_back(clone_image(image, counts[image]));
    if (plan_.makes(image)) add_canary(plan_.golden_snapshot(image), image);
  }
  const auto names = co_await gather(env_, std::move(cloning), kJobsPerThread);
  for (const Plan::User& user : plan_.users) {
    desktops_.emplace_back(names[user.image].at(--counts[user.image]), images_[user.image], user,
                           plan_.options.mix());
  }
}

Task<Site::Names> Fleet::clone_image(uint32_t image, uint32_t count) {
  if (count == 0) co_return {};
  const std::string stem = fmt::format("{}desk{}", plan_.prefix(), image);
  if (plan_.options.full_copies) {
    Site::Names blank;
    while (blank.size() < count) {
      blank.push_back(fmt::format("{}-{}", stem, blank.size()));
      co_await site_.maker()->create(blank.back(), images_[image].size());
    }
    co_return blank;
  }
  while (true) {
    Result<Site::Names> names =
        co_await attempt(site_.maker()->clone(plan_.golden_snapshot(image), stem, count));
    const bool another_shard_is_at_it = !names && names.error().code() == Code::kNotFound &&
                                        !plan_.makes(image) &&
                                        env_.unix_seconds() < plan_.options.start_at;
    if (another_shard_is_at_it) {
      co_await env_.sleep(500ms);
    } else if (!names && names.error().code() == Code::kNotFound && plan_.options.morning > 1) {
      throw Error(Code::kNotFound,
                  "{}: run the first morning with the same options and --keep-images",
                  names.error().what());
    } else {
      co_return unwrap(std::move(names));
    }
  }
}

Task<> Fleet::age(Env& env, Site& site, size_t user) {
  Desktop& desktop = desktops_[user];
  const std::string& name = desktop.name();
  const uint32_t snapshots = site.maker() != nullptr ? plan_.options.aged_snapshots : 0;
  {
    Drive drive(env, site, name, co_await attach_one(env, site, name, plan_.other_host_of(user)));
    for (uint32_t round = 0; round <= snapshots; ++round) {
      if (round > 0) co_await site.maker()->snapshot(fmt::format("{}@age{}", name, round));
      co_await desktop.age(env, drive, plan_.options.aged_bytes / (snapshots + 1));
    }
  }
  co_await site.detach({name});
}

// Attaches all the desktops of the host of `first_user`.
Task<> Fleet::attach_host(size_t first_user) {
  Site::Names names;
  for (size_t user = first_user; user < desktops_.size(); user += plan_.busy_hosts) {
    names.push_back(desktops_[user].name());
  }
  const Site::Names addresses = co_await site_.attach(names, plan_.host_of(first_user));
  for (size_t i = 0; i < names.size(); ++i) {
    addresses_[first_user + i * plan_.busy_hosts] = addresses.at(i);
  }
}

Task<Duration> Fleet::stamp_clones() {
  const uint32_t image = plan_.options.shard % plan_.images;
  const Time began = env_.now();
  const Site::Names names = co_await site_.maker()->clone(plan_.golden_snapshot(image),
                                                          plan_.prefix() + "clone", plan_.clones);
  const Duration took = env_.now() - began;
  const size_t step =
      plan_.options.recorded() ? names.size() : ceil_div(names.size(), kClonesReadBack);
  for (size_t i = 0; i < names.size(); i += step) add_canary(names[names.size() - 1 - i], image);
  co_return took;
}

void Fleet::add_canary(std::string name, uint32_t image) {
  canaries_.emplace_back(std::move(name), images_[image], Plan::User{}, kSyntheticMix);
}

Task<> Fleet::detach() {
  Site::Names names;
  for (const Desktop& desktop : desktops_) names.push_back(desktop.name());
  co_await patiently<void>(env_, [&] { return site_.detach(names); });
}

Task<> Fleet::read_back() {
  // Some hosts may have been killed since the plan was made.
  const Site::Names hosts = co_await patiently<Site::Names>(env_, [&] { return site_.hosts(); });
  const auto host_after = [&](size_t user) {
    const size_t own = std::ranges::find(hosts, plan_.host_of(user)) - hosts.begin();
    return hosts.empty() ? "" : hosts[(own + 1) % hosts.size()];
  };
  co_await for_each(desktops_.size(), [&](Env& env, Site& site, size_t user) {
    return read_back_desktop(env, site, user, host_after(user));
  });
  co_await for_each(fillers_.size(), [&](Env& env, Site& site, size_t i) {
    return read_back_filler(env, site, fillers_[i], host_after(i));
  });
  co_await for_each(canaries_.size(), [&](Env& env, Site& site, size_t i) {
    // Whole images would warm the desktops' hosts for the next morning.
    return read_back_canary(env, site, canaries_[i],
                            plan_.options.keep_images ? plan_.image_host() : host_after(i));
  });
}

Task<> Fleet::read_back_desktop(Env& env, Site& site, size_t user, std::string host) {
  Desktop& desktop = desktops_[user];
  Drive drive(env, site, desktop.name(), co_await attach_one(env, site, desktop.name(), host));
  co_await desktop.read_back(env, drive);
  for (const Desktop::Snapshot& snapshot : desktop.snapshots()) {
    // A snapshot is read either as it is or through a clone. Half go each way.
    std::string name = snapshot.name;
    if (plan_.users[user].seed % 2 == 0 && &snapshot == &desktop.snapshots().back()) {
      const auto copy = [&] {
        return site.maker()->clone(snapshot.name, desktop.name() + "-copy", 1);
      };
      name = (co_await patiently<Site::Names>(env, copy)).at(0);
    }
    Drive frozen(env, site, name, co_await attach_one(env, site, name, host));
    co_await desktop.read_back(env, frozen, &snapshot);
  }
}

Task<> Fleet::read_back_canary(Env& env, Site& site, Desktop& canary, std::string host) {
  Drive drive(env, site, canary.name(),
              co_await attach_one(env, site, canary.name(), std::move(host)));
  co_await canary.read_image(env, drive);
}

uint64_t Fleet::needed_image_bytes() const {
  std::map<std::pair<size_t, uint32_t>, std::vector<Range>> reads;  // by host and image
  for (size_t user = 0; user < desktops_.size(); ++user) {
    std::vector<Range>& all = reads[{user % plan_.busy_hosts, plan_.users[user].image}];
    const std::vector<Range>& own = desktops_[user].image_reads();
    all.insert(all.end(), own.begin(), own.end());
  }
  uint64_t bytes = 0;
  for (auto& [place, ranges] : reads) bytes += bytes_of_blocks_in(std::move(ranges));
  return bytes;
}

Task<> Fleet::remove() {
  DiskMaker& maker = *site_.maker();
  if (!plan_.options.keep_images) co_return co_await maker.remove_all(plan_.prefix());
  for (const char* kind : {"desk", "clone", "rehearsal", "filler"}) {
    co_await maker.remove_all(plan_.prefix() + kind);
  }
}

Tally Fleet::tally() const {
  Tally sum;
  for (const Desktop& desktop : desktops_) sum += desktop.tally();
  for (const Desktop& canary : canaries_) sum += canary.tally();
  return sum;
}

}  // namespace millpond::bench
