pkg_check_modules(backup_libnbd REQUIRED IMPORTED_TARGET GLOBAL libnbd)
millpond_library(backup meta PkgConfig::backup_libnbd)
