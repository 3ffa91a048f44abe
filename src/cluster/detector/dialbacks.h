// Makes sure that a node keeps nothing for others under a name that leads to another node.
//
// A connection serves both ways, and its dialer's name is only the dialer's word. So a second node
// with a copied name would be given primaries that readers then look for on the first. A node has
// proof of its name when a peer's dial has reached it. If it is asked to keep a copy or to vouch
// for one without that proof, it has the asker dial back.
#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "cluster/peers.h"

namespace plasmid {

// An address can be given to another machine while its node runs on. That breaks the connections
// that were dialed to it, so the proof lasts only while one is open, and for a while after.
class NameProof {
 public:
  explicit NameProof(Duration timeout) : lasts_(kTimeouts * timeout) {}

  void on_dialed(Time now) { until_ = now + lasts_; }
  // For a connection that a peer has dialed. A spare says nothing, so its end would go unnoticed.
  void on_opened(PeerId link) {
    if (!is_spare_link(link)) open_.insert(link);
  }
  void on_closed(PeerId link, Time now) {
    if (open_.erase(link) > 0) on_dialed(now);
  }
  bool holds(Time now) const { return !open_.empty() || now < until_; }

 private:
  static constexpr int kTimeouts = 6;  // Longer than a transfer waits on connections that break.

  Duration lasts_;
  Time until_ = Time::min();
  Set<PeerId> open_;
};

class Dialbacks {
 public:
  struct Held {
    PeerId from;
    std::uint32_t kind;
    Buffer body;
    Ticks since;
  };

  Dialbacks(const Context& context, Peers& peers) : context_(context), peers_(peers) {}

  // Whether this node may act as a holder for that peer. If not, the peer is asked to dial back.
  bool may_hold_for(PeerId peer);
  void ask(PeerId link);
  bool has_proof() const { return peers_.links().was_dialed(); }
  // Whether a ref with this node's name may be another machine's, as behind NAT, and not from an
  // earlier life. The first proof settles that for good.
  bool doubts_name() const { return context_.settings.may_share_name && !had_proof_; }

  // Word that a peer's dial of the name has reached another node. See NameCheck.
  std::optional<wire::NameTaken> take_namesake() { return std::exchange(namesake_, {}); }
  void on_name_taken(const wire::NameTaken& news) {
    if (news.incarnation == context_.settings.incarnation) namesake_ = news;
  }

  // For a message that its sender repeats. It is kept for as long as a dial should take.
  void hold(PeerId from, const wire::Message& message);
  // Those that may now be acted on.
  std::vector<Held> take_held() {
    if (!has_proof()) return {};
    had_proof_ = true;
    return std::exchange(held_, {});
  }

  // At the other end. is_misled() is true if the answer to the dial is not from the node that asked
  // for it, which is then told so.
  void expect(PeerId link, std::uint64_t incarnation);
  bool checks_a_name_on(PeerId link) const {
    return is_probe_link(link) && callers_.contains(peer_at(link)) &&
           !peers_.links().was_accepted(link);
  }
  bool is_misled(PeerId link, const wire::NodePong& pong);

  void tick();
  bool idle() const { return asked_.empty() && held_.empty(); }

 private:
  struct Caller {
    std::uint64_t incarnation = 0;
    Time since;
    PeerId link{};  // On which it asked.
  };

  const Context& context_;
  Peers& peers_;
  bool had_proof_ = false;
  std::optional<wire::NameTaken> namesake_;
  Set<PeerId> asked_;  // Since the last tick.
  std::vector<Held> held_;
  Map<PeerId, Caller> callers_;  // Those that have asked to be dialed back.
};

}  // namespace plasmid
