// The other nodes, as all conversations about jobs see them: who is there to be asked, and when a
// message that has had no answer must be sent again.
#pragma once

#include <cstdint>
#include <vector>

#include "catalog/client.h"
#include "jobs/permits.h"
#include "jobs/uncounted.h"
#include "ownership/holder/shares.h"
#include "requests/worker.h"
#include "wire/job_messages.h"

namespace plasmid::jobs {

// What a node has confirmed holds only for its present life.
struct Life {
  PeerId node{};
  std::uint64_t incarnation = 0;  // Zero if the view does not have it.

  auto operator<=>(const Life&) const = default;
};

class Cluster {
 public:
  Cluster(WorkerTools& of, catalog::Client& client) : tools(of), catalog(client) {}

  wire::Tag next_tag() { return tools.next_owner_request++; }
  Life life_of(PeerId node) const {
    const membership::Member* member = roster.view().find(peers.address(node));
    return {node, member == nullptr || node == kSelf ? 0 : member->record.incarnation};
  }
  bool is_absent(PeerId node) const { return shares.is_absent(peers.address(node)); }
  bool is_suspect(PeerId node) const {
    const membership::Member* member = roster.view().find(peers.address(node));
    return member != nullptr && member->is_suspect();
  }
  bool is_present(const Life& life) const {
    return !is_absent(life.node) && life == life_of(life.node);
  }
  membership::Membership& membership() const { return tools.transfer.roster().membership(); }
  bool is_caught_up() const { return roster.membership().is_caught_up(); }
  // The members that are neither down nor gone, this node among them.
  std::vector<PeerId> present() {
    std::vector<PeerId> nodes{kSelf};
    for (const Address& node : roster.everyone()) {
      if (node != context.settings.self && !roster.is_absent(node))
        nodes.push_back(peers.id_of(node));
    }
    return nodes;
  }

  void on_reset(PeerId node) { reset_at_[node] = context.now; }
  bool must_repeat(PeerId node, Time sent) {
    const Time* reset = find_in(reset_at_, node);
    return (reset != nullptr && *reset >= sent) || sent <= context.now - context.settings.timeout;
  }

  WorkerTools& tools;
  catalog::Client& catalog;
  Context& context = tools.context;
  Store& store = tools.store;
  Peers& peers = tools.transfer.peers();
  const Roster& roster = tools.transfer.roster();
  plasmid::Shares& shares = roster.shares();
  Permits permits{context, tools.heap};
  Uncounted uncounted{tools.lacking};

 private:
  Map<PeerId, Time> reset_at_;
};

// Lists and counts are not kept waiting for longer by a long --timeout.
inline Duration brief_timeout(const Settings& settings) {
  return std::min<Duration>(settings.timeout, std::chrono::seconds(10));
}

// Long times are counted in rounds, so many of which make up --orphan-time.
inline constexpr int kRoundsInOrphanTime = 8;

inline Duration round_length(const Settings& settings) {
  return std::max(settings.orphan_time, settings.timeout) / kRoundsInOrphanTime;
}

}  // namespace plasmid::jobs
