// Cutting a list into parts of a bounded size. libstdc++ 12 has no views::chunk.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

namespace millpond {

// Views of `items`, in order: each has `most`, and the last what is left. None is empty.
template <class Items>
auto in_pieces(Items& items, size_t most) {
  std::span rest(items);
  std::vector<decltype(rest)> pieces;
  for (; !rest.empty(); rest = rest.subspan(pieces.back().size())) {
    pieces.push_back(rest.first(std::min(most, rest.size())));
  }
  return pieces;
}

}  // namespace millpond
