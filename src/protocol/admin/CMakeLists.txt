find_package(OpenSSL 3 REQUIRED)
millpond_library(protocol_admin protocol_cluster OpenSSL::Crypto)
