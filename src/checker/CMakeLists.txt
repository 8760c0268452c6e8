# No dependency on admission: the checker must not share arithmetic with the ledger.
wavelength_add_module(checker MODULES base catalog client protocol)
