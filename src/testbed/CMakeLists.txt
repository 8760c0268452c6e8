wavelength_add_module(testbed MODULES base capacity checker client net node relay scenario)
