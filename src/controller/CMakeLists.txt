wavelength_add_module(controller
  MODULES admission base catalog media net node protocol replication store)
