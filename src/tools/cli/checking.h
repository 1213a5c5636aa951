// Running `check`, with its progress on standard error.
#pragma once

#include "tools/cli/context.h"

namespace millpond::cli {

pb::CheckReport run_check(Context& context, bool resumes);

}  // namespace millpond::cli
