# The component `command`: the plasmid program.
install(TARGETS plasmid COMPONENT command)

# The component `client`: headers, libraries and the CMake package for outside programs.
include(CMakePackageConfigHelpers)

set(package_dir ${CMAKE_INSTALL_LIBDIR}/cmake/plasmid)
# A program that asks for an earlier version still builds with this one.
write_basic_package_version_file(plasmidConfigVersion.cmake COMPATIBILITY AnyNewerVersion)

install(TARGETS plasmid_base plasmid_wire plasmid_owner plasmid_os plasmid_client
        EXPORT plasmidTargets COMPONENT client)
install(DIRECTORY include/plasmid TYPE INCLUDE COMPONENT client)
install(EXPORT plasmidTargets NAMESPACE plasmid:: DESTINATION ${package_dir} COMPONENT client)
install(FILES cmake/plasmidConfig.cmake cmake/ClientDependencies.cmake
              ${PROJECT_BINARY_DIR}/plasmidConfigVersion.cmake
        DESTINATION ${package_dir} COMPONENT client)
