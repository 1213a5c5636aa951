find_package(nlohmann_json REQUIRED)
find_package(ZLIB REQUIRED)
pkg_check_modules(libnbd REQUIRED IMPORTED_TARGET GLOBAL libnbd)
millpond_library(bench_storm tools_dev absl::btree absl::flat_hash_map absl::flat_hash_set
                 absl::strings nlohmann_json::nlohmann_json PkgConfig::libnbd ZLIB::ZLIB)
target_compile_definitions(bench_storm PRIVATE ZLIB_CONST)
# For quoted names only, since bench/compare would hide <compare>.
target_compile_options(bench_storm PUBLIC -iquote${PROJECT_SOURCE_DIR}/bench)

# Each SYSTEM-NUMBER.csv.gz becomes a row of a table, with its bytes as a string literal.
file(GLOB recordings CONFIGURE_DEPENDS recordings/*.csv.gz)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${recordings})
set(rows "")
foreach(recording ${recordings})
  string(REGEX MATCH "([a-z]+)-([0-9]+)\\.csv\\.gz$" name ${recording})
  string(APPEND rows "{\"${CMAKE_MATCH_1}\", ${CMAKE_MATCH_2}, ")
  file(READ ${recording} digits HEX)
  string(REGEX REPLACE "(..)" "\\\\x\\1" escaped ${digits})
  string(APPEND rows "\"${escaped}\"sv},\n")
endforeach()
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/storm/recordings.inc CONTENT "@rows@" @ONLY)
