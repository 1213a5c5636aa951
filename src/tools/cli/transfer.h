// Import and export, through a host on this machine. Either is whole or leaves nothing under the
// name that was asked for, also when it is interrupted.
#pragma once

#include <string>

#include "tools/cli/context.h"
#include "tools/image/convert.h"
#include "tools/image/source.h"

namespace millpond::cli {

struct Transfer {
  std::string name;
  std::string file;
  std::string format;
  std::string sha256;
  std::string base;  // the snapshot that an import is to be a clone of
  image::Consent consent;
  bool overwrite = false;
};

void import_disk(Context& context, const Transfer& transfer);
void export_disk(Context& context, const Transfer& transfer);

}  // namespace millpond::cli
