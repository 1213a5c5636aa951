millpond_library(control rpc)
