# find_package(plasmid) gives the target plasmid::client.
include(${CMAKE_CURRENT_LIST_DIR}/ClientDependencies.cmake)
include(${CMAKE_CURRENT_LIST_DIR}/plasmidTargets.cmake)
