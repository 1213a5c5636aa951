pkg_check_modules(lz4 REQUIRED IMPORTED_TARGET GLOBAL liblz4)
millpond_library(poolstore pool PkgConfig::lz4)
