wavelength_add_module(controller
  MODULES admission base capacity catalog media net node protocol replication store)
