millpond_library(protocol_meta protocol_packing runtime_io absl::strings absl::time)
