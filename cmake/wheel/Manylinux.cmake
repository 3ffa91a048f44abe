# The toolchain of `make wheel`. Zig, from PyPI, is Clang with the headers and the symbol lists of
# every glibc, so on any builder it makes binaries for an older one. It links libc++ statically.
cmake_host_system_information(RESULT processor QUERY OS_PLATFORM)
file(GLOB ZIG_DIRECTORY ${CMAKE_CURRENT_LIST_DIR}/../../.venv/lib/python*/site-packages/ziglang)
set(CMAKE_CXX_COMPILER ${ZIG_DIRECTORY}/zig c++ -target ${processor}-linux-gnu.2.28)
set(CMAKE_LIBRARY_ARCHITECTURE ${processor}-linux-gnu)

# The builder's headers come last, so they serve only for what Zig lacks: the libraries, and the
# sanitizers' interface. Zig would add debugging symbols unless told not to.
execute_process(COMMAND g++ -print-file-name=include OUTPUT_VARIABLE gcc_headers
                OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
set(CMAKE_CXX_FLAGS_INIT -g0)
foreach(headers /usr/include /usr/include/${CMAKE_LIBRARY_ARCHITECTURE} ${gcc_headers})
  string(APPEND CMAKE_CXX_FLAGS_INIT " -idirafter ${headers}")
endforeach()

# glibc ends a thread by unwinding it with libgcc_s, as it does to Python's daemon threads at exit.
# Code that has Zig's own unwinder then crashes, so the module uses libgcc_s, which manylinux allows.
set(CMAKE_MODULE_LINKER_FLAGS_INIT /usr/lib/${CMAKE_LIBRARY_ARCHITECTURE}/libgcc_s.so.1)
