# Most of a source's compile time goes to the templates in the headers that it shares with its
# neighbours. So a folder's sources are compiled together, and names in their anonymous namespaces
# must differ. -DCMAKE_UNITY_BUILD=OFF compiles each alone, as clangd needs. See journal/build-time.md.
set(CMAKE_UNITY_BUILD ON CACHE BOOL "Compile the sources of a folder together")

# GCC takes an included source for a header, and warns of its use of the anonymous namespace.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)

function(plasmid_group_by_folder target)
  set(most_in_group 9)  # More would leave cores idle, and make each edit wait longer.
  set_target_properties(${target} PROPERTIES UNITY_BUILD_MODE GROUP)
  get_target_property(sources ${target} SOURCES)
  foreach(source IN LISTS sources)
    cmake_path(GET source PARENT_PATH folder)
    cmake_path(RELATIVE_PATH folder BASE_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
    string(MAKE_C_IDENTIFIER "${folder}" folder)
    list(LENGTH seen_in_${folder} count)
    list(APPEND seen_in_${folder} ${source})
    math(EXPR part "${count} / ${most_in_group}")
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${folder}_${part})
  endforeach()
endfunction()
