# No dependency on admission: the checker must not share arithmetic with the ledger.
wavelength_add_module(checker MODULES base catalog client media protocol)
# At -O2, GCC vectorizes only loops whose length is a known multiple of the vector size.
set_source_files_properties(sample_series.cc PROPERTIES COMPILE_OPTIONS -ftree-vectorize)
