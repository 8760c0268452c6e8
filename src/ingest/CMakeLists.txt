wavelength_add_module(ingest MODULES base smoothing media catalog protocol net replication
  TEST_SHARD_COUNT 5)
