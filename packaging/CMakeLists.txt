# `cmake --install`, and the Debian package.
include(GNUInstallDirs)

set(made ${CMAKE_CURRENT_BINARY_DIR})
add_custom_command(
  OUTPUT millpond.1.gz completion.bash completion.zsh
  COMMAND millpond manual > millpond.1
  COMMAND gzip -9nf millpond.1
  COMMAND millpond completion bash > completion.bash
  COMMAND millpond completion zsh > completion.zsh
  DEPENDS millpond)
add_custom_target(manual ALL DEPENDS millpond.1.gz)

install(TARGETS millpond)
install(FILES ${made}/millpond.1.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(FILES ${made}/completion.bash RENAME millpond
        DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
install(FILES ${made}/completion.zsh RENAME _millpond
        DESTINATION ${CMAKE_INSTALL_DATADIR}/zsh/vendor-completions)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/journal
        DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md
        DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES prometheus/alerts.yml DESTINATION ${CMAKE_INSTALL_DATADIR}/millpond)
install(FILES systemd/sysusers.conf RENAME millpond.conf DESTINATION lib/sysusers.d)
install(FILES systemd/tmpfiles.conf RENAME millpond.conf DESTINATION lib/tmpfiles.d)

# A unit is the part that all roles share, with the role's own lines.
function(install_unit role description)
  list(JOIN ARGN "\n" settings)
  if(role STREQUAL host)
    set(also_wanted " millpond-libvirt.service")
  endif()
  configure_file(systemd/role.service.in millpond-${role}.service @ONLY)
  install(FILES ${made}/millpond-${role}.service DESTINATION lib/systemd/system)
endfunction()

install_unit(etcd "metadata member (etcd)" "PrivateDevices=yes" "ReadWritePaths=/etc/millpond/certs")
# The manager itself may write only its notes, which lie beside its certificate, and no master key.
install_unit(manager "manager" "PrivateDevices=yes" "ExecStartPre=-+millpond key pin"
             "ReadWritePaths=-/etc/millpond/certs")
# The shell has a kill of its own. The program of that name is in procps, which may be missing.
# A node that stops moves data from its log to its pool, and gives up by itself if that stalls.
install_unit(node "storage node" "ExecReload=sh -c 'kill -HUP $MAINPID'" "CPUWeight=900"
             "TimeoutStopSec=1h")
# Its cache may be a block device.
install_unit(host "host (NBD server)" "RuntimeDirectory=millpond"
             "RuntimeDirectoryPreserve=yes" "OOMScoreAdjust=-500")
install(FILES systemd/millpond-libvirt.service DESTINATION lib/systemd/system)
# libvirt looks for hooks nowhere else, so an installation in a user's own folder goes without.
install(CODE "if(CMAKE_INSTALL_PREFIX MATCHES \"^/usr\")
  file(INSTALL \"${CMAKE_CURRENT_SOURCE_DIR}/libvirt/qemu-hook\" TYPE PROGRAM RENAME millpond
       DESTINATION /etc/libvirt/hooks/qemu.d)
endif()")

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Millpond project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "shared log-structured pool of virtual disks")
set(CPACK_PACKAGE_DESCRIPTION
    "Millpond serves replicated virtual disks over NBD, with instant snapshots and
clones. This package holds every role: storage node, host, manager and the
command line.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "etcd-server, qemu-utils, systemd | systemd-sysusers, systemd | systemd-tmpfiles")
# For the upkeep that docs/etcd.md describes.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS etcd-client)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
include(CPack)
