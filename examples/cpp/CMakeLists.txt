# A user's project, which knows only the installed package.
cmake_minimum_required(VERSION 3.25)
project(outside LANGUAGES CXX)

find_package(plasmid 0.1 REQUIRED)
add_executable(reverse reverse.cc)
target_link_libraries(reverse PRIVATE plasmid::client)
