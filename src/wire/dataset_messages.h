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

// What room a node has for a dataset's primary, from best to worst.
enum class DatasetRoom : std::uint8_t {
  kAmple,
  kTight,  // Readers would be left less than their share of the store.
  kBusy,   // The room is in use, by jobs or views that may end. An order waits for it.
  kNone,
};

// What a node has of a dataset. Items: if it is whole, the parts of its Shape.
struct DatasetStatus {
  static constexpr std::uint32_t kKind = 220;
  using Item = std::uint64_t;

  enum class Stage : std::uint8_t {
    kAbsent,
    kWaitingForRoom,
    kLoading,  // It will soon be whole without any other node's help.
    kWhole,
    kFreed,
  };
  enum class Asks : std::uint8_t {
    kNothing,       // All the others are answered by DatasetAdvice.
    kCount,         // "Keep this dataset's primaries up to its number of copies."
    kSource,        // "Where can I fetch it?"
    kSourceOrLoad,  // The same, from a node that could read the master copy.
  };

  // What the copy is, or will be once it is whole.
  enum class Role : std::uint8_t {
    kCache,
    kProvisional,  // A primary for an unfinished put. It lasts only while the put's node answers.
    kPutting,      // The primary on the node of an unfinished put.
    kPrimary,
    kRetained,  // A cached copy that may not be evicted, since no primary is left.
  };

  DatasetKey key;
  Ref image{};  // If it is whole, the node's own object. Otherwise the one that is being fetched.
  std::uint64_t unpacked_bytes = 0;
  std::uint64_t arrived_bytes = 0;         // Of a primary that is being fetched.
  std::uint64_t poll = 0;                  // The number of the DatasetPoll that it answers, if any.
  std::uint64_t doubt = 0;                 // Not zero: "is this cached copy the last?"
  std::array<std::uint32_t, 16> failed{};  // Hashes of the ids of images that it could not fetch.
  Stage stage = Stage::kAbsent;
  Asks asks = Asks::kNothing;
  Role role = Role::kCache;
  std::uint8_t is_draining = 0;
  DatasetRoom room{};           // For the primary that a DatasetPoll described.
  std::uint8_t is_leaving = 0;  // It wants a ReleaseDataset, to know whom to ask to vouch.
  Rack rack{};

  bool is_primary() const { return role != Role::kCache && role != Role::kRetained; }
  bool operator==(const DatasetStatus&) const = default;
};

// What a primary takes of a node.
struct DatasetNeed {
  std::uint64_t room = 0;
  std::uint64_t quota = 0;
};

// Answered by DatasetStatus.
struct DatasetPoll {
  static constexpr std::uint32_t kKind = 221;
  DatasetKey key;
  DatasetNeed need{};
  std::uint64_t number = 0;  // Not zero if it is a keeper's.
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
  std::uint32_t is_older = 0;          // The polls left before the question came.
  std::uint32_t has_more_holders = 0;  // Only a few cached copies are named.
};

// Answered by a DatasetStatus of kFreed, or not at all.
struct AskIfFreed {
  static constexpr std::uint32_t kKind = 233;
  DatasetKey key;
};

// A keeper's answer, which it sends again when it changes. Items: the parts of the Shape, for a
// kFetch of an image that the node is not fetching yet.
struct DatasetAdvice {
  static constexpr std::uint32_t kKind = 222;
  using Item = std::uint64_t;

  enum class Step : std::uint8_t {
    kWait,
    kFetch,
    kLoad,
    kAllFailed,     // Some have a copy, but the node has failed to fetch each.
    kNoneAnswered,  // Nobody who answered has a copy, but some members were silent.
    kNoneExists,
  };

  DatasetKey key;
  Ref image{};
  std::uint64_t unpacked_bytes = 0;
  std::uint64_t cleared = 0;    // The node's `doubt`, once a holder has answered a later poll.
  std::uint32_t primaries = 0;  // That are whole and final, on nodes that are not draining.
  Step step = Step::kWait;
  ErrorCode stuck{};  // If there are too few and no member can take another, why not.
  std::uint8_t is_declined =
      0;  // The node has no heap to be the keeper. The rest then says nothing.
  std::uint8_t must_retain = 0;  // If the node's copy is cached, it may be one of the last.

  bool operator==(const DatasetAdvice&) const = default;
};

