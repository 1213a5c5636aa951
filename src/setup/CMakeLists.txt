find_package(nlohmann_json REQUIRED)
millpond_library(setup config os process nlohmann_json::nlohmann_json)
