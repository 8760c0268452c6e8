file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(wavelength ${sources})
target_include_directories(wavelength PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(wavelength PRIVATE CLI11::CLI11)
set_source_files_properties(main.cc PROPERTIES
  COMPILE_DEFINITIONS WAVELENGTH_VERSION="${PROJECT_VERSION}")
foreach(module ${WAVELENGTH_LOWER_MODULES})
  target_link_libraries(wavelength PRIVATE $<TARGET_NAME_IF_EXISTS:wavelength_${module}>)
endforeach()
# glibc's allocator takes a third of the controller's core thread (journal/control-plane-speed.md).
# Sanitizers need their own.
if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  target_link_libraries(wavelength PRIVATE PkgConfig::tcmalloc)
  set_source_files_properties(controller_heap.cc PROPERTIES
    COMPILE_DEFINITIONS WAVELENGTH_USES_TCMALLOC)
endif()
