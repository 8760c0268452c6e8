wavelength_add_module(controller
  MODULES admission base catalog media net protocol replication store)
