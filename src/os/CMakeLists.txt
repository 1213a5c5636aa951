pkg_check_modules(uring REQUIRED IMPORTED_TARGET GLOBAL liburing)
millpond_library(os io PkgConfig::uring)
