// What nodes and workers say about datasets. Between nodes every message states a fact or asks for
// one, and is repeated for as long as it matters, so any of them may be lost.
#pragma once

#include <array>
#include <cstdint>

#include "plasmid/ref.h"
#include "wire/codec.h"
#include "wire/manifest.h"
#include "wire/route.h"

namespace plasmid::wire {

// Between nodes.

// What a node has of a dataset. Items: if it is whole, the parts of its Shape.
struct DatasetStatus {
  static constexpr std::uint32_t kKind = 220;
  using Item = std::uint64_t;

  enum class Stage : std::uint8_t {
    kAbsent,
    kLoading,  // It will soon be whole without any other node's help.
    kWhole,
  };
  // Of a path's keeper.
  enum class Asks : std::uint8_t {
    kNothing,       // The others are answered by DatasetAdvice.
    kSource,        // "Where can I fetch it?"
    kSourceOrLoad,  // The same, from a node that could read the master copy.
  };

  DatasetKey key;
  Ref image{};  // If it is whole, the object that it serves. Otherwise the one that it is fetching.
  std::uint64_t unpacked_bytes = 0;
  std::array<std::uint32_t, 16> failed{};  // Hashes of the ids of images that it could not fetch.
  Stage stage = Stage::kAbsent;
  Asks asks = Asks::kNothing;
  std::uint8_t is_kept = 0;  // Its copy cannot be evicted.
  std::uint8_t unused = 0;
  std::uint32_t turn = 0;  // It changes whenever `asks` does.

  bool operator==(const DatasetStatus&) const = default;
};

// Answered by DatasetStatus.
struct DatasetPoll {
  static constexpr std::uint32_t kKind = 221;
  DatasetKey key;
};

// "Poll every member for me." Answered by DatasetLeads.
struct AskForLeads {
  static constexpr std::uint32_t kKind = 215;
  DatasetKey key;
  std::uint64_t number;
};

// Items: the members that have or expect a copy, and those that have not answered.
struct DatasetLeads {
  static constexpr std::uint32_t kKind = 216;
  using Item = Address;
  DatasetKey key;
  std::uint64_t number = 0;
  std::uint64_t members = 0;           // A digest of all that were polled.
  std::uint64_t has_more_holders = 0;  // Only a few cached copies are named.
};

// A keeper's answer, which it sends again when it changes. Items: the parts of the Shape, for a
// kFetch of an image that the node is not fetching yet.
struct DatasetAdvice {
  static constexpr std::uint32_t kKind = 222;
  using Item = std::uint64_t;

  enum class Step : std::uint32_t { kWait, kFetch, kLoad };

  DatasetKey key;
  Ref image{};
  std::uint64_t unpacked_bytes = 0;
  Step step = Step::kWait;
  std::uint32_t turn = 0;  // Of the status that a kLoad answers.

  bool operator==(const DatasetAdvice&) const = default;
};

// From a worker to its node, which answers with a part of the DatasetList. The same tag asks for
// the next part. That node asks each member for a page, and gets a DatasetCopy for each whole copy
// in it, in the order of their keys, and then an empty DatasetList.
struct ListDatasets {
  static constexpr std::uint32_t kKind = 225;
  Tag tag;
  // The rest is for members.
  DatasetKey after{};
  std::uint32_t has_after = 0;
  std::uint32_t most_bytes = 0;  // The last copy of the page may go beyond that.
  std::uint64_t is_hasty = 0;    // From a worker: it has waited for silent members before.
};

// Items: the label.
struct DatasetCopy {
  static constexpr std::uint32_t kKind = 226;
  using Item = char;
  Tag tag;
  DatasetKey key;
  std::uint64_t file_bytes;
  std::int64_t idle_ns;  // Since its last use on that node. Zero while it is in use.
  std::uint32_t user;
  Address node;
  std::uint8_t is_primary;
  std::uint8_t unused = 0;
};

// Items: DatasetCopy messages, from the members that answer.
struct DatasetList {
  static constexpr std::uint32_t kKind = 227;
  using Item = std::byte;
  Tag tag;
  std::uint64_t has_more = 0;
};

using DatasetPeerKinds = Kinds<DatasetStatus, DatasetPoll, DatasetAdvice, AskForLeads, DatasetLeads,
                               ListDatasets, DatasetCopy, DatasetList>;

// Between a worker and its node.

// Answered by DatasetOpened, perhaps after a LoadDataset. The dataset is in use until Cancel.
// Items: the parts of its Shape, if this worker can load it. For a put's key, that makes it a put:
// the key names a number from AskShare, and the last answer is that of a Seal.
struct OpenDataset {
  static constexpr std::uint32_t kKind = 228;
  using Item = std::uint64_t;
  Tag tag;
  DatasetKey key;
  std::uint64_t unpacked_bytes = 0;
  std::uint32_t verify = 0;  // Not zero: a copy that is here already is hashed first.
  // Not zero: it is rejected unless that copy passes. The worker is using the copy already, so a
  // wait for room, or for a turn, would be a wait for itself.
  std::uint32_t only_checks = 0;
  // A worker's puts with one `batch`, unless that is zero, are sealed together. One that `has_more`
  // is answered by an empty Done once it is loaded, and the last has an outcome for each.
  std::uint32_t batch = 0;
  std::uint32_t has_more = 0;
};

// "Write the image's parts into the files 0, 1, ... of this directory." Items: its path.
struct LoadDataset {
  static constexpr std::uint32_t kKind = 229;
  using Item = char;
  Tag tag;
};

// The loader is getting on. When it has finished, the reply is again one to OpenDataset.
struct DatasetProgress {
  static constexpr std::uint32_t kKind = 230;
  Tag tag;
  std::uint64_t read_bytes;  // Since it last said.
  std::uint64_t has_finished;
};

// Items: the path of the dataset's root.
struct DatasetOpened {
  static constexpr std::uint32_t kKind = 231;
  using Item = char;
  Tag tag;
  std::uint64_t entries;  // Its files and directories.
};

// Answered as a Free is.
struct FreeDataset {
  static constexpr std::uint32_t kKind = 232;
  Tag tag;
  DatasetKey key;
};

using DatasetRequestKinds = Kinds<OpenDataset, DatasetProgress, FreeDataset, ListDatasets>;
using DatasetReplyKinds = Kinds<LoadDataset, DatasetOpened, DatasetList>;

}  // namespace plasmid::wire
