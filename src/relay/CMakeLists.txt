wavelength_add_module(relay MODULES base node protocol)
