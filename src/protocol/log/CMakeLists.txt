pkg_check_modules(lz4 REQUIRED IMPORTED_TARGET GLOBAL liblz4)
millpond_library(protocol_log protocol_meta runtime_rpc PkgConfig::lz4)
