wavelength_add_module(replication MODULES base catalog net protocol store LIBRARIES PkgConfig::xxhash)
