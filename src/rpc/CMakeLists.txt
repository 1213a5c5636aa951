millpond_library(rpc io protobuf::libprotobuf)
