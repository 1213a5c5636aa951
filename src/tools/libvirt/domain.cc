#include "tools/libvirt/domain.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <pugixml.hpp>

#include "protocol/meta/attachments.h"
#include "runtime/base/error.h"
#include "runtime/os/processes.h"

namespace millpond::libvirt {
namespace {

void add_sources(pugi::xml_node layer, NbdDisk disk, std::vector<NbdDisk>& disks) {
  if (layer.empty()) return;
  const pugi::xml_node source = layer.child("source");
  const pugi::xml_node host = source.find_child_by_attribute("host", "transport", "unix");
  if (std::string_view(source.attribute("protocol").value()) == "nbd" && !host.empty()) {
    disk.name = source.attribute("name").value();
    disk.socket = host.attribute("socket").value();
    disks.push_back(disk);
  }
  add_sources(source.child("dataStore"), disk, disks);
  disk.read_only = true;
  add_sources(layer.child("backingStore"), disk, disks);
}

std::optional<Stamp> read_stamp(pugi::xml_node metadata) {
  for (const pugi::xml_node element : metadata.children()) {
    const pugi::xml_attribute space = element.find_attribute([](pugi::xml_attribute each) {
      return std::string_view(each.name()).starts_with("xmlns") &&
             std::string_view(each.value()) == kStampNamespace;
    });
    if (space.empty()) continue;
    Stamp stamp;
    stamp.process.set_boot(element.attribute("boot").value());
    stamp.process.set_pid(element.attribute("pid").as_uint());
    stamp.process.set_started(element.attribute("started").as_ullong());
    stamp.process.set_serial(element.attribute("serial").as_uint());
    for (const pugi::xml_node snapshot : element.children()) {
      stamp.snapshots[snapshot.attribute("name").value()] = snapshot.attribute("layer").as_ullong();
    }
    if (stamp.process.pid() != 0) return stamp;
  }
  return std::nullopt;
}

Domain read_domain(pugi::xml_node root) {
  Domain domain{.name = root.child_value("name"),
                .uuid = root.child_value("uuid"),
                .disks = {},
                .stamp = read_stamp(root.child("metadata"))};
  for (const pugi::xml_node disk : root.child("devices").children("disk")) {
    add_sources(disk,
                {.target = disk.child("target").attribute("dev").value(),
                 .read_only = !disk.child("readonly").empty()},
                domain.disks);
  }
  add_sources(root.child("os").child("nvram"), {}, domain.disks);
  return domain;
}

bool was_started_with_incoming(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{}/cmdline", pid));
  for (std::string word; std::getline(file, word, '\0');) {
    if (word == "-incoming") return true;
  }
  return false;
}

// A migration that is failing may show any job or none, so only the state can tell.
bool shows_a_run(std::string_view state, std::string_view reason) {
  constexpr std::array kPauses{"user", "ioerror", "watchdog", "post-copy", "post-copy failed"};
  return state == "running" || state == "pmsuspended" ||
         (state == "paused" && std::ranges::count(kPauses, reason) != 0);
}

Job read_job(pugi::xml_node status) {
  const std::string_view job = status.child("job").attribute("async").value();
  if (job.empty() || job == "none") return Job::kNone;
  if (job == "start") return Job::kStart;
  if (job == "migration in") return Job::kMigrationIn;
  if (job == "migration out") return Job::kMigrationOut;
  if (job == "save") return Job::kSave;
  return job == "snapshot" ? Job::kSnapshot : Job::kOther;
}

std::filesystem::path run_file(const std::string& name, const char* extension) {
  return std::filesystem::weakly_canonical(kRunDirectory) / (name + extension);
}

}  // namespace

bool NbdDisk::is_served_at(const std::string& path) const {
  std::error_code unreadable;
  const auto real = std::filesystem::weakly_canonical(socket, unreadable);
  return !real.empty() && real == std::filesystem::weakly_canonical(path, unreadable);
}

Domain parse_domain(const std::string& xml) {
  pugi::xml_document document;
  const pugi::xml_parse_result parsed = document.load_string(xml.c_str());
  Domain domain = read_domain(document.child("domain"));
  if (!parsed || domain.name.empty()) {
    throw Error(Code::kInvalid, "that is not libvirt's XML for a VM: {}",
                parsed ? "it has no name" : parsed.description());
  }
  return domain;
}

std::string Stamp::xml() const {
  std::string text =
      fmt::format("<process boot='{}' pid='{}' started='{}' serial='{}'>", process.boot(),
                  process.pid(), process.started(), process.serial());
  for (const auto& [name, layer] : snapshots) {
    text += fmt::format("<snapshot name='{}' layer='{}'/>", name, layer);
  }
  return text + "</process>";
}

std::optional<RunningVm> find_running(const std::string& name) {
  pugi::xml_document document;
  if (!document.load_file(run_file(name, ".xml").c_str())) return std::nullopt;
  const pugi::xml_node status = document.child("domstatus");
  const pid_t pid = status.attribute("pid").as_int();
  const std::optional<os::ProcessStat> stat = os::stat_of(pid);
  if (!stat) return std::nullopt;
  RunningVm vm{.domain = read_domain(status.child("domain")),
               .process = {},
               .has_loaded_memory = was_started_with_incoming(pid),
               .job = read_job(status),
               .has_run = shows_a_run(status.attribute("state").value(),
                                      status.attribute("reason").value())};
  vm.process.set_boot(os::this_boot());
  vm.process.set_pid(pid);
  vm.process.set_started(stat->started);
  return vm;
}

std::optional<uint32_t> RunningVm::serial() const {
  if (!domain.stamp || !meta::is_same_process(domain.stamp->process, process)) return std::nullopt;
  return domain.stamp->process.serial();
}

std::optional<Job> find_last_job(const Domain& domain) {
  pugi::xml_document document;
  document.load_file(run_file(domain.name, ".xml").c_str());
  const pugi::xml_node status = document.child("domstatus");
  if (!domain.stamp || domain.stamp->process.pid() != status.attribute("pid").as_uint()) {
    return std::nullopt;
  }
  return read_job(status);
}

// libvirt escapes this file's name as it would XML, though not its neighbours'.
std::filesystem::path pid_file_of(const std::string& name) {
  const std::string escaped = absl::StrReplaceAll(
      name, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"'", "&apos;"}, {"\"", "&quot;"}});
  return run_file(escaped, ".pid");
}

}  // namespace millpond::libvirt
