wavelength_add_module(media MODULES base smoothing)
