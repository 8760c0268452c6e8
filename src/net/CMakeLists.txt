wavelength_add_module(net MODULES base protocol LIBRARIES OpenSSL::SSL PkgConfig::prometheus)
# asio_library.cc compiles Asio's non-template code once for all users.
target_compile_definitions(wavelength_net PUBLIC BOOST_ASIO_SEPARATE_COMPILATION)
# g++ 12 misreports Asio's coroutine frame allocator when it inlines only operator new.
target_compile_options(wavelength_net PUBLIC -Wno-mismatched-new-delete)

if(WAVELENGTH_IPSEC_MB)
  target_link_libraries(wavelength_net PRIVATE ${IPSEC_MB_LIBRARY})
  set_property(SOURCE records/aes_gcm.cc PROPERTY COMPILE_DEFINITIONS WAVELENGTH_HAS_IPSEC_MB)
endif()
target_link_libraries(net_test PRIVATE GnuTLS::GnuTLS)
