# plasmid::all_messages gives tests "all_messages.h", which lists every struct in src/wire that has
# a kKind. So a new message is fuzzed, and must have its size pinned, from the day it is written.
file(GLOB wire_headers CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/wire/*.h)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${wire_headers})

set(includes "")
set(messages "")
foreach(header IN LISTS wire_headers)
  file(READ ${header} text)
  string(REPLACE ";" "" text "${text}")  # CMake would take them for the separators of a list.
  string(REGEX MATCHALL "struct [A-Za-z0-9]+ {[^{}]*kKind = " structs "${text}")
  list(TRANSFORM structs REPLACE "^struct ([A-Za-z0-9]+) .*$" "\\1")
  list(APPEND messages ${structs})
  if(structs)
    string(APPEND includes "#include \"${header}\"\n")
  endif()
endforeach()
list(JOIN messages ", " types)

file(CONFIGURE OUTPUT generated/all_messages.h CONTENT [[
#pragma once

${includes}
namespace plasmid::wire {
using AllKinds = Kinds<${types}>;
}
]])
add_library(plasmid_all_messages INTERFACE)
add_library(plasmid::all_messages ALIAS plasmid_all_messages)
target_include_directories(plasmid_all_messages INTERFACE ${CMAKE_CURRENT_BINARY_DIR}/generated)
