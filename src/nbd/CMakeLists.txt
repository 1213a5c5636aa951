millpond_library(nbd io)
