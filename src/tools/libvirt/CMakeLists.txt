find_package(pugixml REQUIRED)
millpond_library(tools_libvirt runtime_process pugixml::pugixml)
