// Bounds on text, checked before it reaches a parser that would recurse until the stack is gone.
#pragma once

#include <filesystem>
#include <string_view>

namespace millpond::config {

// A name in DNS, and a port.
inline constexpr size_t kLongestAddress = 260;

// toml++ limits how deep values nest, but not keys. Throws kInvalid.
void require_shallow(std::string_view text, const std::filesystem::path& file);

}  // namespace millpond::config
