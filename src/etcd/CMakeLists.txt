find_package(CURL REQUIRED GLOBAL)
find_package(nlohmann_json REQUIRED GLOBAL)
millpond_library(etcd meta tls CURL::libcurl nlohmann_json::nlohmann_json)
