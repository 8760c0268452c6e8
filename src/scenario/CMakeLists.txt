wavelength_add_module(scenario MODULES base catalog client)
