millpond_library(runtime_base absl::btree absl::flat_hash_map absl::inlined_vector fmt::fmt
                 spdlog::spdlog PkgConfig::isal Threads::Threads heap::allocator)
