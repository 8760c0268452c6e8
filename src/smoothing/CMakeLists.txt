wavelength_add_module(smoothing MODULES base)
# At -O2 alone, GCC vectorizes no loop whose length is unknown.
target_compile_options(wavelength_smoothing PRIVATE -ftree-vectorize)
