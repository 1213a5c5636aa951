millpond_library(pool cluster absl::node_hash_map)
