// How a shuffle is kept, in the objects and keys of its own job. See journal/shuffles.md.
//
//   "layout"      names the list of its nodes. The partitions of one node are a *group*.
//   "p/PRODUCER"  names a *manifest*: for each group, the same number of refs of packs, or zeros.
//                 The first attempt to write this key has won. The tag is a digest of its pieces.
//   "index"       names the refs of all the manifests, so that no reader has to list the keys.
//
// A *pack* has some of one producer's pieces for one group. It begins with a PackEntry for each
// partition of the group. That leads to a PieceEntry for each piece, and then to the pieces.
// Entries have checksums of their own. Those name no pack, so a reader has the store's checks too.
//
// A saved job has packs as they are, so a change to them needs a new archive::kSaveFormat.
#pragma once

#include <fmt/core.h>

#include <array>

#include "base/layout.h"
#include "plasmid/shuffle.h"

namespace plasmid::shuffles {

inline constexpr std::string_view kLayoutKey = "layout";
inline constexpr std::string_view kIndexKey = "index";
inline constexpr std::string_view kManifestPrefix = "p/";

inline std::string key_of(std::uint32_t producer) {
  return fmt::format("{}{:07}", kManifestPrefix, producer);
}

inline std::uint32_t groups_of(const Shuffle& shuffle) {
  return static_cast<std::uint32_t>(shuffle.nodes.size());
}
// The most partitions in a group.
inline std::uint32_t slots_of(const Shuffle& shuffle) {
  return ((shuffle.partitions - 1) / groups_of(shuffle)) + 1;
}

template <class... Numbers>
std::uint64_t hash_numbers(Numbers... numbers) {
  return checksum_of(bytes_of(std::array{static_cast<std::uint64_t>(numbers)...}));
}

struct PackEntry {
  std::uint64_t check_for(std::uint32_t partition) const {
    return hash_numbers(partition, offset, length, pieces);
  }

  std::uint64_t offset = 0;  // Of the first PieceEntry.
  std::uint64_t length = 0;  // From there to the end of the last piece.
  std::uint64_t pieces = 0;
  std::uint64_t check = 0;
};

struct PieceEntry {
  // `place` is where the piece begins in its pack.
  static std::uint64_t check_for(std::uint64_t checksum, std::uint64_t place) {
    return hash_numbers(checksum, place);
  }
  // Where it begins, if the piece before it ends at `end`. Arrow wants buffers on cache lines.
  std::uint64_t place_after(std::uint64_t end) const {
    return round_up(end, length < 4 * kGranule ? sizeof(std::uint64_t) : kGranule);
  }

  std::uint64_t length = 0;
  std::uint64_t check = 0;
};

template <Plain T>
std::vector<T> load_all(Bytes bytes) {
  std::vector<T> items(bytes.size() / sizeof(T));
  copy_bytes(bytes.first(items.size() * sizeof(T)), std::as_writable_bytes(std::span(items)));
  return items;
}

}  // namespace plasmid::shuffles
