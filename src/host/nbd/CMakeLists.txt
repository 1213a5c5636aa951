millpond_library(host_nbd runtime_io)
