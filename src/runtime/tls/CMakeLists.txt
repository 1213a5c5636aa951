find_package(OpenSSL 3 REQUIRED GLOBAL)
millpond_library(runtime_tls runtime_os runtime_rpc absl::strings OpenSSL::SSL)
