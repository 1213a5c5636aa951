millpond_library(admin cluster meta)
