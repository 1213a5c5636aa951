millpond_library(admin meta)
