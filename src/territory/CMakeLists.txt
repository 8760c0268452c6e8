wavelength_add_module(territory MODULES base net LIBRARIES PkgConfig::maxminddb)
