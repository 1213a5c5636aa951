millpond_library(meta rpc absl::strings)
