millpond_library(rpc io absl::cleanup protobuf::libprotobuf)
