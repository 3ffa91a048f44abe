find_package(GTest REQUIRED)

include(${PROJECT_SOURCE_DIR}/cmake/AllMessages.cmake)

file(GLOB_RECURSE unit_sources CONFIGURE_DEPENDS unit/*.cc)
add_executable(unit_tests ${unit_sources})
plasmid_group_by_folder(unit_tests)
target_include_directories(unit_tests PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(unit_tests PRIVATE plasmid::catalog_server plasmid::client
                                         plasmid::all_messages GTest::gmock_main)
add_test(NAME unit COMMAND unit_tests --gtest_brief=1)

if(PLASMID_SANITIZE MATCHES fuzzer)
  add_subdirectory(fuzz)
endif()
add_subdirectory(sim)

add_executable(client_stress cluster/client_stress.cc)
target_link_libraries(client_stress PRIVATE plasmid::client)

add_executable(client_waits cluster/client_waits.cc)
target_link_libraries(client_waits PRIVATE plasmid::client)

add_executable(client_keys cluster/client_keys.cc)
target_link_libraries(client_keys PRIVATE plasmid::client)

add_executable(client_restart cluster/client_restart.cc)
target_link_libraries(client_restart PRIVATE plasmid::client)

add_executable(client_churn cluster/client_churn.cc)
target_link_libraries(client_churn PRIVATE plasmid::client)
