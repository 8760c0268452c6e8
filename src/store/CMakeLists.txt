wavelength_add_module(store MODULES base protocol net)
