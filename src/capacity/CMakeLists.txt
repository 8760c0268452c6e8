wavelength_add_module(capacity MODULES base protocol)
