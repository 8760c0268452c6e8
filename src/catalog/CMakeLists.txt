wavelength_add_module(catalog MODULES base smoothing media LIBRARIES ICU::i18n ICU::uc)
