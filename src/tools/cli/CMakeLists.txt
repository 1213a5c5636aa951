find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
millpond_library(tools_cli tools_api tools_backup tools_device tools_image tools_libvirt tools_monitor
                 tools_history tools_offsite tools_restore tools_setup tools_dev
                 CLI11::CLI11 nlohmann_json::nlohmann_json)
target_compile_definitions(tools_cli PRIVATE MILLPOND_VERSION="${PROJECT_VERSION}")

add_executable(millpond main.cc)
set_target_properties(millpond PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(millpond PRIVATE bench_storm_commands)
