# What an installation holds besides the client library, and how CPack makes the Debian package.
include(GNUInstallDirs)

install(TARGETS wavelength)
# scripts/build_web writes the pages.
install(DIRECTORY ${PROJECT_BINARY_DIR}/share/wavelength DESTINATION share OPTIONAL)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/scenarios DESTINATION share/wavelength)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs TYPE DOC)
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md TYPE DOC)
install(DIRECTORY sysctl.d DESTINATION lib)
foreach(ROLE store controller origin relay)
  configure_file(systemd/wavelength-role@.service.in wavelength-${ROLE}@.service @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/wavelength-${ROLE}@.service
    DESTINATION lib/systemd/system)
endforeach()

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "Wavelength maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "smoothed variable-bit-rate video on demand")
set(CPACK_PACKAGE_DESCRIPTION
  "The store, controller, origin and relay services, their commands, and the client library.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION video)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS
    "etcd-server (>= 3.4), etcd-server (<< 3.6), ffmpeg, iproute2, nftables, openssl, passwd, procps")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS libfaketime)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA
  ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm
  ${CMAKE_CURRENT_SOURCE_DIR}/debian/triggers)
include(CPack)
