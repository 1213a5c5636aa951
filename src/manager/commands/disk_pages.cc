#include "manager/commands/disk_pages.h"

#include <algorithm>

#include "protocol/meta/labels.h"
#include "protocol/meta/lifecycle.h"
#include "protocol/meta/tenants.h"

namespace millpond::manager {
namespace {

constexpr uint32_t kNamesAtOnce = 500;

bool is_listed(const pb::Disk& disk, const pb::ListDisksRequest& request) {
  return !meta::is_gone(disk) && disk.name().starts_with(request.prefix()) &&
         disk.name() > request.after() && meta::matches(disk.labels(), request.selector()) &&
         (request.tenant().empty() || meta::tenant_of(disk.name()) == request.tenant());
}

pb::KeyRange range_of_names(const pb::ListDisksRequest& request) {
  std::string prefix = request.prefix();
  if (prefix.empty() && !request.tenant().empty() && request.tenant() != meta::kDefaultTenantName) {
    prefix = request.tenant() + ":";
  }
  pb::KeyRange range = meta::prefix_range((meta::disk_names() / prefix).text);
  range.set_begin(std::max(range.begin(), (meta::disk_names() / request.after()).text + '\0'));
  return range;
}

}  // namespace

Task<DiskPage> read_disk_page(meta::Reader& reader, pb::ListDisksRequest request) {
  DiskPage page;
  const auto take = [&](const pb::Disk& disk) {
    if (is_listed(disk, request)) page.disks.push_back(disk);
  };
  const uint32_t limit = request.limit() == 0 ? UINT32_MAX : request.limit();
  pb::ReadRequest names;
  pb::KeyRange& rest = *names.add_ranges() = range_of_names(request);
  rest.set_limit(std::min(limit, kNamesAtOnce) + 1);
  while (rest.begin() < rest.end() && page.disks.size() <= limit) {
    const pb::RangeResult found = (co_await reader.read(names)).results(0);
    // A manager has all the records in memory, so a long listing is cheaper as a scan.
    if (found.more() && request.limit() == 0) {
      co_await reader.scan<pb::Disk>(meta::disks(), take);
      std::ranges::sort(page.disks, {}, &pb::Disk::name);
      break;
    }
    std::vector<meta::Key<pb::Disk>> keys;
    for (const pb::Entry& entry : found.entries()) {
      pb::DiskRef ref;
      meta::decode_value(entry, ref);
      keys.push_back(meta::disks() / ref.disk());
    }
    for (const auto& disk : co_await reader.get_all(std::move(keys))) {
      if (disk) take(disk->record);
    }
    rest.set_begin(found.more() ? found.entries().rbegin()->key() + '\0' : rest.end());
    rest.set_limit(kNamesAtOnce);
  }
  page.more = page.disks.size() > limit;
  if (page.more) page.disks.resize(limit);
  co_return page;
}

}  // namespace millpond::manager
