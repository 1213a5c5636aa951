find_package(OpenSSL 3 REQUIRED)
millpond_library(protocol_keys protocol_meta protocol_packing runtime_rpc OpenSSL::Crypto
                 absl::node_hash_map)
