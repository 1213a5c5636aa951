find_package(CLI11 REQUIRED)
millpond_library(sim_cluster sim_world sim_checker protocol_admin host_nbd host_role node_role manager_role)

add_executable(millpond_sim main.cc)
set_target_properties(millpond_sim PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(millpond_sim PRIVATE sim_cluster CLI11::CLI11)
if(MILLPOND_SANITIZE)
  add_test(NAME simulator COMMAND millpond_sim run 100)
else()
  add_test(NAME simulator COMMAND millpond_sim run 400)
  foreach(drill narrow-uplinks shallow-links narrow-nodes-killed overload-3 takeover frozen slow-pool-100
                tiny-logs crowd narrow-link-named slow-pool-of-three killed cut-off no-power
<<<<<<< HEAD
                wrap-narrow-links wrap-slow-drives wrap-both overload-packed overload-packed-hogs
                slow-pool-10 narrow-nodes-3)
||||||| 47984c8f
                wrap-narrow-links wrap-slow-drives overload-packed)
=======
                wrap-narrow-links wrap-slow-drives overload-packed tenants)
>>>>>>> theirs
    add_test(NAME drill_${drill} COMMAND millpond_sim drill ${drill})
  endforeach()
<<<<<<< HEAD
||||||| 47984c8f
  # These meet or miss the one target that is named with any change to the order of events.
  add_test(NAME drill_slow-pool-10
           COMMAND millpond_sim drill slow-pool-10 --may-miss "p99 of reads" --by 3)
  add_test(NAME drill_narrow-nodes-3
           COMMAND millpond_sim drill narrow-nodes-3 --may-miss "Jain's index" --by 0.05)
=======
  foreach(drill tenants-on-deep-links tenants-on-slow-logs)
    add_test(NAME drill_${drill} COMMAND millpond_sim drill ${drill})
  endforeach()
  # Three disks can hardly fill their tenant's window, so by the seed they get 0.75 to 0.95.
  add_test(NAME drill_tenants-reading-at-hosts
           COMMAND millpond_sim drill tenants-reading-at-hosts --may-miss "a tenant's 3 hogs" --by 0.4)
  # A known issue, which this seed shows: see journal/tenant-windows.md.
  add_test(NAME drill_tenants-on-links COMMAND millpond_sim drill tenants-on-links)
  set_tests_properties(drill_tenants-on-links PROPERTIES WILL_FAIL TRUE)
  # Reads that fill the nodes' links are shared mostly by disks: see journal/tenant-windows.md.
  add_test(NAME drill_tenants-reading
           COMMAND millpond_sim drill tenants-reading --misses "a tenant's 3 hogs")
  # These meet or miss the one target that is named with any change to the order of events.
  add_test(NAME drill_slow-pool-10
           COMMAND millpond_sim drill slow-pool-10 --may-miss "p99 of reads" --by 3)
  add_test(NAME drill_narrow-nodes-3
           COMMAND millpond_sim drill narrow-nodes-3 --may-miss "Jain's index" --by 0.05)
>>>>>>> theirs
endif()
