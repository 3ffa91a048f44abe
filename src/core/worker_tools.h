// What the Core lends to each of its Workers and their requests.
#pragma once

#include <cstdint>

#include "core/request.h"
#include "owner/directory.h"

namespace plasmid {

class OwnerRequest;

// The sockets to workers, real or simulated.
class WorkerLinks {
 public:
  // Where to append messages.
  virtual Buffer& outbox(OwnerId worker) = 0;
  // The descriptor of the file at `offset`. False if it was not sent.
  virtual bool send_file(OwnerId worker, std::uint64_t offset, bool writable) = 0;

 protected:
  ~WorkerLinks() = default;
};

// What all of a node's workers share.
struct WorkerTools {
  Transfer& transfer;
  WorkerLinks& links;
  Directory& resident;
  const StableMap<OwnerId, Worker>& workers;
  Map<std::uint64_t, OwnerRequest*> owner_requests{};
  std::uint64_t next_owner_request = 0;
  List<Deferred> deferred{};
  List<Deferred> throttles{};  // Flushed at every round, until they leave.
  List<Ticking> ticking{};
};

}  // namespace plasmid
