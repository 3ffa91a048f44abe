# How every C++ file of the project is compiled.
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)

# The libraries end up inside the Python module. Hidden symbols keep their calls direct there.
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_VISIBILITY_INLINES_HIDDEN ON)

find_program(CCACHE ccache)
if(CCACHE AND NOT CMAKE_CXX_COMPILER_LAUNCHER)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
endif()

add_compile_options(-Wall -Wextra -Wshadow -Wconversion -Wno-sign-conversion
                    -Wno-missing-field-initializers)
if(PLASMID_WERROR)
  add_compile_options(-Werror)
endif()
add_link_options(LINKER:--as-needed)

if(PLASMID_SANITIZE)
  # The check of vptrs opens a pipe, and cries wolf in a node that is out of descriptors.
  add_compile_options(-fsanitize=${PLASMID_SANITIZE} -fno-sanitize=vptr -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=${PLASMID_SANITIZE})
endif()

# The fuzzers make well-formed input by themselves. Tracing comparisons would only slow them down,
# and let addresses, which differ from run to run, steer them.
if(PLASMID_SANITIZE MATCHES fuzzer)
  add_compile_options(-fno-sanitize-coverage=trace-cmp,stack-depth,indirect-calls
                      -fsanitize-coverage-allowlist=${PROJECT_SOURCE_DIR}/tests/fuzz/covered.txt)
endif()
