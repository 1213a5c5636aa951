find_package(nlohmann_json REQUIRED)
pkg_check_modules(gnutls REQUIRED IMPORTED_TARGET GLOBAL gnutls)
millpond_library(tools_api tools_monitor nlohmann_json::nlohmann_json PkgConfig::gnutls)
target_compile_definitions(tools_api PRIVATE MILLPOND_VERSION="${PROJECT_VERSION}")
