wavelength_add_module(catalog MODULES base smoothing media)
