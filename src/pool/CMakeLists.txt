millpond_library(pool cluster)
