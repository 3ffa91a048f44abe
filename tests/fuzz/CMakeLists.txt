# Each <name>_fuzzer.cc is a libFuzzer program. tools/fuzz.sh runs them.
add_library(fuzz_entry OBJECT entry.cc)
target_link_libraries(fuzz_entry PUBLIC plasmid::owner plasmid::all_messages)

add_custom_target(fuzzers)
file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source IN LISTS fuzzer_sources)
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE fuzz_entry)
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name})
endforeach()

add_library(fuzz_nodes OBJECT fake_node.cc fake_worker.cc)
target_include_directories(fuzz_nodes PUBLIC ..)
target_link_libraries(fuzz_nodes PUBLIC plasmid::node plasmid::all_messages)
target_link_libraries(core_fuzzer PRIVATE fuzz_nodes)
target_link_libraries(datasets_fuzzer PRIVATE fuzz_nodes)
