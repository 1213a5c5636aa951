millpond_library(process base absl::cleanup absl::strings)
