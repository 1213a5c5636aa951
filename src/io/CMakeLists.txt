millpond_library(io base absl::btree)
