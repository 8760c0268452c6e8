wavelength_add_module(smoothing MODULES base)
