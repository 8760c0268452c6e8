wavelength_add_module(controller TEST_SHARD_COUNT 8
  MODULES admission base capacity catalog media net node protocol replication store territory)
