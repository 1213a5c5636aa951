find_package(nlohmann_json REQUIRED)
pkg_check_modules(image_libraries REQUIRED IMPORTED_TARGET GLOBAL libarchive liblz4 libzstd zlib)
millpond_library(tools_image runtime_process nlohmann_json::nlohmann_json OpenSSL::Crypto
                 PkgConfig::image_libraries)
