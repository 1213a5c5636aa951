millpond_library(control rpc meta)
