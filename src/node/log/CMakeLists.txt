millpond_library(node_log node_drive storage_admission absl::btree absl::flat_hash_map)
