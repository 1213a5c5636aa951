millpond_library(dev admin config os process)
