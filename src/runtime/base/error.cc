#include "runtime/base/error.h"

#include <cstdio>
#include <cstdlib>

namespace millpond {

void panic(std::string_view what, std::source_location where) {
  fmt::print(stderr, "millpond: internal error at {}:{}: {}\n", where.file_name(), where.line(),
             what);
  std::abort();
}

}  // namespace millpond
