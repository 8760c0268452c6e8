wavelength_add_module(relay MODULES base capacity net node protocol smoothing)
