# A user's project, which knows only the installed package. From the top of the repository:
#
#   make && cmake --install build/release --component client --prefix build/prefix
#   cmake -S examples/cpp -B build/example -DCMAKE_PREFIX_PATH=$PWD/build/prefix
#   cmake --build build/example
cmake_minimum_required(VERSION 3.25)
project(reverse LANGUAGES CXX)

find_package(plasmid 2.0 REQUIRED)
add_executable(reverse reverse.cc)
target_link_libraries(reverse PRIVATE plasmid::client)
add_executable(snapshot snapshot.cc)
target_link_libraries(snapshot PRIVATE plasmid::client)
