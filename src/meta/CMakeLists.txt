millpond_library(meta io absl::strings)
