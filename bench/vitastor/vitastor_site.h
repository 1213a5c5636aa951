// A Vitastor cluster as the site of a storm. vitastor-cli, from $PATH, makes the disks.
#pragma once

#include "storm/site.h"

namespace millpond::bench {

// Images are not encrypted: the unwritten blocks of those that are do not read as zeros.
std::unique_ptr<Site> vitastor_site(Env& env, std::string config);

}  // namespace millpond::bench
