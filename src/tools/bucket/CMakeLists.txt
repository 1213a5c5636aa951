find_package(CURL REQUIRED)
find_package(pugixml REQUIRED)
millpond_library(tools_bucket protocol_admin protocol_keys runtime_os absl::flat_hash_map absl::flat_hash_set absl::strings absl::time
                 CURL::libcurl pugixml::pugixml)
