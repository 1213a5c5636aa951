#include "tools/cli/vm_arguments.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <sstream>

#include "runtime/base/error.h"
#include "runtime/process/spawn.h"
#include "tools/cli/output.h"

namespace millpond::cli {
namespace {

// After this QEMU gives the guest errors. It has no value for waiting without end.
constexpr int kReconnectSeconds = 365 * 24 * 3600;

std::string xml_text(const std::string& text) {
  return absl::StrReplaceAll(text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"'", "&apos;"}});
}

// a to z, then aa.
std::string drive_letters(size_t index) {
  return (index < 26 ? "" : drive_letters(index / 26 - 1)) + static_cast<char>('a' + index % 26);
}

// Zeros if this machine has none.
std::pair<int, int> libvirt_version() {
  std::istringstream text;
  try {
    text.str(process::output_of({"virsh", "--version"}));
  } catch (const Error&) {
    return {};
  }
  std::pair<int, int> version;
  char dot = 0;
  return text >> version.first >> dot >> version.second ? version : std::pair(0, 0);
}

std::string tuning_xml(const Attachment& disk) {
  static const bool has_granularity = libvirt_version() >= std::pair(9, 7);
  return fmt::format(
      "\n  <blockio logical_block_size='512' physical_block_size='4096'{}/>{}"
      "\n  <!-- the domain needs <iothreads>1</iothreads> -->",
      has_granularity ? " discard_granularity='4096'" : "",
      disk.serial.empty() ? "" : fmt::format("\n  <serial>{}</serial>", disk.serial));
}

}  // namespace

bool libvirt_can_wait() { return libvirt_version() >= std::pair(9, 2); }

std::string qemu_arguments(const Attachment& disk, size_t index, Start start) {
  const std::string node = fmt::format("millpond{}", index);
  const std::string blockdev = fmt::format(
      "driver=nbd,node-name={},server.type=unix,server.path={},export={},reconnect-delay={},{}",
      node, absl::StrReplaceAll(disk.socket, {{",", ",,"}}), disk.name, kReconnectSeconds,
      disk.name.contains('@') ? "read-only=on" : "discard=unmap");
  std::string device = fmt::format("drive={0},id={0}-device,iothread={0}-thread", node);
  if (start == Start::kNew) device += ",write-cache=off";
  if (disk.is_tuned) device += ",physical_block_size=4096,discard_granularity=4096";
  if (!disk.serial.empty()) device += ",serial=" + disk.serial;
  return fmt::format("-object iothread,id={}-thread -blockdev {} -device virtio-blk-pci,{}", node,
                     shell_word(blockdev), device);
}

std::string libvirt_xml(const Attachment& disk, size_t index) {
  static const bool waits = libvirt_can_wait();
  return fmt::format(R"(<disk type='network' device='disk'>
  <driver name='qemu' type='raw' cache='directsync' discard='unmap'{}{}/>
  <source protocol='nbd' name='{}'>
    <host transport='unix' socket='{}'/>{}
  </source>
  <target dev='vd{}' bus='virtio'/>{}{}
</disk>)",
                     waits ? "" : " error_policy='stop' rerror_policy='stop'",
                     disk.is_tuned ? " iothread='1'" : "", xml_text(disk.name),
                     xml_text(disk.socket),
                     waits ? fmt::format("\n    <reconnect delay='{}'/>", kReconnectSeconds) : "",
                     drive_letters(index), disk.name.contains('@') ? "\n  <readonly/>" : "",
                     disk.is_tuned ? tuning_xml(disk) : "");
}

}  // namespace millpond::cli
