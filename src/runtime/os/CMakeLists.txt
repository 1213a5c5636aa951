pkg_check_modules(uring REQUIRED IMPORTED_TARGET GLOBAL liburing)
millpond_library(runtime_os runtime_io PkgConfig::uring)