// From a keeper: "become a primary". Answered by DatasetStatus, or by DeclineDataset.
struct KeepDataset {
  static constexpr std::uint32_t kKind = 223;
  DatasetKey key;
  DatasetNeed need{};
  std::uint8_t is_provisional = 0;
  DatasetRoom worst_room{};  // A node whose room is worse declines.
  std::array<std::uint8_t, 6> unused{};
};

// "I cannot become a primary", at once or after trying.
struct DeclineDataset {
  static constexpr std::uint32_t kKind = 234;
  DatasetKey key;
  DatasetRoom room{};  // kAmple if it has another reason.
  std::array<std::uint8_t, 7> unused{};
};

// From a keeper: "your copy seems not to be needed". It is only a hint. Items: the nodes that the
// keeper takes for primaries.
struct ReleaseDataset {
  static constexpr std::uint32_t kKind = 235;
  using Item = Address;
  DatasetKey key;
  std::uint64_t gives_up_a_rack = 0;  // None of them is in the holder's rack, and two share one.
};

struct HandoverQuestion {
  std::uint64_t handover = 0;  // A witness hashes its copy once for each.
  std::uint64_t number = 0;
  std::int64_t asked_ns = 0;  // By the asker's clock.
};

// "Have you a sound primary, which you are not about to give up?" Answered by Vouch.
struct AskToVouch {
  static constexpr std::uint32_t kKind = 236;
  DatasetKey key;
  HandoverQuestion question;
};

struct Vouch {
  static constexpr std::uint32_t kKind = 237;
  DatasetKey key;
  HandoverQuestion question;
  std::uint64_t is_given;
};

// Answered by DatasetForgotten.
struct ForgetDataset {
  static constexpr std::uint32_t kKind = 224;
  DatasetKey key;
  // Not zero: "Pin your record of this free until FreeSettled, however short of heap you become."
  std::uint64_t asks_for_pin = 0;
};

struct DatasetForgotten {
  static constexpr std::uint32_t kKind = 218;
  DatasetKey key;
  std::uint64_t declines_pin = 0;
};

// "Every member has heard of this free." If it is lost, the pin ends with --orphan-time.
struct FreeSettled {
  static constexpr std::uint32_t kKind = 219;
  DatasetKey key;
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

// Items: DatasetCopy messages.
struct DatasetList {
  static constexpr std::uint32_t kKind = 227;
  using Item = std::byte;
  Tag tag;
  std::uint64_t has_more = 0;
};

using DatasetPeerKinds =
    Kinds<DatasetStatus, DatasetPoll, DatasetAdvice, KeepDataset, ForgetDataset, ListDatasets,
          DatasetCopy, DatasetList, AskIfFreed, DeclineDataset, ReleaseDataset, AskToVouch, Vouch,
          DatasetForgotten, FreeSettled, AskForLeads, DatasetLeads>;

// Between a worker and its node.

// Answered by DatasetOpened, perhaps after a LoadDataset. The dataset is in use until Cancel.
// Items: the parts of its Shape, if this worker can load it. For a put's key, that makes it a put.
struct OpenDataset {
  static constexpr std::uint32_t kKind = 228;
  using Item = std::uint64_t;
  Tag tag;
  DatasetKey key;
  std::uint64_t unpacked_bytes = 0;
  std::uint64_t verify = 0;  // Not zero: a copy that is here already is hashed first.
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

// Answered by Done, with no items.
struct FreeDataset {
  static constexpr std::uint32_t kKind = 232;
  Tag tag;
  DatasetKey key;
};

// The put of this tag has raised, so its dataset must go even if the node has called it a success.
struct WithdrawPut {
  static constexpr std::uint32_t kKind = 238;
  Tag tag;
};

// A drain asks this again and again, under one tag. Answered by Undrained, which counts the copies
// that are yet to be confirmed elsewhere. Zero is final only if `is_all_else_gone`.
struct DrainDatasets {
  static constexpr std::uint32_t kKind = 239;
  Tag tag;
  std::uint64_t is_all_else_gone;
};

using DatasetRequestKinds =
    Kinds<OpenDataset, DatasetProgress, FreeDataset, ListDatasets, WithdrawPut, DrainDatasets>;
using DatasetReplyKinds = Kinds<LoadDataset, DatasetOpened, DatasetList>;

}  // namespace plasmid::wire
