// The commands of `plasmid`. Each returns the process's exit status.
#pragma once

#include <span>

namespace plasmid::cli {

// The command's name, then its options.
using Arguments = std::span<char* const>;

inline constexpr int kFailure = 1;
inline constexpr int kUsageError = 2;

int node_command(Arguments arguments);

// Becomes `python -m plasmid ARGUMENTS`. Returns only if it cannot.
int python_command(Arguments arguments);

}  // namespace plasmid::cli
