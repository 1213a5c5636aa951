millpond_library(cluster meta rpc)
