// The points that one site has written of one disk, under one key. Objects' names tell it.
#pragma once

#include <cstdint>
#include <string>

namespace millpond::bucket {

struct Series {
  std::string tenant{};
  uint64_t site = 0;
  uint64_t disk = 0;  // see meta::first_id_of
  uint64_t key = 0;   // the number that the site gives the tenant's key

  auto operator<=>(const Series&) const = default;
};

}  // namespace millpond::bucket
