millpond_library(tls os rpc)
