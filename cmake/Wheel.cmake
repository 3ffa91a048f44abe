# What a wheel holds beside the Python files: the command, the module, and the shared libraries that
# they were built with, but for the C and C++ runtimes. `built` is the directory that has the two.
set(command ${built}/plasmid)
set(module ${built}/python/_native.${SKBUILD_SOABI}.so)

file(CONFIGURE OUTPUT fill_wheel.cmake @ONLY CONTENT [[
set(carried "@SKBUILD_DATA_DIR@/libexec/plasmid")
file(MAKE_DIRECTORY "${carried}" "@SKBUILD_PLATLIB_DIR@/plasmid")
execute_process(COMMAND "@CMAKE_STRIP@" "@command@" -o "@SKBUILD_SCRIPTS_DIR@/plasmid"
                COMMAND_ERROR_IS_FATAL ANY)
execute_process(COMMAND "@CMAKE_STRIP@" "@module@"
                        -o "@SKBUILD_PLATLIB_DIR@/plasmid/_native.@SKBUILD_SOABI@.so"
                COMMAND_ERROR_IS_FATAL ANY)

# Each under the name that it is asked for by, since a wheel cannot hold symbolic links.
file(GET_RUNTIME_DEPENDENCIES EXECUTABLES "@command@" MODULES "@module@"
     PRE_EXCLUDE_REGEXES "^ld-linux" "^lib(c|m|dl|rt|pthread|gcc_s|stdc[+][+])[.]so"
     RESOLVED_DEPENDENCIES_VAR libraries)
foreach(library IN LISTS libraries)
  cmake_path(GET library FILENAME name)
  file(COPY_FILE "${library}" "${carried}/${name}")
endforeach()
]])
install(SCRIPT ${PROJECT_BINARY_DIR}/fill_wheel.cmake COMPONENT wheel)
