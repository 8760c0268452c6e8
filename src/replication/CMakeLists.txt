wavelength_add_module(replication MODULES base catalog protocol net store)
