#include "protocol/meta/standby.h"

#include <algorithm>

#include "runtime/base/error.h"

namespace millpond::meta {

void refuse_standby(const pb::Disk& disk) {
  if (!disk.has_standby()) return;
  if (disk.standby().snapshot().empty()) {
    throw Error(Code::kDenied, "disk {} has not been restored whole: run `millpond backup restore`",
                disk.name());
  }
  throw Error(Code::kDenied,
              "disk {0} is a standby, which only the bucket changes. Read or clone {0}@{1}, or run "
              "`millpond backup promote`",
              disk.name(), disk.standby().snapshot());
}

Takeover takeover_by(uint64_t site, const Ancestry& ancestry) {
  Takeover last;
  for (const pb::SitePosition& each : ancestry) {
    if (each.site() != site && each.generation() >= last.generation) {
      last = {each.generation() + 1, each.number()};
    }
  }
  const auto own = std::ranges::find(ancestry, site, &pb::SitePosition::site);
  if (own != ancestry.end()) last.generation = std::max(last.generation, own->generation());
  return last;
}

bool is_before(const pb::SitePosition& a, const pb::SitePosition& b) {
  if (a.number() == 0 || b.number() == 0) {
    return std::pair(a.created(), a.number()) < std::pair(b.created(), b.number());
  }
  return a.number() < b.number();
}

bool reaches(const Ancestry& ancestry, const pb::SitePosition& position) {
  const auto last = std::ranges::find(ancestry, position.site(), &pb::SitePosition::site);
  return last != ancestry.end() && !is_before(*last, position);
}

void advance(Ancestry& ancestry, const pb::SitePosition& position) {
  const auto last = std::ranges::find(ancestry, position.site(), &pb::SitePosition::site);
  if (last == ancestry.end()) return ancestry.Add(pb::SitePosition(position));
  const uint32_t generation = std::max(last->generation(), position.generation());
  if (is_before(*last, position)) *last = position;
  last->set_generation(generation);
}

void raise_generation(Ancestry& ancestry, uint64_t site, uint32_t generation) {
  if (takeover_by(site, ancestry).generation >= generation) return;
  pb::SitePosition position;
  position.set_site(site);
  position.set_generation(generation);
  advance(ancestry, position);
}

}  // namespace millpond::meta
