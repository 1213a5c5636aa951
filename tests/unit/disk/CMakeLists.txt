find_package(rapidcheck REQUIRED)
millpond_test(disk disk rapidcheck)
