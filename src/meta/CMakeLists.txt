millpond_library(meta rpc)
