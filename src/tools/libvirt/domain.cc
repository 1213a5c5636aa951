#include "tools/libvirt/domain.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <pugixml.hpp>
#include <sstream>

#include "protocol/meta/attachments.h"
#include "protocol/meta/catalog.h"
#include "runtime/base/error.h"
#include "runtime/os/processes.h"

namespace millpond::libvirt {
namespace {

void add_sources(pugi::xml_node layer, NbdDisk disk, std::vector<NbdDisk>& disks) {
  if (layer.empty()) return;
  const pugi::xml_node source = layer.child("source");
  const pugi::xml_node host = source.find_child_by_attribute("host", "transport", "unix");
  if (std::string_view(source.attribute("protocol").value()) == "nbd") {
    NbdDisk& added = disks.emplace_back(disk);
    added.name = source.attribute("name").value();
    added.socket = host.attribute("socket").value();
    added.outlasts_restart |= source.child("reconnect").attribute("delay").as_uint() > 0;
  }
  add_sources(source.child("dataStore"), disk, disks);
  disk.is_backing = disk.is_backing || !disk.read_only;
  disk.read_only = true;
  add_sources(layer.child("backingStore"), disk, disks);
}

// By default QEMU pauses only for want of space. The policy for writes is the default for reads.
bool has_error_policies(pugi::xml_node driver, bool read_only) {
  const auto is_chosen = [](std::string_view policy) {
    return policy == "stop" || policy == "report";
  };
  const char* writes = driver.attribute("error_policy").value();
  return is_chosen(driver.attribute("rerror_policy").as_string(writes)) &&
         (read_only || is_chosen(writes));
}

// One whose medium has been ejected keeps a <source> with an index.
bool is_empty_drive(pugi::xml_node disk) {
  const auto names_data = [](pugi::xml_attribute each) {
    return std::string_view(each.name()) != "index";
  };
  return disk.child("source").find_attribute(names_data).empty();
}

bool is_in_namespace(std::string_view name, pugi::xml_node element) {
  const auto declares_it = [&](pugi::xml_attribute each) {
    return std::string_view(each.name()).starts_with("xmlns") && each.value() == name;
  };
  return !element.find_attribute(declares_it).empty();
}

std::optional<Stamp> read_stamp(pugi::xml_node metadata) {
  for (const pugi::xml_node element : metadata.children()) {
    if (!is_in_namespace(kStampNamespace, element)) continue;
    Stamp stamp;
    stamp.process.set_boot(element.attribute("boot").value());
    stamp.process.set_pid(element.attribute("pid").as_uint());
    stamp.process.set_started(element.attribute("started").as_ullong());
    stamp.process.set_serial(element.attribute("serial").as_uint());
    stamp.process.set_memory(element.attribute("memory").as_ullong());
    stamp.process.set_written_from(element.attribute("written-from").as_llong());
    stamp.process.set_written_until(element.attribute("written-until").as_llong());
    stamp.pid_file = element.attribute("pid-file").value();
    stamp.changes = element.attribute("changes").as_uint();
    stamp.host = element.attribute("host").value();
    const std::string drives = element.attribute("drives").value();
    for (const auto drive : absl::StrSplit(drives, ' ', absl::SkipEmpty())) {
      const std::pair<std::string, std::string> parts = absl::StrSplit(drive, '=');
      stamp.drives.insert(parts);
    }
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
    const std::string_view device = disk.attribute("device").value();
    NbdDisk drive{.target = disk.child("target").attribute("dev").value(),
                  .read_only = !disk.child("readonly").empty(),
                  .is_medium = device == "cdrom" || device == "floppy"};
    drive.outlasts_restart = has_error_policies(disk.child("driver"), drive.read_only);
    if (!drive.outlasts_restart && !drive.read_only && !is_empty_drive(disk))
      domain.impatient_drives.push_back(drive.target);
    add_sources(disk, drive, domain.disks);
  }
  domain.may_be_frozen = !root.child("metadata")
                              .find_child(std::bind_front(is_in_namespace, kFreezeNamespace))
                              .empty();
  add_sources(root.child("os").child("nvram"), {}, domain.disks);
  return domain;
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

// A source whose `virsh migrate` was killed near the end stays paused, with no job.
bool shows_a_handover(pugi::xml_node status) {
  const std::string_view phase = status.child("job").attribute("phase").value();
  const std::string_view reason = status.attribute("reason").value();
  if (read_job(status) == Job::kNone)
    return reason == "migration" || reason.starts_with("post-copy");
  return read_job(status) == Job::kMigrationOut && !phase.empty() && phase != "begin3" &&
         phase != "confirm3_cancelled";
}

// A host that stops removes its socket, and weakly_canonical() follows no link that dangles.
std::filesystem::path real_path(std::filesystem::path path) {
  constexpr int kMostLinks = 40;
  std::error_code unreadable;
  for (int links = 0; links < kMostLinks && std::filesystem::is_symlink(path, unreadable);
       ++links) {
    path = path.parent_path() / std::filesystem::read_symlink(path, unreadable);
  }
  return std::filesystem::weakly_canonical(path, unreadable);
}

std::string escaped(const std::string& text) {
  return absl::StrReplaceAll(
      text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"'", "&apos;"}, {"\"", "&quot;"}});
}

std::filesystem::path run_file(const std::string& name, const char* extension) {
  return std::filesystem::weakly_canonical(kRunDirectory) / (name + extension);
}

}  // namespace

