# benchmarks/MODULE/NAME_benchmark.cc becomes the executable NAME_benchmark, linked with MODULE.
add_custom_target(benchmarks)
file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*_benchmark.cc)
foreach(source ${sources})
  cmake_path(GET source PARENT_PATH module)
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name} PRIVATE wavelength_${module} benchmark::benchmark)
  add_dependencies(benchmarks ${name})
endforeach()

# The allocator of a controller.
target_sources(leader_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/src/cli/controller_heap.cc)
target_include_directories(leader_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/src)
if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  target_link_libraries(audit_archive_benchmark PRIVATE PkgConfig::tcmalloc)
  target_link_libraries(leader_benchmark PRIVATE PkgConfig::tcmalloc)
  target_compile_definitions(leader_benchmark PRIVATE WAVELENGTH_USES_TCMALLOC)
endif()

add_subdirectory(hls)
