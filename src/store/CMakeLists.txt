wavelength_add_module(store MODULES base protocol net LIBRARIES PkgConfig::nghttp2)
