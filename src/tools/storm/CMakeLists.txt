find_package(nlohmann_json REQUIRED)
pkg_check_modules(libnbd REQUIRED IMPORTED_TARGET GLOBAL libnbd)
millpond_library(tools_storm tools_dev absl::flat_hash_map nlohmann_json::nlohmann_json
                 PkgConfig::libnbd)
