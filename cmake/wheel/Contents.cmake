# What a wheel holds beside the package: the command, and the licences of all that is compiled in.
install(TARGETS plasmid DESTINATION ${SKBUILD_SCRIPTS_DIR} COMPONENT wheel)

# The module keeps its libraries to itself, so they cannot clash with others in the same process.
file(CONFIGURE OUTPUT exports.map CONTENT "{ global: PyInit__native; local: *; };")
target_link_options(_native PRIVATE LINKER:--version-script=${PROJECT_BINARY_DIR}/exports.map)

function(ship_licence name file)
  if(NOT EXISTS "${file}")
    message(WARNING "The licence of ${name} is not at ${file}, so do not pass this wheel on")
    return()
  endif()
  file(REAL_PATH ${file} file)
  install(FILES ${file} DESTINATION ${SKBUILD_METADATA_DIR}/licenses/bundled RENAME ${name}.txt
          COMPONENT wheel)
endfunction()

foreach(library libboost1.81 libcli11 libexpected libfmt libsodium libspdlog libtomlplusplus
                libcurl4-openssl libsqlite3 libssl libxxhash nlohmann-json3)
  ship_licence(${library} /usr/share/doc/${library}-dev/copyright)
endforeach()
foreach(library libipsec-mb lib25519)
  if(licence_of_${library})
    ship_licence(${library} ${licence_of_${library}})
  endif()
endforeach()
foreach(text Apache-2.0 CC0-1.0)  # Debian's files refer to these instead of quoting them.
  ship_licence(${text} /usr/share/common-licenses/${text})
endforeach()

file(GLOB nanobind_licence ${nanobind_DIR}/../../nanobind-*.dist-info/licenses/LICENSE)
ship_licence(nanobind "${nanobind_licence}")

# nanobind includes this hash map, whose licence is only in the comment that opens its header.
file(READ ${nanobind_DIR}/../ext/robin_map/include/tsl/robin_map.h header)
string(FIND "${header}" "#ifndef" end_of_comment)
string(SUBSTRING "${header}" 0 ${end_of_comment} comment)
file(WRITE ${PROJECT_BINARY_DIR}/robin-map.txt "${comment}")
ship_licence(robin-map ${PROJECT_BINARY_DIR}/robin-map.txt)

if(ZIG_DIRECTORY)
  ship_licence(zig ${ZIG_DIRECTORY}/LICENSE)
  foreach(library libcxx libcxxabi libunwind)
    ship_licence(${library} ${ZIG_DIRECTORY}/lib/${library}/LICENSE.TXT)
  endforeach()
endif()
