// What the Core lends to each of its Workers and their requests.
#pragma once

#include <cstdint>

#include "core/owner_port.h"
#include "core/owner_request.h"
#include "core/request.h"
#include "owner/directory.h"

namespace plasmid {

// The sockets to workers, real or simulated.
class WorkerLinks {
 public:
  // Where to append messages.
  virtual Buffer& outbox(OwnerId worker) = 0;

 protected:
  ~WorkerLinks() = default;
};

// What all of a node's workers share.
struct WorkerTools {
  Context& context;
  Store& store;
  const SpillFile& spill_file;
  const Spiller& spiller;
  Restorer& restorer;
  Admission& admission;
  Transfer& transfer;
  WorkerLinks& links;
  Directory& resident;
  const StableMap<OwnerId, Worker>& workers;
  Map<std::uint64_t, OwnerRequest*> owner_requests{};
  std::uint64_t next_owner_request = 0;
  StableMap<PeerId, List<OwnerRequest>> requests_by_node{};
  StableMap<PeerId, List<HolderProbe>> holder_probes{};
  List<Deferred> deferred{};
  List<Deferred> throttles{};  // Flushed at every round, until they leave.
  List<Ticking> ticking{};
};

}  // namespace plasmid
