find_package(rapidcheck REQUIRED)
millpond_test(disk disk sim_world rapidcheck)
