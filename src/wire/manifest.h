// How a dataset is named, and how its files are laid out as one object, its *image*.
//
//     pack: the manifest, then the bytes of the small files
//     then each large file, starting on a page
//
// The pack and the large files are the image's *parts*. A node maps each part to a file of its own,
// so the bytes of a large file land straight in the file that tools open. Small files are copied
// out of the pack, since a process can have only some 65,000 mappings.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "plasmid/error.h"

namespace plasmid::wire {

// The most parts of one image. Their sizes fit in one message.
inline constexpr std::size_t kMostParts = 4096;
inline constexpr std::size_t kMostLevels = 200;
inline constexpr std::size_t kLongestLabel = 4096;

struct DatasetKey {
  // How many primaries to keep. Zero for a path's dataset, which has a master copy instead.
  std::uint8_t copies = 0;
  // A digest of what `stat` says about a path's files. For a put, see dataset_names.h.
  std::array<std::uint8_t, 15> digest{};

  bool is_path() const { return copies == 0; }

  // The word that `plasmid put` prints. Only a put's key can be parsed.
  std::string to_string() const;
  static std::optional<DatasetKey> parse(std::string_view name);

  auto operator<=>(const DatasetKey&) const = default;
};

std::size_t hash_value(const DatasetKey& key);

// All that a node must know about an image before the first byte arrives.
struct Shape {
  std::vector<std::uint64_t> parts;  // Their sizes. The first is the pack.
  std::uint64_t unpacked_bytes = 0;  // The small files' pages, and the kernel's memory for all.

  bool is_sound() const;
  // These REQUIRE is_sound().
  std::uint64_t image_size() const;
  // What the dataset takes of a store: the image, its list of checksums, and the small files.
  std::uint64_t room() const;

  bool operator==(const Shape&) const = default;
};

struct Manifest {
  static constexpr std::uint32_t kNoEntry = ~std::uint32_t{0};
  static constexpr std::uint32_t kNoParent = kNoEntry;

  enum class Kind : std::uint8_t { kFile, kDirectory };

  // The first is the dataset's root.
  struct Entry {
    std::string name;                  // One component of a path.
    std::uint32_t parent = kNoParent;  // An earlier entry.
    Kind kind = Kind::kFile;
    // A put's private entry has only its group's bits. A node without --group makes them its
    // user's.
    std::uint16_t mode = 0;
    std::uint64_t size = 0;
    std::int64_t modified_ns = 0;
    std::uint32_t same_as = kNoEntry;  // For a file's further name: the first.

    bool is_root() const { return parent == kNoParent; }
    bool has_own_bytes() const { return kind == Kind::kFile && same_as == kNoEntry; }
  };

  // Where a file's bytes are.
  struct Place {
    std::uint32_t part = 0;
    std::uint64_t offset = 0;
  };

  struct Plan {
    Shape shape;
    std::vector<Place> places;  // For each entry.
    // Of `unpacked_bytes`, what the small files and the directories may turn out not to take.
    std::uint64_t most_slack = 0;
  };

  std::vector<Entry> entries;
  std::string label;       // For people: the path, or what `put` was told.
  std::uint32_t user = 0;  // Who loaded it.

  // The start of the pack.
  Buffer encode() const;
  // Anyone may have made `pack`. No name in a manifest that this accepts leads out of its root,
  // and no file of it is set-uid.
  static Result<Manifest> decode(Bytes pack);

  Plan plan() const;
  // About what an entry adds to a plan's room, if it is among the largest or is small.
  static std::uint64_t room_for(const Entry& entry);
  // For each entry, its path from the directory that holds the root.
  std::vector<std::string> paths() const;
  // A file of several names counts once.
  std::uint64_t file_bytes() const;
};

}  // namespace plasmid::wire
