wavelength_add_module(node MODULES base capacity net protocol)
