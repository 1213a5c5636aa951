find_package(pugixml REQUIRED)
millpond_library(tools_libvirt protocol_control runtime_process tools_config pugixml::pugixml)
