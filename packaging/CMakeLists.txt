# `cmake --install build`, and `make package`.
include(GNUInstallDirs)
set(data ${CMAKE_INSTALL_DATADIR}/tercet)

install(TARGETS tercet tercet-lab)
foreach(guest payments probe spinner spy checkout)
  install(FILES ${PROJECT_BINARY_DIR}/guests/${guest}.wasm DESTINATION ${data}/guests)
endforeach()
install(DIRECTORY ${PROJECT_SOURCE_DIR}/sdk DESTINATION ${data})
install(FILES tercet.conf DESTINATION ${data})
install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(PROGRAMS tercet-users DESTINATION lib/systemd/system-generators)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs TYPE DOC)
foreach(guide README SECURITY CHANGELOG)
  install(FILES ${PROJECT_SOURCE_DIR}/${guide}.md TYPE DOC)
endforeach()
install(CODE "set(documents \"${CMAKE_INSTALL_DOCDIR}\")")
install(SCRIPT unlink_sources.cmake)
install(FILES debian/copyright TYPE DOC)
# Only the package writes outside the prefix.
install(FILES tercet.conf DESTINATION /etc/tercet COMPONENT settings EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_INSTALL_CMAKE_PROJECTS ${PROJECT_BINARY_DIR} tercet Unspecified /
                                 ${PROJECT_BINARY_DIR} tercet settings /)
set(CPACK_PACKAGE_CONTACT "The Tercet developers <tercet@example.invalid>"
    CACHE STRING "The package's maintainer")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "WebAssembly guests that a neighbour cannot time")
set(CPACK_PACKAGE_DESCRIPTION
    "Tercet runs each guest as three replicas on three hosts. It delivers every
input at the median of the times that they propose, and releases an output
when its second identical copy arrives.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# Gateways load it when they start.
set(CPACK_DEBIAN_PACKAGE_DEPENDS "libmimalloc2.0, libcurl4")
# Few machines of a cluster run etcd, and its package starts a server.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, prometheus")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/conffiles
                                       ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
