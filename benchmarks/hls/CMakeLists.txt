add_executable(hls_bench
  hls_bench.cc hls_media.cc hls_playout.cc hls_viewer.cc nginx_cluster.cc rendition_selector.cc)
target_include_directories(hls_bench PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(hls_bench PRIVATE wavelength_replication wavelength_testbed CLI11::CLI11)
add_dependencies(benchmarks hls_bench)

add_executable(hls_test
  ${PROJECT_SOURCE_DIR}/tests/hls/hls_player_test.cc hls_playout.cc rendition_selector.cc)
target_include_directories(hls_test PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(hls_test PRIVATE wavelength_checker GTest::gmock_main)
add_test(NAME hls COMMAND hls_test)
add_dependencies(unit_tests hls_test hls_bench)
