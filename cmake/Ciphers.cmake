# The target fast_ciphers: ipsec-mb for AES-GCM with VAES, and lib25519 for X25519. Where one is
# missing, as on Arm, OpenSSL or libsodium does its work more slowly. See journal/encryption.md.
option(PLASMID_FETCH_CIPHERS "On Debian 12, fetch Debian 13's ipsec-mb and lib25519" ON)

add_library(fast_ciphers INTERFACE)
set(fetched ${PROJECT_BINARY_DIR}/ciphers)
cmake_host_system_information(RESULT release QUERY DISTRIB_VERSION_CODENAME)
if(PLASMID_FETCH_CIPHERS AND release STREQUAL bookworm AND CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  execute_process(COMMAND ${PROJECT_SOURCE_DIR}/tools/fetch_ciphers.sh ${fetched})
endif()

# Links `archive` and defines `macro`, if `header` has a line that matches `needed`.
function(use_cipher package macro archive header needed)
  find_path(headers ${header} HINTS ${fetched}/usr/include NO_CACHE)
  find_library(library ${archive} HINTS ${fetched}/usr/lib/x86_64-linux-gnu NO_CACHE)
  if(headers AND library)
    file(STRINGS ${headers}/${header} is_usable REGEX "${needed}")
  endif()
  if(is_usable)
    target_include_directories(fast_ciphers SYSTEM INTERFACE ${headers})
    target_link_libraries(fast_ciphers INTERFACE ${library})
    target_compile_definitions(fast_ciphers INTERFACE ${macro})
    cmake_path(SET licence NORMALIZE ${headers}/../share/doc/${package}-dev/copyright)
    set(licence_of_${package} ${licence} PARENT_SCOPE)
  elseif(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
    message(WARNING "There is no recent ${package}, so encryption will take more CPU time")
  endif()
endfunction()

use_cipher(libipsec-mb PLASMID_HAS_IPSEC_MB libIPSec_MB.a intel-ipsec-mb.h "IMB_VERSION_STR \"2\\.")
use_cipher(lib25519 PLASMID_HAS_LIB25519 lib25519.a lib25519.h lib25519_nG_montgomery25519)
