millpond_library(runtime_process runtime_os absl::cleanup absl::strings)
