millpond_library(cleaner admission map)
