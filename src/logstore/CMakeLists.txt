millpond_library(logstore log cluster absl::btree absl::flat_hash_map)
