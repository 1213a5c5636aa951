millpond_library(poolstore admission pool)
