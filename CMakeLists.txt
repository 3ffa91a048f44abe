cmake_minimum_required(VERSION 3.25)
project(plasmid VERSION 3.1.0 LANGUAGES CXX)

# None of these four switches has a measured gain. The first three have no journal entry.
# Adds the Python package. Off so that a C++ build needs no Python; `make` and pip turn it on.
option(PLASMID_PYTHON "Build the Python module (needs nanobind)" OFF)
# Adds the unit tests and the simulator. Off to spare users their dependencies and build time. Turn
# it on to change the code, as `make test` does.
option(PLASMID_TESTS "Build the C++ tests (needs GoogleTest)" OFF)
# Keeps warnings out of the code. Off so that a newer compiler's warnings break no user's build.
# Turn it on to change the code, as the presets do.
option(PLASMID_WERROR "Treat warnings as errors" OFF)
# Finds memory errors and data races. Off because it slows the programs and the build. Turn it on
# for tests, as `make test-sanitized` does. See journal/cluster-tests.md.
set(PLASMID_SANITIZE "" CACHE STRING "The argument of -fsanitize=, if any")

include(GNUInstallDirs)
include(cmake/Compiler.cmake)
include(cmake/Unity.cmake)
if(SKBUILD)
  include(cmake/wheel/Static.cmake)
else()
  include(cmake/Dependencies.cmake)
  set(fmt_library fmt::fmt)
  set(spdlog_library spdlog::spdlog)
endif()

# One static library, called plasmid::<name>, of src/<name>/ or of the FOLDERS of src/.
function(plasmid_layer name)
  cmake_parse_arguments(PARSE_ARGV 1 layer "" "" "FOLDERS;LINKS")
  if(NOT layer_FOLDERS)
    set(layer_FOLDERS ${name})
  endif()
  list(TRANSFORM layer_FOLDERS REPLACE "^.+$" "src/\\0/*.cc")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${layer_FOLDERS})
  add_library(plasmid_${name} STATIC ${sources})
  plasmid_group_by_folder(plasmid_${name})
  add_library(plasmid::${name} ALIAS plasmid_${name})
  set_target_properties(plasmid_${name} PROPERTIES EXPORT_NAME ${name})
  target_link_libraries(plasmid_${name} PUBLIC ${layer_LINKS})
endfunction()

plasmid_layer(base LINKS tl::expected ${fmt_library} PkgConfig::xxhash PkgConfig::sodium
                         $<BUILD_INTERFACE:Boost::headers>)
plasmid_layer(wire LINKS plasmid::base)
plasmid_layer(owner FOLDERS ownership/directory LINKS plasmid::wire)
# All that a node decides. It does no I/O, so the simulator links it too.
plasmid_layer(core FOLDERS store cluster ownership/holder transfer replication requests jobs core
                           datasets/core
                   LINKS plasmid::owner)
file(GLOB catalog_sources CONFIGURE_DEPENDS src/catalog/*.cc)  # Without its server.
target_sources(plasmid_core PRIVATE ${catalog_sources})
plasmid_group_by_folder(plasmid_core)
plasmid_layer(os LINKS plasmid::base Threads::Threads)
plasmid_layer(secure LINKS plasmid::wire OpenSSL::Crypto)
target_link_libraries(plasmid_secure PRIVATE fast_ciphers)
plasmid_layer(node FOLDERS node datasets/node
                   LINKS plasmid::core plasmid::os plasmid::secure ${spdlog_library}
                         nlohmann_json::nlohmann_json)
plasmid_layer(catalog_server FOLDERS catalog/server LINKS plasmid::node SQLite::SQLite3 OpenSSL::SSL)
# Beast and Asio are slow to compile.
set_source_files_properties(src/catalog/server/etcd_client.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
# It needs libcurl's headers, but loads the library itself: see src/s3/http.h.
plasmid_layer(client FOLDERS client s3 datasets/client
                     LINKS plasmid::owner plasmid::os ${CMAKE_DL_LIBS})
target_include_directories(plasmid_client SYSTEM PRIVATE ${CURL_HEADERS})

include(cmake/Page.cmake)
target_compile_definitions(plasmid_node PUBLIC PLASMID_VERSION="${PROJECT_VERSION}")

target_compile_features(plasmid_base PUBLIC cxx_std_20)
target_include_directories(plasmid_base PUBLIC
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
  $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)

add_executable(plasmid src/cli/main.cc src/cli/malloc.cc)
target_include_directories(plasmid SYSTEM PRIVATE ${TOML_HEADERS})
target_link_libraries(plasmid PRIVATE plasmid::catalog_server CLI11::CLI11)

if(PLASMID_PYTHON)
  add_subdirectory(python)
endif()

if(PLASMID_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()

if(SKBUILD)
  include(cmake/wheel/Contents.cmake)
else()
  add_subdirectory(c)
  include(cmake/Install.cmake)
endif()
