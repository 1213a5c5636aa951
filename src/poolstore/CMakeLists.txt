millpond_library(poolstore pool)
