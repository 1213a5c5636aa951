find_package(rapidcheck REQUIRED)
millpond_test(map storage_map sim_world rapidcheck)
