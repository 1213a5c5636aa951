find_package(tomlplusplus REQUIRED)
millpond_library(tools_config host_role manager_etcd manager_role node_role
                 tools_bucket absl::strings absl::time
                 tomlplusplus::tomlplusplus)
