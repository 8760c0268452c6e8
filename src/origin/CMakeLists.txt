wavelength_add_module(origin MODULES base node protocol)
