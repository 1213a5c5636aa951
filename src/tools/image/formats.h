// What must be known of each format before qemu-img reads it. Private to src/tools/image.
//
// qemu-img reads zeros past the end of a file, follows whatever an image names, and skips some of
// what it does not understand. So each function here checks that all that the image's tables point
// to is there, and spells out for qemu-img which files to read. They throw kInvalid.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "tools/image/file.h"

namespace millpond::image {

// How an image comes by the files that it names.
class Relatives {
 public:
  virtual ~Relatives() = default;

  // Opens what `referrer` calls `name`, if it may, and keeps it open.
  virtual FilePtr open(const File& referrer, const std::string& name) = 0;
  // Keeps open a file that was made for qemu-img.
  virtual FilePtr keep(FilePtr file) = 0;
};

struct Layer {
  // A node of QEMU's block graph. Where the format has a parent, "backing" is null.
  nlohmann::json node;
  std::string parent;         // its name, if there is one
  std::string parent_format;  // if that is recorded
};

// The node for a file's bytes.
nlohmann::json bytes_of(const File& file);

Layer examine_raw(const File& file);
Layer examine_qcow2(const File& file, Relatives& relatives);
Layer examine_vmdk(const File& file, Relatives& relatives);
Layer examine_vhd(const File& file);
Layer examine_vhdx(const File& file);
Layer examine_vdi(const File& file);

// How long the partition table or file system at the start of a raw image says that it is, or zero.
uint64_t length_claimed_by_contents(const File& file);
// Whether most of a file that starts like a qcow2 lies past the last cluster that is in use, and
// holds something.
bool is_mostly_outside_its_qcow2(const File& file);
bool is_fixed_vhd(const File& file);
bool starts_a_vmdk_descriptor(std::string_view start);
// Throws unless `parent` is as it was when the VMDK `child` was made from it.
void require_same_vmdk_parent(const File& child, const File& parent);

}  // namespace millpond::image
