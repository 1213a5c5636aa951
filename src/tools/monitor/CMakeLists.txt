find_package(nlohmann_json REQUIRED)
pkg_check_modules(microhttpd REQUIRED IMPORTED_TARGET GLOBAL libmicrohttpd)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
millpond_library(tools_monitor protocol_admin protocol_control runtime_os absl::flat_hash_map
                 absl::strings nlohmann_json::nlohmann_json PkgConfig::microhttpd PkgConfig::prometheus)

target_compile_definitions(tools_monitor PRIVATE MILLPOND_VERSION="${PROJECT_VERSION}")

# Each file of the page becomes a string literal.
foreach(name index.html page.css page.js history.js)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/${name})
  file(READ page/${name} text)
  file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/monitor/${name}.inc
       CONTENT "R\"page(@text@)page\"\n" @ONLY)
endforeach()
