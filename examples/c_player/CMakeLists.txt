cmake_minimum_required(VERSION 3.25)
project(c_player LANGUAGES C)

find_package(wavelength 0.1 REQUIRED)
add_executable(c_player c_player.c)
target_link_libraries(c_player PRIVATE wavelength::client)
