find_package(CLI11 REQUIRED)
millpond_library(sim_cluster sim_world sim_checker protocol_admin host_nbd host_role node_role manager_role)

add_executable(millpond_sim main.cc)
set_target_properties(millpond_sim PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(millpond_sim PRIVATE sim_cluster CLI11::CLI11)
add_dependencies(test-programs millpond_sim)
if(MILLPOND_SANITIZE)
  add_test(NAME simulator COMMAND millpond_sim run 100)
else()
  add_test(NAME simulator COMMAND millpond_sim run 400)
  foreach(drill narrow-uplinks shallow-links narrow-nodes-killed overload-3 takeover frozen slow-pool-100
                tiny-logs crowd narrow-link-named slow-pool-of-three killed cut-off no-power
                wrap-narrow-links wrap-slow-drives wrap-both overload-packed overload-packed-hogs
                slow-pool-10 narrow-nodes-3 tenants rack rack-0.2 rack-0.4 tenants-on-links
                tenants-on-deep-links tenants-apart tenants-reading tenants-reading-at-hosts
                tenants-on-slow-logs jitter foreign-tenants wrap-few-cores
                wrap-few-cores-slow-pools)
    add_test(NAME drill_${drill} COMMAND millpond_sim drill ${drill})
  endforeach()
  # See the last of the missing features in docs/known-issues.md.
  add_test(NAME drill_tenants-apart-shallow
           COMMAND millpond_sim drill tenants-apart-shallow --misses "a tenant's 3 hogs")
  # Known issues.
  add_test(NAME drill_foreign-partly COMMAND millpond_sim drill foreign-partly --misses reads)
endif()
