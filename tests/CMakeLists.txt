find_package(GTest REQUIRED)

file(GLOB unit_sources CONFIGURE_DEPENDS unit/*.cc)
if(unit_sources)
  add_executable(unit_tests ${unit_sources})
  target_include_directories(unit_tests PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(unit_tests PRIVATE plasmid::node plasmid::client GTest::gmock_main)
  add_test(NAME unit COMMAND unit_tests --gtest_brief=1)
endif()
add_subdirectory(sim)

add_executable(client_stress cluster/client_stress.cc)
target_link_libraries(client_stress PRIVATE plasmid::client)
