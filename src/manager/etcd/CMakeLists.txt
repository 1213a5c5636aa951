find_package(CURL REQUIRED GLOBAL)
find_package(nlohmann_json REQUIRED GLOBAL)
millpond_library(manager_etcd protocol_meta runtime_tls CURL::libcurl nlohmann_json::nlohmann_json)
