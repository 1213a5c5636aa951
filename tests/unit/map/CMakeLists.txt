find_package(rapidcheck REQUIRED)
millpond_test(map map sim_world rapidcheck)
