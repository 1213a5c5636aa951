millpond_library(log rpc meta)
