set(generated_root ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_root})
file(GLOB schemas CONFIGURE_DEPENDS *.proto)
foreach(schema ${schemas})
  cmake_path(GET schema STEM name)
  list(APPEND generated_files
    ${generated_root}/protocol/${name}.pb.cc ${generated_root}/protocol/${name}.pb.h)
endforeach()
add_custom_command(
  OUTPUT ${generated_files}
  COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated_root} ${schemas}
  DEPENDS ${schemas})
add_library(wavelength_messages STATIC ${generated_files})
target_include_directories(wavelength_messages SYSTEM PUBLIC ${generated_root})
target_link_libraries(wavelength_messages PUBLIC protobuf::libprotobuf)

wavelength_add_module(protocol MODULES base media smoothing
  LIBRARIES wavelength_messages Boost::url OpenSSL::Crypto)
