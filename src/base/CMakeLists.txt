wavelength_add_module(base
  LIBRARIES Boost::headers Boost::json fmt::fmt spdlog::spdlog tomlplusplus::tomlplusplus
            PkgConfig::xxhash ${CSV_LIBRARY} Threads::Threads)
