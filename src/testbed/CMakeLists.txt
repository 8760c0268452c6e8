wavelength_add_module(testbed MODULES base checker client net scenario)
