wavelength_add_module(ingest MODULES base smoothing media catalog protocol net replication
  LIBRARIES ICU::uc TEST_SHARD_COUNT 5)
