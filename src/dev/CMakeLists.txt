millpond_library(dev admin config)
