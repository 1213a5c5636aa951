millpond_library(repair pool)
