find_package(tomlplusplus REQUIRED)
millpond_library(config etcd meta os rpc tls absl::strings absl::time tomlplusplus::tomlplusplus)
