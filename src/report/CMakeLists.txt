wavelength_add_module(report MODULES base protocol)
