find_package(OpenSSL 3 REQUIRED GLOBAL)
millpond_library(tls os rpc absl::strings OpenSSL::SSL)
