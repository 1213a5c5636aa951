// Compressed files and archives, unpacked into scratch files. Private to src/tools/image.
#pragma once

#include <vector>

#include "tools/image/convert.h"
#include "tools/image/kind.h"

namespace millpond::image {

// These read `file` to its end, and throw kInvalid if it is cut short or a checksum is wrong.
FilePtr decompress(const File& file, const Kind& kind, const OnProgress& on_progress);
// Its regular files. Their names are only labels: nothing is created under them.
std::vector<FilePtr> extract(const File& file, const Kind& kind, const OnProgress& on_progress);

}  // namespace millpond::image
