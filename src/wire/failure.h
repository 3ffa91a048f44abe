// Failures in the compact form in which nodes keep and send them, and the way from there to an
// Error in words.
#pragma once

#include <cstdint>

#include "plasmid/address.h"
#include "plasmid/error.h"
#include "plasmid/ref.h"

namespace plasmid {

// A later release may send causes that this one has no name for.
enum class Cause : std::uint8_t {
  kNone,
  kSilent,
  kRefused,  // connect() gave ECONNREFUSED: the machine answers, and nothing listens on the port.
  kReset,
  kWrongSecret,
  kWrongVersion,
  kWrongName,
  kNoDescriptors,
  kEnded,
  kNoCopy,
  kNeverFits,
  kNoRoom,
  kWrongRef,
  kDraining,
  kTooFewNodes,
  kCrowded,
  kOverQuota,
  kDiskFailed,
  kUnreachable,  // A dial failed in another way, which says nothing of whether the node runs.
  kWrongEncryption,
  kFull,  // As kCrowded, but the object would not fit at all just now.
  kOtherCluster,
  kNotBooked,  // The node has no room to spare, and the call has booked none there.
  kNotJoined,
  kUnlisted,  // A list of holders may be short without that node.
  kCatalogAway,
  kCatalogOld,    // Its history lacks what some node has seen.
  kCatalogOther,  // It is another cluster's.
  kCatalogEnded,  // This node's cluster was stopped, and the catalog has begun another.
  kNotCatalog,    // A member, which passes on the catalogs that it knows.
  kAlone,         // A node without --join.
  kNoMember,      // The node that was dialed has not joined, or has lost its name.
  kForeignObject,
  kLate,            // Only advice, to go to another node. See Lateness.
  kCutOff,          // No member answers the node that is named, so the fault is probably its own.
  kCatalogRefuses,  // In the handshake.
};

// Why something did not work for one object, small enough to send for each of thousands. The
// default value means that it did work.
struct Failure {
  ErrorCode code{};
  Cause cause{};
  Address node{};  // Where the trouble is.
  // From a scatter's full destination: the fewest granules that would not fit there. Zero if
  // unknown.
  std::uint32_t too_large = 0;

  explicit operator bool() const { return code != ErrorCode{}; }

  bool is_of_catalog() const {
    return (cause >= Cause::kCatalogAway && cause <= Cause::kAlone) ||
           cause == Cause::kCatalogRefuses;
  }

  // The node could not be heard from, which proves nothing about its copies.
  bool is_silence() const {
    return cause == Cause::kSilent || cause == Cause::kRefused || cause == Cause::kReset ||
           cause == Cause::kUnreachable || cause == Cause::kOtherCluster ||
           cause == Cause::kNoMember;
  }
};

// In words, with what to do about it where there is something.
std::string_view explain(Cause cause);
Error describe(const Failure& failure, const ObjectId& object);
// For objects that have no ids yet.
Error not_sent(const Failure& failure);
Error never_fits(std::uint64_t needed, std::string_view node, std::uint64_t capacity);

}  // namespace plasmid
