pkg_check_modules(packing_libraries REQUIRED IMPORTED_TARGET GLOBAL libgcrypt>=1.10 liblz4 libzstd)
millpond_library(protocol_packing runtime_base PkgConfig::packing_libraries)
