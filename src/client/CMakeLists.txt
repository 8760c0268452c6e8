wavelength_add_module(client MODULES base media protocol net)

# The installable library, which exports only the C interface.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)
add_library(wavelength_client_shared SHARED c_api.cc)
target_link_libraries(wavelength_client_shared PRIVATE wavelength_client)
target_link_options(wavelength_client_shared PRIVATE
  LINKER:--as-needed LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/c_api.map)
set_target_properties(wavelength_client_shared PROPERTIES
  OUTPUT_NAME wavelength-client
  EXPORT_NAME client
  VERSION ${PROJECT_VERSION}
  SOVERSION ${PROJECT_VERSION_MAJOR})

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/wavelength)
write_basic_package_version_file(wavelength-config-version.cmake COMPATIBILITY SameMajorVersion)
install(TARGETS wavelength_client_shared EXPORT wavelength-config
  LIBRARY COMPONENT client
  INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/ TYPE INCLUDE COMPONENT client)
install(EXPORT wavelength-config NAMESPACE wavelength::
  DESTINATION ${package_directory} COMPONENT client)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/wavelength-config-version.cmake
  DESTINATION ${package_directory} COMPONENT client)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/examples TYPE DOC COMPONENT client)
