# The storm's driver for Vitastor, kept out of the product. `ninja vitastor-storm` builds it.
find_path(VITASTOR_INCLUDE_DIR vitastor_c.h)
find_library(VITASTOR_LIBRARY vitastor_client)
if(VITASTOR_INCLUDE_DIR AND VITASTOR_LIBRARY)
  add_executable(vitastor-storm EXCLUDE_FROM_ALL main.cc vitastor_link.cc vitastor_site.cc)
  set_target_properties(vitastor-storm PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
  target_include_directories(vitastor-storm SYSTEM PRIVATE ${VITASTOR_INCLUDE_DIR})
  target_link_libraries(vitastor-storm PRIVATE bench_peer ${VITASTOR_LIBRARY})
endif()
