wavelength_add_module(client MODULES base media protocol net)
