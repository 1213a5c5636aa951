millpond_library(cleaner map)
