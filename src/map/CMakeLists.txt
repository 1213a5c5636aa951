millpond_library(map pool)
