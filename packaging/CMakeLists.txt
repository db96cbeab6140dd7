# `cmake --install build`, and `make package`.
include(GNUInstallDirs)
set(data ${CMAKE_INSTALL_DATADIR}/tercet)

install(TARGETS tercet tercet-lab)
# It opens what earlier releases have stored: see docs/rolling-upgrades.md. `make package` builds it.
install(PROGRAMS ${TERCET_LAST_RELEASE}/tercet TYPE BIN RENAME tercet-0.3.0 OPTIONAL)
file(CREATE_LINK ${TERCET_LAST_RELEASE}/tercet ${PROJECT_BINARY_DIR}/tercet-0.3.0 SYMBOLIC)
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
foreach(folder guests guests/languages guests/payments)
  install(FILES ${PROJECT_SOURCE_DIR}/${folder}/README.md DESTINATION ${CMAKE_INSTALL_DOCDIR}/${folder})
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
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "WebAssembly guests that are shielded from timing attacks")
set(CPACK_PACKAGE_DESCRIPTION
    "Tercet runs each guest as three replicas on three hosts. It delivers every
input at the median of the times that they propose, and releases an output
only on two identical copies, at a time that is fixed in advance.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# Nodes load these as they run. Without the certificates, no call to an https partner succeeds.
set(CPACK_DEBIAN_PACKAGE_DEPENDS "libmimalloc2.0, libcurl4, ca-certificates")
# Few machines of a cluster run etcd, and its package starts a server.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, prometheus")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/conffiles
                                       ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
