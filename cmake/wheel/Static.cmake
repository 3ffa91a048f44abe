# A wheel's two binaries contain all their libraries, so that they work wherever pip puts them.
set(CMAKE_FIND_LIBRARY_SUFFIXES .a)
include(cmake/Dependencies.cmake)

# Debian has no archives of these two, so they are compiled from their headers.
set(fmt_library fmt::fmt-header-only)
set(spdlog_library spdlog::spdlog_header_only)
set_property(TARGET ${spdlog_library} PROPERTY INTERFACE_LINK_LIBRARIES ${fmt_library})

if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  add_library(xxhash_dispatch STATIC)
  target_link_libraries(xxhash_dispatch PRIVATE PkgConfig::sodium)
  foreach(unit sse2 avx2 avx512f)
    add_library(xxhash_${unit} OBJECT ${CMAKE_CURRENT_LIST_DIR}/xxhash_dispatch.cc)
    target_compile_options(xxhash_${unit} PRIVATE -m${unit})
    target_link_libraries(xxhash_dispatch PRIVATE xxhash_${unit})
  endforeach()
  target_link_libraries(PkgConfig::xxhash INTERFACE xxhash_dispatch)
endif()
