file(GLOB_RECURSE sim_sources CONFIGURE_DEPENDS *.cc)
add_executable(simulate ${sim_sources})
plasmid_group_by_folder(simulate)
set_target_properties(simulate PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_include_directories(simulate PRIVATE ..)
target_link_libraries(simulate PRIVATE plasmid::node plasmid::all_messages CLI11::CLI11)

add_test(NAME simulator_keeps_the_guarantees COMMAND simulate --seeds 1000 --jobs 2)
add_test(NAME simulator_replays_exactly COMMAND simulate --seed 1000 --seeds 200 --replay)
# Backlogs in which one destination gets an early lead, and pays it back.
foreach(seed 422595 735408 802400 886684)
  add_test(NAME simulator_shares_a_link_at_seed_${seed} COMMAND simulate --seed ${seed} --seeds 1)
endforeach()
