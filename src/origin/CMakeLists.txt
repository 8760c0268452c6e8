wavelength_add_module(origin MODULES base catalog media net node protocol replication)