bool NbdDisk::has_printed_name() const try {
  return !meta::parse_export_name(name).id.empty();
} catch (const Error&) {
  return false;
}

bool NbdDisk::is_served_at(const std::string& path) const {
  const std::filesystem::path real = real_path(socket);
  return !socket.empty() && !real.empty() && real == real_path(path);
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
  std::string text = fmt::format(
      "<process boot='{}' pid='{}' started='{}' serial='{}' memory='{}' changes='{}' drives='{}'",
      process.boot(), process.pid(), process.started(), process.serial(), process.memory(), changes,
      absl::StrJoin(drives, " ", absl::PairFormatter("=")));
  if (process.written_until() != 0) {
    text += fmt::format(" written-from='{}' written-until='{}'", process.written_from(),
                        process.written_until());
  }
  if (!pid_file.empty()) text += fmt::format(" pid-file='{}'", escaped(pid_file));
  text += host.empty() ? ">" : fmt::format(" host='{}'>", host);
  for (const auto& [name, layer] : snapshots) {
    text += fmt::format("<snapshot name='{}' layer='{}'/>", name, layer);
  }
  return text + "</process>";
}

std::string Domain::xml() const {
  pugi::xml_document document;
  pugi::xml_node root = document.append_child("domain");
  root.append_child("name").text() = name.c_str();
  if (stamp) {
    const std::string text = stamp->xml();
    pugi::xml_node metadata = root.append_child("metadata");
    metadata.append_buffer(text.data(), text.size());
    metadata.first_child().append_attribute("xmlns") = kStampNamespace;
  }
  pugi::xml_node devices = root.append_child("devices");
  for (const NbdDisk& disk : disks) {
    pugi::xml_node source = devices.append_child("disk").append_child("source");
    source.append_attribute("protocol") = "nbd";
    source.append_attribute("name") = disk.name.c_str();
    pugi::xml_node host = source.append_child("host");
    host.append_attribute("transport") = "unix";
    host.append_attribute("socket") = disk.socket.c_str();
  }
  std::ostringstream text;
  document.save(text);
  return text.str();
}

std::optional<Status> read_status(const std::filesystem::path& file) {
  pugi::xml_document document;
  if (!document.load_file(file.c_str()) || document.child("domstatus").empty()) return std::nullopt;
  const pugi::xml_node root = document.child("domstatus");
  const std::string_view state = root.attribute("state").value();
  Status status{.domain = read_domain(root.child("domain")),
                .process = {},
                .job = read_job(root),
                .job_began = root.child("job").attribute("asyncStarted").as_ullong(),
                .has_run = shows_a_run(state, root.attribute("reason").value()),
                .has_handed_over = state == "paused" && shows_a_handover(root)};
  constexpr unsigned kCopiesStorage = 0xc0;  // VIR_MIGRATE_NON_SHARED_DISK and _INC
  const unsigned flags = root.child("job").attribute("flags").as_uint(kCopiesStorage);
  status.leaves_disks_alone = status.job == Job::kMigrationIn && (flags & kCopiesStorage) == 0;
  const pid_t pid = root.attribute("pid").as_int();
  status.process.set_boot(os::this_boot());
  status.process.set_pid(pid);
  if (const auto stat = os::stat_of(pid)) status.process.set_started(stat->started);
  return status;
}

std::optional<Status> find_running(const std::string& name) {
  std::optional<Status> status = read_status(status_file_of(name));
  return status && status->process.started() != 0 ? status : std::nullopt;
}

std::optional<uint32_t> Status::serial() const {
  if (!domain.stamp || !meta::is_same_process(domain.stamp->process, process)) return std::nullopt;
  return domain.stamp->process.serial();
}

bool has_argument(const pb::Process& qemu, std::string_view argument) {
  std::ifstream file(fmt::format("/proc/{}/cmdline", qemu.pid()));
  for (std::string word; std::getline(file, word, '\0');) {
    if (word == argument) return true;
  }
  return false;
}

std::filesystem::path status_file_of(const std::string& name) { return run_file(name, ".xml"); }

// libvirt escapes this file's name as it would XML, though not its neighbours'.
std::filesystem::path pid_file_of(const std::string& name) {
  return run_file(escaped(name), ".pid");
}

}  // namespace millpond::libvirt
