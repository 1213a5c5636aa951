millpond_library(admission log pool absl::flat_hash_map)
