# A module is one directory of src/ with its tests in the directory of the same name in tests/.

add_custom_target(unit_tests)

# Adds the modules of one layer, and then permits later layers to depend on them.
macro(wavelength_add_layer)
  foreach(module ${ARGN})
    file(GLOB module_file CONFIGURE_DEPENDS src/${module}/CMakeLists.txt)
    if(module_file)
      add_subdirectory(src/${module})
    endif()
  endforeach()
  list(APPEND WAVELENGTH_LOWER_MODULES ${ARGN})
endmacro()

# wavelength_add_module(NAME [MODULES module...] [LIBRARIES target...] [TEST_SHARD_COUNT count])
#
# Defines the static library wavelength_NAME from the sources below src/NAME, and the executable
# NAME_test from those below tests/NAME. The library's include path holds only itself and MODULES,
# so an include that violates the layering does not compile. CTest runs the shards in parallel.
function(wavelength_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "TEST_SHARD_COUNT" "MODULES;LIBRARIES")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.h)
  add_library(wavelength_${name} STATIC ${sources})
  set_target_properties(wavelength_${name} PROPERTIES LINKER_LANGUAGE CXX)

  set(include_root ${PROJECT_BINARY_DIR}/layers/${name})
  file(MAKE_DIRECTORY ${include_root})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${include_root}/${name} SYMBOLIC)
  target_include_directories(wavelength_${name} PUBLIC ${include_root})

  foreach(module ${ARG_MODULES})
    if(NOT module IN_LIST WAVELENGTH_LOWER_MODULES)
      message(FATAL_ERROR "Module ${name} depends on ${module}, which is not in a lower layer")
    endif()
    target_link_libraries(wavelength_${name} PUBLIC wavelength_${module})
  endforeach()
  target_link_libraries(wavelength_${name} PUBLIC ${ARG_LIBRARIES})

  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/${name}/*.cc)
  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
    target_link_libraries(${name}_test PRIVATE wavelength_${name} GTest::gmock_main rapidcheck)
    if(ARG_TEST_SHARD_COUNT)
      math(EXPR last_index "${ARG_TEST_SHARD_COUNT} - 1")
      foreach(index RANGE ${last_index})
        add_test(NAME ${name}/${index} COMMAND ${name}_test)
        set_tests_properties(${name}/${index} PROPERTIES ENVIRONMENT
          "GTEST_TOTAL_SHARDS=${ARG_TEST_SHARD_COUNT};GTEST_SHARD_INDEX=${index}")
      endforeach()
    else()
      add_test(NAME ${name} COMMAND ${name}_test)
    endif()
    add_dependencies(unit_tests ${name}_test)
  endif()
endfunction()
