millpond_library(logstore log admission absl::btree absl::flat_hash_map)
