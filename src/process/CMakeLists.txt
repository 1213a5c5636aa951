millpond_library(process os absl::cleanup absl::strings)
