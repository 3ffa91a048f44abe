// All of a node's fetches. An object has at most one, however many readers and pushes want it. The
// Fetcher picks the kind of each fetch, passes events on to it, and destroys it once it has ended.
#pragma once

#include <cstdint>
#include <memory>

#include "base/pool.h"
#include "transfer/scout.h"
#include "transfer/small_download.h"

namespace plasmid {

class Fetcher {
 public:
  Fetcher(const Swarm::Tools& tools, Store& store, Leases& leases) : tools_{tools, store, leases} {}

  // Starts to fill `copy` from `holder`, or joins the fetch that is filling it.
  // REQUIRES: the copy is arriving, and is not dropped.
  void fetch(const Ref& ref, const Pin& copy, const Address& holder, Lane lane, FetchWaiter& waiter,
             Ticks since);
  // Joins the fetch without taking its bytes, or starts a scout.
  // REQUIRES: the store has no whole copy.
  void scout(const Ref& ref, FetchWaiter& waiter, Ticks since);

  // Neither of these finds a fetch that has ended.
  Download* find(const ObjectId& id) const;
  Fetch* find_fetch_or_scout(const ObjectId& id) const;

  // `checksum` is of the bytes that were put at Receiver::place_of(), if there was such a place.
  void on_piece(PeerId peer, const wire::Piece& piece, std::uint64_t checksum);

  void on_doubted(PeerId peer);
  void on_reset(PeerId peer);
  void tick();

  // Gives up the fetches that nobody waits for, and forgets those that have ended.
  void flush();
  bool is_flushed() const { return tools_.finished.empty(); }
  std::size_t fetches() const { return fetches_.size(); }

 private:
  std::unique_ptr<Fetch> make_download(const Ref& ref, const Pin& copy, Lane lane);
  std::unique_ptr<Fetch> make_scout(const Ref& ref);
  void turn_into_scout(Fetch& fetch);

  template <class Visit>
  void for_each_source(PeerId peer, Visit visit) {
    if (List<Source>* sources = find_stable(tools_.sources_by_peer, peer)) {
      for_each_member(*sources, visit);
    }
  }

  FetchTools tools_;
  Pool<SmallDownload> small_downloads_;
  Pool<Scout> scouts_;
  Map<ObjectId, std::unique_ptr<Fetch>> fetches_;
};

}  // namespace plasmid
