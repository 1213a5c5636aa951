#include "protocol/meta/given.h"

#include <algorithm>

#include "protocol/meta/attachments.h"
#include "runtime/base/probe.h"

namespace millpond::meta {

std::set<std::string> hosts_given(const pb::Disk& disk) {
  std::set<std::string> hosts{disk.owner(), disk.given_to(), disk.migration().to()};
  for (const pb::Attachment& attachment : disk.attachments()) {
    if (is_live(disk, attachment)) hosts.insert(attachment.client().host());
  }
  hosts.erase("");
  return hosts;
}

bool is_given(const pb::Snapshot& snapshot, const std::string& host) {
  return std::ranges::count(snapshot.given_to(), host) != 0 ||
         std::ranges::count(snapshot.read_on(), host) != 0;
}

void give(pb::Snapshot& snapshot, const std::string& host) {
  if (std::ranges::count(snapshot.given_to(), host) == 0) snapshot.add_given_to(host);
}

Error not_given(const std::string& disk, const std::string& host) {
  probe("meta.disk_not_given");
  return {Code::kNotGiven,
          "{0} has not been given to the host {1}. Run `millpond disk attach {0} --host {1}`, or "
          "let that host take it unasked with `millpond host allow`",
          disk, host};
}

}  // namespace millpond::meta
