# The component `c`: libplasmid.so, its header and its file for pkg-config.
add_library(plasmid_c SHARED plasmid.cc)
set_target_properties(plasmid_c PROPERTIES OUTPUT_NAME plasmid SOVERSION 1 PUBLIC_HEADER plasmid.h
                                           UNITY_BUILD OFF)
target_link_libraries(plasmid_c PRIVATE plasmid::client)
# The client's threads and its handlers for forks may outlast a dlclose().
target_link_options(plasmid_c PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/plasmid.map
                                      LINKER:-z,nodelete)

file(RELATIVE_PATH headers_from_libraries ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(plasmid.pc.in plasmid.pc @ONLY)
install(TARGETS plasmid_c LIBRARY COMPONENT c PUBLIC_HEADER COMPONENT c)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/plasmid.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig
        COMPONENT c)
