# The target ipsec_mb: Intel's AES-GCM for processors with VAES. It is empty if there is no version
# 2.0 or later, as on Arm, and OpenSSL then does all the work. See journal/encryption.md.
option(PLASMID_FETCH_IPSEC_MB "On Debian 12, fetch Debian 13's ipsec-mb into the build" ON)

add_library(ipsec_mb INTERFACE)
set(ipsec_mb_root ${PROJECT_BINARY_DIR}/ipsec-mb)
cmake_host_system_information(RESULT release QUERY DISTRIB_VERSION_CODENAME)
if(PLASMID_FETCH_IPSEC_MB AND release STREQUAL bookworm AND CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  execute_process(COMMAND ${PROJECT_SOURCE_DIR}/tools/fetch_ipsec_mb.sh ${ipsec_mb_root})
endif()

find_path(ipsec_mb_headers intel-ipsec-mb.h HINTS ${ipsec_mb_root}/usr/include NO_CACHE)
find_library(ipsec_mb_library NAMES libIPSec_MB.a IPSec_MB NO_CACHE
             HINTS ${ipsec_mb_root}/usr/lib/x86_64-linux-gnu)
if(ipsec_mb_headers AND ipsec_mb_library)
  file(STRINGS ${ipsec_mb_headers}/intel-ipsec-mb.h ipsec_mb_is_new REGEX "IMB_VERSION_STR \"2\\.")
endif()
if(ipsec_mb_is_new)
  target_include_directories(ipsec_mb SYSTEM INTERFACE ${ipsec_mb_headers})
  target_link_libraries(ipsec_mb INTERFACE ${ipsec_mb_library})
  set_source_files_properties(${PROJECT_SOURCE_DIR}/src/secure/gcm.cc PROPERTIES
                              COMPILE_DEFINITIONS PLASMID_HAS_IPSEC_MB)
elseif(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  message(WARNING "There is no ipsec-mb 2, so encryption will take more CPU time")
endif()
