millpond_library(node_log storage_admission absl::btree absl::flat_hash_map)
