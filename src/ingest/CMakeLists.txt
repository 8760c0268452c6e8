wavelength_add_module(ingest MODULES base smoothing media catalog protocol net replication
  LIBRARIES Boost::url ICU::uc LibXml2::LibXml2 TEST_SHARD_COUNT 7)
