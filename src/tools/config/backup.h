// The section [backup].
#pragma once

#include "tools/bucket/options.h"

namespace millpond::config {

class Section;

// It contacts nothing, and does not read the secret key.
bucket::Options read_backup(const Section& section);

}  // namespace millpond::config
