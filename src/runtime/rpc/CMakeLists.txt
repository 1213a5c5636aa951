millpond_library(runtime_rpc runtime_io absl::cleanup protobuf::libprotobuf)
