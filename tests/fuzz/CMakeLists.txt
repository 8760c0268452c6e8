# The same targets are linked either with libFuzzer or into a unit test that any compiler builds.
option(WAVELENGTH_LIBFUZZER "Build the executable that scripts/fuzz runs; needs clang" OFF)

file(GLOB sources CONFIGURE_DEPENDS *_targets.cc)
add_library(fuzz_targets OBJECT ${sources})
target_include_directories(fuzz_targets PUBLIC ${PROJECT_SOURCE_DIR})
target_compile_definitions(fuzz_targets PUBLIC WAVELENGTH_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
target_link_libraries(fuzz_targets PUBLIC
  wavelength_controller wavelength_ingest wavelength_origin wavelength_scenario GnuTLS::GnuTLS
  GTest::gtest)

add_library(fuzzer_entry OBJECT fuzzer_entry.cc)
target_link_libraries(fuzzer_entry PRIVATE fuzz_targets)
if(WAVELENGTH_LIBFUZZER)
  add_executable(fuzzer)
  target_link_libraries(fuzzer PRIVATE fuzzer_entry fuzz_targets -fsanitize=fuzzer)
endif()

add_executable(fuzz_test fuzz_test.cc)
target_link_libraries(fuzz_test PRIVATE fuzz_targets GTest::gmock_main)
add_test(NAME fuzz COMMAND fuzz_test)
add_dependencies(unit_tests fuzz_test fuzzer_entry)
