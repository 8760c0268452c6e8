wavelength_add_module(sizing MODULES base admission capacity catalog replication scenario)
