millpond_library(runtime_io runtime_base absl::btree absl::strings)
