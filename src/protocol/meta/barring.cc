#include "protocol/meta/barring.h"

#include <algorithm>

#include "protocol/meta/holds.h"
#include "runtime/base/error.h"
#include "runtime/base/probe.h"

namespace millpond::meta {
namespace {

using Hosts = google::protobuf::RepeatedPtrField<std::string>;

bool contains(const Hosts& hosts, const std::string& host) {
  return std::ranges::find(hosts, host) != hosts.end();
}

void add(Hosts& hosts, std::string host) {
  if (!contains(hosts, host)) hosts.Add(std::move(host));
}

void forget_eviction(pb::Disk& disk, const std::string& host) {
  auto& evictions = *disk.mutable_evictions();
  const auto found = std::ranges::find(evictions, host, &pb::Eviction::host);
  if (found != evictions.end()) evictions.erase(found);
}

void note_eviction(pb::Disk& disk, const std::string& host) {
  forget_eviction(disk, host);
  pb::Eviction& eviction = *disk.add_evictions();
  eviction.set_host(host);
  eviction.set_term(disk.term());
}

}  // namespace

bool is_barred(const pb::Disk& disk, const std::string& host) {
  return contains(disk.barred(), host);
}

void displace(pb::Disk& disk, const std::string& host) {
  add(*disk.mutable_displaced(), host);
  note_eviction(disk, host);
}

void unbar(pb::Disk& disk, const std::string& host) {
  Hosts& barred = *disk.mutable_barred();
  barred.erase(std::remove(barred.begin(), barred.end(), host), barred.end());
}

void reinstate(pb::Disk& disk, const std::string& host) {
  unbar(disk, host);
  forget_eviction(disk, host);
}

bool evicted_since(const pb::Disk& disk, const std::string& host, uint32_t term) {
  const auto found = std::ranges::find(disk.evictions(), host, &pb::Eviction::host);
  return found != disk.evictions().end() && found->term() >= term;
}

void check_may_unbar(const pb::Disk& disk, const std::string& host, uint32_t term) {
  if (!is_barred(disk, host) || !evicted_since(disk, host, term)) return;
  probe("host.late_unbar_refused");
  throw Error(Code::kBusy, "disk {} changed hands meanwhile: try again", disk.name());
}

void bar_displaced(pb::Disk& disk, const std::string& server) {
  for (const std::string& host : disk.displaced()) {
    if (host == server) continue;
    add(*disk.mutable_barred(), host);
    for (pb::Hold& hold : *disk.mutable_holds()) {
      if (hold.client().host() == host && hold.state() != pb::Hold::VISITING) take(disk, hold);
    }
  }
  disk.clear_displaced();
}

}  // namespace millpond::meta
