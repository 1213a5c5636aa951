// Holding files against the checksums that their publisher gave. Private to src/tools/image.
#pragma once

#include <vector>

#include "tools/image/convert.h"
#include "tools/image/file.h"

namespace millpond::image {

// Throws kInvalid unless `file` has that SHA-256, which is in hexadecimal.
void require_sha256(const File& file, const std::string& expected, const OnProgress& on_progress);

// Throws kInvalid if one of an archive's `members` contradicts a list of checksums among them. An
// OVA's manifest must also be legible, and list nothing that is missing.
void verify_manifests(const std::vector<FilePtr>& members, const OnProgress& on_progress);

}  // namespace millpond::image
