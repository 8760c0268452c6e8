wavelength_add_module(relay TEST_SHARD_COUNT 4 MODULES base capacity media net node protocol smoothing territory)
target_link_libraries(relay_test PRIVATE wavelength_origin)
