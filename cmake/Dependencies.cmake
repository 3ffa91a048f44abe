# tools/install.sh names the Debian package of each.
include(${CMAKE_CURRENT_LIST_DIR}/ClientDependencies.cmake)
find_package(Boost 1.81 CONFIG REQUIRED)
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL 3.0 REQUIRED)
include(${CMAKE_CURRENT_LIST_DIR}/Ciphers.cmake)
find_package(spdlog REQUIRED)
find_package(SQLite3 REQUIRED)
find_path(CURL_HEADERS curl/curl.h REQUIRED)
find_path(TOML_HEADERS toml++/toml.h REQUIRED)  # As headers only: one library fewer at run time.
