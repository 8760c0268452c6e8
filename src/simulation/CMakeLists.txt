wavelength_add_module(simulation
  MODULES base capacity catalog checker client controller origin relay replication scenario testbed
  TEST_SHARD_COUNT 16)
