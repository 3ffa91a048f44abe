// How many threads a node uses, and which links each of them polls.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace plasmid {

// `loads` has the share of a core that each thread has used lately. A link is read by one thread at
// a time, so there is no use for more threads than `links` that carry payload.
std::size_t threads_for(std::span<const double> loads, std::size_t links, std::size_t most);

struct Share {
  std::uint64_t bytes;
  std::size_t thread;
};

// Evens out the bytes of `threads`, and moves few links to do so.
void deal(std::span<Share> links, std::size_t threads);

}  // namespace plasmid
