# Puts the OpenSSL that tools/fetch_openssl.sh has unpacked in the place of the system's.
set(openssl ${PLASMID_OPENSSL}/usr)
find_library(ZLIB_ARCHIVE z REQUIRED)
find_library(ZSTD_ARCHIVE zstd REQUIRED)
add_library(newer_glibc STATIC ${CMAKE_CURRENT_LIST_DIR}/newer_glibc.cc)

foreach(part SSL Crypto)
  string(TOLOWER ${part} archive)
  set_target_properties(OpenSSL::${part} PROPERTIES
    IMPORTED_LOCATION ${openssl}/lib/${CMAKE_LIBRARY_ARCHITECTURE}/lib${archive}.a
    INTERFACE_INCLUDE_DIRECTORIES
      "${openssl}/include;${openssl}/include/${CMAKE_LIBRARY_ARCHITECTURE}")
endforeach()
target_link_libraries(OpenSSL::Crypto INTERFACE ${ZLIB_ARCHIVE} ${ZSTD_ARCHIVE} newer_glibc)
