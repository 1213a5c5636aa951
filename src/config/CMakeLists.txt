find_package(tomlplusplus REQUIRED)
millpond_library(config etcd host manager node os tls absl::strings absl::time
                 tomlplusplus::tomlplusplus)
