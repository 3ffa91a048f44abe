// What a saved job consists of: packs, which are its objects' bytes one after another, and a
// manifest. docs/jobs.md describes it. Every later release must open it, so a change needs a new
// kSaveFormat, and a reader for both.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "plasmid/keys.h"

namespace plasmid::archive {

inline constexpr int kSaveFormat = 1;
inline constexpr std::string_view kManifestName = "plasmid.manifest";
inline constexpr std::string_view kFilePrefix = "plasmid-";  // Of all the others.

// Where an object belongs. Release 3.0 writes only the group, and reads only the number's remainder
// by the count of groups, so the other fields are in the quotient. A job's own have one group.
struct Placing {
  static Placing of(std::uint64_t number, std::uint64_t groups) {
    return {number % groups, number / groups % 256, number / groups / 256};
  }
  std::uint64_t number(std::uint64_t groups) const {
    return (((home * 256) + copies) * groups) + group;
  }

  std::uint64_t group = 0;   // Of the shuffle's partitions.
  std::uint64_t copies = 0;  // Zero unless it has more than its job.
  std::uint64_t home = 0;    // The same for all that had one home. From one on, or zero if unknown.
};

struct SavedObject {
  static constexpr std::uint64_t kUnused = UINT64_MAX;  // A `placing`: its bytes are to be skipped.

  bool is_used() const { return placing != kUnused; }

  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
  std::string key{};  // Empty in a shuffle.
  KeyTag tag{};
  std::uint64_t placing = 0;  // See Placing.
};

struct SavedPack {
  std::uint64_t number = 0;  // No two attempts have the same: see Ticket::number_of_pack().
  std::vector<SavedObject> objects{};
};

// What one producer has written: for each place, an object's number in its shuffle, from one on.
struct SavedProducer {
  std::string key{};
  KeyTag tag{};
  std::vector<std::uint64_t> objects{};
};

struct SavedShuffle {
  std::string name{};
  std::uint64_t producers = 0;
  std::uint64_t partitions = 0;
  std::uint64_t groups = 0;
  std::vector<SavedPack> packs{};
  std::vector<SavedProducer> written{};
};

struct SavedJob {
  Buffer encode() const;
  // The error says what is wrong with it.
  static Result<SavedJob> decode(Bytes bytes);

  // The names of all its files begin so, but for the manifest's.
  std::string prefix() const;
  static std::optional<std::uint64_t> id_in(std::string_view name);
  std::string name_of(const SavedPack& pack) const;

  std::uint64_t id = 0;  // Its generation: see order.h.
  std::string label{};
  std::uint64_t copies = 0;  // Zero for the default.
  std::uint64_t quota = 0;
  std::uint64_t pack_count = 0;  // With those of its shuffles.
  std::vector<SavedPack> packs{};
  std::vector<SavedShuffle> shuffles{};
};

}  // namespace plasmid::archive
