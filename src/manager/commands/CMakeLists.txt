millpond_library(manager_commands manager_placement manager_repair protocol_admin protocol_log storage_cleaner
                 PkgConfig::packing_libraries)
