#include "wire/failure.h"

#include <fmt/core.h>

#include "base/units.h"

namespace plasmid {
namespace {

std::string_view explain_catalog(Cause cause) {
  switch (cause) {
    case Cause::kCatalogAway:
      return "it does not answer; check that `plasmid catalog` runs there, and read its log";
    case Cause::kCatalogOld:
      return "its directory is older than what a node has seen, or that node has followed an old "
             "one. Its log names the node. Restart the catalog with the latest directory, or if it "
             "has that, restart the node. Objects can still be read by their refs";
    case Cause::kCatalogOther:
      return "it is another cluster's, or its directory was made anew; restart it with this "
             "cluster's directory. Objects can still be read by their refs";
    case Cause::kCatalogRefuses:
      return "it refuses this node's secret, encryption or version; the node's log says which";
    case Cause::kCatalogEnded:
      return "this node's cluster was ended by `plasmid stop --all`";
    case Cause::kNotCatalog:
      return "that is a node which has not reached a catalog yet; give --join a catalog's address";
    case Cause::kNotJoined:
      return "it has not joined its cluster yet; check that the catalog in its --join runs";
    case Cause::kAlone:
      return "that node has no --join, so it is a cluster of one. Run `plasmid catalog --dir DIR "
             "--init` and `plasmid catalog --dir DIR --listen HOST:PORT`, and give every node "
             "--join HOST:PORT";
    default:
      return cause == Cause::kNone ? "no cause was given" : "a newer Plasmid would say why";
  }
}

std::string_view explain_handshake(Cause cause) {
  switch (cause) {
    case Cause::kWrongSecret:
      return "it has a different secret; give every node the same --secret-file";
    case Cause::kWrongVersion:
      return "it or its cluster speaks another protocol version; a release of Plasmid works only "
             "beside the one before it";
    case Cause::kWrongEncryption:
      return "it has the other setting of --encrypt, which is the default only beyond loopback; "
             "give every node --encrypt, or every node --no-encrypt";
    case Cause::kWrongName:
      return "the node there goes by another name; use its store.node, or set its --advertise";
    default:
      return explain_catalog(cause);
  }
}

}  // namespace

std::string_view explain(Cause cause) {
  switch (cause) {
    case Cause::kSilent:
    case Cause::kLate:
      return "it did not answer within the timeout";
    case Cause::kCutOff:
      return "no other member has answered it within the timeout; check its network";
    case Cause::kRefused:
      return "it cannot be connected to; check that a node is running there";
    case Cause::kUnreachable:
      return "it cannot be connected to; check the network, and that a node is running there";
    case Cause::kReset:
      return "the connection to it keeps breaking";
    case Cause::kNoDescriptors:
      return "this node has run out of file descriptors; raise its limit (ulimit -n)";
    case Cause::kEnded:
      return "it has closed its connection or exited, or its node was restarted";
    case Cause::kNoCopy:
      return "it no longer has a copy";
    case Cause::kNeverFits:
      return "the object is larger than its whole store; give it a larger --store";
    case Cause::kNoRoom:
      return "nothing made room within --full-timeout; free objects or release views there";
    case Cause::kWrongRef:
      return "its size or checksum differs from the object's";
    case Cause::kDraining:
      return "it is being drained or stopped; use another node, or undo a drain by hand with "
             "`plasmid drain --cancel` there";
    case Cause::kTooFewNodes:
      return "too few of its cluster's members answer";
    case Cause::kCrowded:
      return "it has little room to spare";
    case Cause::kFull:
    case Cause::kNotBooked:
      return "it has no room just now";
    case Cause::kOverQuota:
      return "its owner has used up its --quota there; free some of that owner's objects. The "
             "detached objects of all nodes, even of dead ones, count as one owner's";
    case Cause::kDiskFailed:
      return "it cannot read the copy in its --spill-dir: the disk hangs, or its log says why";
    case Cause::kOtherCluster:
      return "the node there is in another cluster; nodes share objects only if their --join names "
             "the same catalog";
    case Cause::kNoMember:
      return "the node there has not been admitted by the catalog, or has lost its name to another";
    case Cause::kForeignObject:
      return "no member that this cluster remembers has made it; free it in its own cluster";
    case Cause::kUnlisted:
      return "try again, or `plasmid remove` the nodes that will not return";
    default:
      return explain_handshake(cause);
  }
}

namespace {

// {0} is the object, {1} the node and {2} the cause.
std::string_view pattern(const Failure& failure) {
  if (failure.is_of_catalog()) return "object {0} needs the catalog at {1}: {2}";
  if (failure.cause == Cause::kTooFewNodes) return "object {0} could not be copied from {1}: {2}";
  if (failure.cause == Cause::kNotJoined) return "object {0} needs other nodes than {1}: {2}";
  if (failure.cause == Cause::kForeignObject) return "object {0} cannot be freed from {1}: {2}";
  if (failure.cause == Cause::kUnlisted)
    return "the holders of object {0} are unknown without {1}; {2}";
  switch (failure.code) {
    case ErrorCode::kObjectLost:
      return "object {0} has no copy that can be reached; of its holder {1}: {2}";
    case ErrorCode::kOwnerDied:
      return "object {0} has lost its owner on {1}: {2}. To have a result outlive its worker, put "
             "it with detached=True or into a job (see store.job), or adopt it while "
             "the worker lives";
    case ErrorCode::kObjectFreed:
      return "object {0} was freed, says its owner on {1}; put it again for a new ref";
    case ErrorCode::kObjectCorrupt:
      return "object {0} fails its checksum as held by {1}, and no other copy can be reached";
    case ErrorCode::kStoreFull:
      return "object {0} does not fit on {1}: {2}";
    case ErrorCode::kNodeUnreachable:
      return "object {0} could not be sent to {1}: {2}";
    case ErrorCode::kJobEnded:
      return "object {0} was not saved, since its job has ended";
    case ErrorCode::kCancelled:
      return "the push of object {0} to {1} was cancelled";
    default:
      return "the ref to object {0} was refused by {1}: {2}";
  }
}

}  // namespace

Error describe(const Failure& failure, const ObjectId& object) {
  return {failure.code, fmt::format(fmt::runtime(pattern(failure)), object.to_string(),
                                    failure.node.to_string(), explain(failure.cause))};
}

Error not_sent(const Failure& failure) {
  if (failure.cause == Cause::kForeignObject)
    return {failure.code, std::string(explain(failure.cause))};
  const char* what =
      failure.is_of_catalog() ? "this call needs the catalog at" : "nothing could be sent to";
  return {failure.code,
          fmt::format("{} {}: {}", what, failure.node.to_string(), explain(failure.cause))};
}

Error never_fits(std::uint64_t needed, std::string_view node, std::uint64_t capacity) {
  return {
      ErrorCode::kStoreFull,
      fmt::format("{} can never fit at once in the store of {}, which has {}; start the node "
                  "with a larger --store, or use smaller objects, or fewer at once (see stream)",
                  format_size(needed), node, format_size(capacity))};
}

}  // namespace plasmid
