millpond_library(io base)
