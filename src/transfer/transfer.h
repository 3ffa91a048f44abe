// Joins up the store and all the parts of a node that decide about other nodes. It passes each
// event to the part that owns the state concerned. docs/architecture.md has a map of the parts.
#pragma once

#include <cstdint>

#include "store/admission.h"
#include "store/restorer.h"
#include "store/store.h"
#include "transfer/arrivals.h"
#include "transfer/budget.h"
#include "transfer/fetcher.h"
#include "transfer/leases.h"
#include "transfer/lobby.h"
#include "transfer/peers.h"
#include "transfer/pongs.h"
#include "transfer/push_queues.h"
#include "transfer/receiver.h"
#include "transfer/sender.h"
#include "transfer/swarm/seats.h"

namespace plasmid {

struct Transfer {
  Transfer(const Settings& settings, MutableBytes memory, Links& links, Disk* disk);

  // Takes wire::TransferKinds, and what owners say to a holder. False for a breach of the protocol.
  bool on_message(PeerId peer, const wire::Message& message);

  // The link has gone, and all that was on its way with it.
  void on_reset(PeerId peer, Cause cause);

  void drop_freed(OwnerId owner, std::span<const std::uint64_t> numbers);

  // Hashes a block again, and drops the copy if that fails. Nobody else's word destroys a copy.
  void audit(const wire::Audit& request);

  // Returns the peers whose links it has disconnected, for on_reset().
  std::vector<PeerId> tick();
  bool needs_ticks() const;

  // Acts on the events since the last call. True if that has made more work.
  bool flush();
  Time deadline() const;

  // How long peers' messages may be left to pile up, so that one waking handles several.
  Duration time_to_spare() const { return rests.length(greatest_pace().longest_wait); }

  // In the order in which they depend on each other.
  Context context;
  Store store;
  SpillFile spill_file;
  Spiller spiller;
  Restorer restorer;
  Admission admission;
  Peers peers;
  Pongs pongs;
  Budget budget;
  Rests rests;
  Leases leases;
  SpillBuffers spill_buffers;
  Receiver receiver;
  Referrals referrals;
  Sender sender;
  Lobby lobby;
  Seats seats;
  Fetcher fetcher;
  PushQueues pushes;
  Arrivals arrivals;

 private:
  bool on_peer_message(PeerId peer, const wire::Message& message);
  bool on_owner_message(PeerId peer, const wire::Message& message);
  void on_watch(PeerId peer, const ObjectId& id);
  void admit_watchers();
  void answer_watch(PeerId peer, const ObjectId& id);
  bool needs_reset(PeerId peer) const;
  Window::Pace greatest_pace() const;
};

}  // namespace plasmid
