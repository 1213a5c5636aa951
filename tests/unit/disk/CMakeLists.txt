find_package(rapidcheck REQUIRED)
millpond_test(disk host_disk sim_world rapidcheck)
