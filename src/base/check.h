// A broken invariant is a bug, and stops the process in every build. Bad input is never checked
// this way: it is an error value.
#pragma once

#include <cstdio>
#include <cstdlib>
#include <source_location>

namespace plasmid {

inline void check(bool holds, const char* invariant,
                  std::source_location where = std::source_location::current()) {
  if (holds) [[likely]] {
    return;
  }
  std::fprintf(stderr, "%s:%u: broken invariant: %s\n", where.file_name(), where.line(), invariant);
  std::abort();
}

}  // namespace plasmid
