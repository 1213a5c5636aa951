// The middle one of some figures, which a few wild ones do not move.
#pragma once

#include <algorithm>
#include <vector>

namespace millpond {

// Of an even number of values, the lower of the two in the middle. Of none, zero.
template <class T>
T median(std::vector<T> values) {
  if (values.empty()) return {};
  const auto middle = values.begin() + static_cast<ptrdiff_t>((values.size() - 1) / 2);
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace millpond
