millpond_library(etcd os meta)
