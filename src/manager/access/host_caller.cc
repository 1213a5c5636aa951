#include "manager/access/host_caller.h"

#include <algorithm>

#include "protocol/meta/given.h"

namespace millpond::access {

Task<bool> HostCaller::is_given(const pb::Disk& disk) {
  if (disk.owner() == name() || meta::hosts_given(disk).contains(name())) co_return true;
  // An owner that lets go for this host raises the term.
  const std::optional<uint32_t> ordered = connection.granted({Kind::kTake, disk.id()});
  if (ordered && *ordered + (disk.owner().empty() ? 1 : 0) >= disk.term()) co_return true;
  co_return co_await is_allowed(disk.name());
}

bool HostCaller::is_named_in(const pb::Disk& disk) const {
  return std::ranges::any_of(disk.attachments(), [this](const pb::Attachment& attachment) {
    return attachment.client().host() == name();
  });
}

Task<bool> HostCaller::is_allowed(std::string disk) {
  if (connection.granted({Kind::kAnyDisk, 0})) co_return true;
  if (!allowance_) {
    meta::Reader now = reader();
    auto found = co_await now.get(meta::allowances() / name());
    allowance_ = found ? std::move(found->record) : pb::Allowance();
  }
  co_return std::ranges::any_of(allowance_->patterns(), [&](std::string_view pattern) {
    // Or `a*` would cover the disks of the tenant `acme`.
    if (pattern != "*" && pattern.contains(':') != disk.contains(':')) return false;
    return pattern.ends_with('*') ? disk.starts_with(pattern.substr(0, pattern.size() - 1))
                                  : disk == pattern;
  });
}

}  // namespace millpond::access
