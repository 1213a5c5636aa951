pkg_check_modules(bench_lz4 REQUIRED IMPORTED_TARGET liblz4)
millpond_test(bench bench_storm host_nbd sim_world PkgConfig::bench_lz4)
