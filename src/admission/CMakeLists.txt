wavelength_add_module(admission MODULES base smoothing catalog protocol)
