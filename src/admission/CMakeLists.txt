wavelength_add_module(admission MODULES base smoothing catalog protocol TEST_SHARD_COUNT 6)
# At -O2, GCC vectorizes only loops whose length is a known multiple of the vector size.
set_source_files_properties(ledger/load_series.cc ledger/stream_load.cc
  PROPERTIES COMPILE_OPTIONS -ftree-vectorize)
