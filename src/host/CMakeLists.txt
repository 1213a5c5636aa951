millpond_library(host disk control nbd)
