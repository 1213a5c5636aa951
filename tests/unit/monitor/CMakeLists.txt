millpond_test(monitor tools_monitor host_disk)
