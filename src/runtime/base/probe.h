// Marks on rare paths, so that a test can prove that it reached them.
#pragma once

#include <cstdint>
#include <map>
#include <string_view>

namespace millpond {

// How often this thread has passed each probe.
inline std::map<std::string_view, uint64_t>& probe_counts() {
  thread_local std::map<std::string_view, uint64_t> counts;
  return counts;
}

// `name` is a string literal, such as "log.torn_tail".
inline void probe(std::string_view name) { ++probe_counts()[name]; }

}  // namespace millpond
