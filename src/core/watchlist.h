// Counts the silence of the owners and nodes that a long call will come to need, from the start of
// that call. If several of them fail together, they cost the call one timeout, and not one each.
#pragma once

#include <map>
#include <vector>

#include "transfer/transfer.h"
#include "wire/worker_messages.h"

namespace plasmid {

class Watchlist {
 public:
  explicit Watchlist(Transfer& transfer) : transfer_(transfer), since_(transfer.context.ticks) {}

  Ticks since() const { return since_; }

  void add_node(const Address& node) {
    if (nodes_.size() == wire::kMostNodes) return;
    const PeerId peer = transfer_.peers.id_of(node);
    nodes_.try_emplace(peer, transfer_.peers, peer);
  }

  void add_object(const Ref& ref) {
    add_node(ref.home);
    owners_.try_emplace(ref.id.owner, transfer_.leases, ref);
  }

  // Adds those that have been given up on, and watches them no longer.
  void take_failed_nodes(std::vector<PeerId>& failed) {
    if (!transfer_.context.has_waited_out(since_)) return;
    std::erase_if(nodes_, [&](const auto& entry) {
      const bool has_failed = transfer_.peers.is_given_up(entry.first);
      if (has_failed) failed.push_back(entry.first);
      return has_failed;
    });
  }

 private:
  class Owner final : OwnerWatch {
   public:
    Owner(Leases& leases, const Ref& ref) { leases.watch(*this, ref.id.owner, ref.owner_node); }

   private:
    void on_owner_lost(const Failure& /*failure*/) override {}
    bool on_owner_silent(const Failure& /*failure*/) override { return true; }
  };

  Transfer& transfer_;
  Ticks since_;
  std::map<PeerId, Peers::Watch> nodes_;
  std::map<OwnerId, Owner> owners_;
};

}  // namespace plasmid
