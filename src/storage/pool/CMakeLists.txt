millpond_library(storage_pool protocol_pool absl::node_hash_map)
