pkg_check_modules(backup_libnbd REQUIRED IMPORTED_TARGET GLOBAL libnbd)
millpond_library(tools_backup storage_admission protocol_admin protocol_meta runtime_process
                 PkgConfig::backup_libnbd)
