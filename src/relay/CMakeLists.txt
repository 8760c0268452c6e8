wavelength_add_module(relay MODULES base capacity net node protocol smoothing)
target_link_libraries(relay_test PRIVATE wavelength_origin)
