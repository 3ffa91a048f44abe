// Limits on a process's address space (ulimit -v and -d), under which an allocation fails.
#pragma once

#include <cstdint>
#include <optional>

namespace plasmid::os {

// What the tighter of the two limits leaves. Nothing if neither is set, or /proc cannot be read.
std::optional<std::uint64_t> address_space_left();

// The same for ulimit -v alone, which also counts addresses that cannot be written.
std::optional<std::uint64_t> addresses_left();

// Sets some address space aside, which takes no memory, and gives it up when an allocation would
// fail otherwise.
void keep_address_space_in_reserve();

// For threads that start from now on. By default each would take all of `ulimit -s`.
void use_small_stacks();

}  // namespace plasmid::os
