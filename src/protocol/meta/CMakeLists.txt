millpond_library(protocol_meta runtime_io absl::strings absl::time)
