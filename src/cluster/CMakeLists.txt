millpond_library(cluster meta)
