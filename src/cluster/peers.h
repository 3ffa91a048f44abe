// The other nodes, as this one knows them. Each has a short name, its PeerId, which stays valid for
// as long as the node runs.
#pragma once

#include <deque>
#include <optional>

#include "base/containers.h"
#include "cluster/context.h"
#include "cluster/stagger.h"
#include "wire/frame.h"
#include "wire/handshake.h"
#include "wire/peer_messages.h"

namespace plasmid {

enum class PeerId : std::uint32_t {};
inline constexpr PeerId kSelf{0};

// A peer may have a second link, for the Detector's pings and for Questions, but no payload. That
// probe link has an id of its own, so the network treats it like any other link.
inline constexpr std::uint32_t kProbeLinkBit = 1U << 31U;
inline PeerId probe_link_to(PeerId peer) {
  return PeerId{static_cast<std::uint32_t>(peer) | kProbeLinkBit};
}
// A view link carries only the Membership's messages. One node dials it and the other knows it as a
// caller's link, which that node never dials. To the network both are probe links that stay open.
inline constexpr std::uint32_t kViewLinkBits = kProbeLinkBit | (1U << 29U);
inline constexpr std::uint32_t kCallerLinkBits = kViewLinkBits | (1U << 28U);
inline PeerId view_link_to(PeerId peer) {
  return PeerId{static_cast<std::uint32_t>(peer) | kViewLinkBits};
}
inline PeerId caller_link_from(PeerId peer) {
  return PeerId{static_cast<std::uint32_t>(peer) | kCallerLinkBits};
}
// A node's connection to a catalog, and that of a node which takes this one for a catalog.
inline constexpr std::uint32_t kCatalogLinkBits = kProbeLinkBit | (1U << 22U);
inline constexpr std::uint32_t kCatalogCallerBits = kCatalogLinkBits | (1U << 21U);
inline PeerId catalog_link_to(PeerId catalog) {
  return PeerId{static_cast<std::uint32_t>(catalog) | kCatalogLinkBits};
}
inline PeerId catalog_caller(PeerId peer) {
  return PeerId{static_cast<std::uint32_t>(peer) | kCatalogCallerBits};
}
// A stripe carries grants one way and their pieces the other. Its reader dials it. See Routes. The
// bits are the low ones of its Purpose. Stripe zero is the usual link.
inline constexpr std::uint32_t kStripeShift = 23;
inline constexpr std::uint32_t kStripeBits = 31U << kStripeShift;
inline PeerId stripe_from(PeerId holder, std::uint32_t stripe) {
  return PeerId{static_cast<std::uint32_t>(holder) | ((stripe << kStripeShift) & kStripeBits)};
}
inline PeerId stripe_to(PeerId reader, std::uint32_t stripe) {
  return stripe == 0
             ? reader
             : stripe_from(reader, static_cast<std::uint32_t>(wire::Purpose::kStripeOut) + stripe);
}
inline std::uint8_t stripe_of(PeerId link) {
  return (static_cast<std::uint32_t>(link) >> kStripeShift) & 15U;
}
inline bool is_stripe(PeerId link) { return stripe_of(link) != 0; }
inline bool is_stripe_out(PeerId link) {
  return is_stripe(link) && link == stripe_to(link, stripe_of(link));
}
inline PeerId peer_at(PeerId link) {
  return PeerId{static_cast<std::uint32_t>(link) &
                ~(kCallerLinkBits | kCatalogCallerBits | kStripeBits)};
}
inline bool is_view_link(PeerId link) { return link == view_link_to(link); }
inline bool is_caller_link(PeerId link) { return link == caller_link_from(link); }
inline bool is_catalog_link(PeerId link) { return link == catalog_link_to(link); }
inline bool is_catalog_caller(PeerId link) { return link == catalog_caller(link); }
inline bool is_probe_link(PeerId link) { return link != peer_at(link); }

inline bool is_dialed_by_peer(PeerId link) {
  return is_caller_link(link) || is_catalog_caller(link) || is_stripe_out(link);
}
// Whether its handshake tells the Detector anything.
inline bool proves_life(PeerId link) { return !is_stripe(link) && !is_catalog_link(link); }

inline wire::Purpose purpose_of(PeerId link) {
  if (is_stripe(link)) {
    const auto base = is_stripe_out(link) ? wire::Purpose::kStripeOut : wire::Purpose::kStripeIn;
    return static_cast<wire::Purpose>(static_cast<int>(base) + stripe_of(link));
  }
  if (is_view_link(link))
    return is_caller_link(link) ? wire::Purpose::kCaller : wire::Purpose::kView;
  if (is_catalog_link(link))
    return is_catalog_caller(link) ? wire::Purpose::kCatalogCaller : wire::Purpose::kCatalog;
  return is_probe_link(link) ? wire::Purpose::kProbes : wire::Purpose::kUsual;
}
inline PeerId link_with(wire::Purpose purpose, PeerId peer) {
  if (is_stripe(purpose, wire::Purpose::kStripeIn) || is_stripe(purpose, wire::Purpose::kStripeOut))
    return stripe_from(peer, static_cast<std::uint32_t>(purpose));
  if (purpose == wire::Purpose::kCatalog) return catalog_link_to(peer);
  if (purpose == wire::Purpose::kCatalogCaller) return catalog_caller(peer);
  if (purpose == wire::Purpose::kCaller) return caller_link_from(peer);
  if (purpose == wire::Purpose::kView) return view_link_to(peer);
  return purpose == wire::Purpose::kProbes ? probe_link_to(peer) : peer;
}

// The network, real or simulated. All that is sent on a link arrives in order, up to a reset, which
// both ends come to hear of. None of these calls back.
class Links {
 public:
  // Where to append messages. Connects if there is no link.
  virtual Buffer& outbox(PeerId link) = 0;
  // Sends the store's bytes at `offset`. They stay pinned until acknowledged or reset, or if the
  // piece needs no Ack, until Channel::mark_sent().
  virtual void send_piece(PeerId peer, wire::Piece piece, std::uint64_t offset) = 0;
  // A piece that is shorter than this is copied as it is sent. Others may be sent by reference.
  virtual std::uint64_t copies_below() const { return 0; }
  // The bytes of messages that the link's socket has not taken.
  virtual std::size_t backlog_of(PeerId /*link*/) { return 0; }
  // Whether the peer's kernel has acknowledged all that the link's socket has taken.
  virtual bool has_delivered_all(PeerId /*link*/) { return true; }
  // Forgets the link and all that waits on it, without reporting a reset.
  virtual void disconnect(PeerId link) = 0;
  // Returns once no other thread is writing this peer's payload to the store. Its next read will
  // ask the Receiver again where that belongs.
  virtual void finish_reading(PeerId /*peer*/) {}
  // The far end's newest protocol, or the oldest possible while there is no connection. A kind of
  // message that is newer must not be sent.
  virtual std::uint16_t protocol_of(PeerId /*link*/) const { return wire::kProtocolVersion; }
  // Whether the far end dialed the link's connection, so that its name rests on its own word.
  virtual bool was_accepted(PeerId /*link*/) const { return false; }
  // Whether a peer's dial to this node's name has led here, and that is still proof. See NameProof.
  virtual bool was_dialed() const { return true; }
  // Whether the link's path is short, and yet the peer's kernel has stopped acknowledging what is
  // sent on it. That is a cut or a connection that a firewall has forgotten, and never a pause.
  virtual bool is_unacknowledged(PeerId /*link*/) const { return false; }
  // Whether the peer's kernel has yet to accept a dial of the link.
  virtual bool is_unopened(PeerId /*link*/) { return false; }
  // Has the kernels exchange frequent keepalives on the peer's present and future connections. A
  // cut then shows as above though nothing is sent, and neither process is woken until it does.
  virtual void keep_alive(PeerId /*peer*/, bool /*is_wanted*/) {}
  // Whether they break a connection that is cut within half a timeout.
  virtual bool are_keepalives_prompt() const { return true; }
  // Whether the connection that has just ended got large packets through to the peer.
  virtual bool has_passed_large_packets(PeerId /*link*/) const { return false; }
  // Whether TCP finds the round trip long, or has seen loss from the peer since the last call.
  // If not, a late answer was held up by a process at one end, and not by the network.
  virtual bool take_path_trouble(PeerId /*link*/) { return true; }

 protected:
  ~Links() = default;
};

class Peers {
 public:
  // While one exists, pieces are on their way to or from the peer, so something will soon be sent
  // to it anyway.
  class Exchange {
   public:
    Exchange(Peers& peers, PeerId id) : peers_(peers), id_(id) { ++peers.at(id).exchanges; }
    Exchange(const Exchange&) = delete;
    Exchange& operator=(const Exchange&) = delete;
    ~Exchange() {
      if (--peers_.at(id_).exchanges == 0) peers_.send_held(id_);
    }

   private:
    Peers& peers_;
    PeerId id_;
  };

  Peers(const Context& context, Links& links) : context_(context), links_(links) {
    set_rack(id_of(context.settings.self), context.settings.rack);
  }

  PeerId id_of(const Address& address) {
    const auto [entry, is_new] = ids_.try_emplace(address, static_cast<PeerId>(peers_.size()));
    if (is_new) peers_.push_back({address});
    return entry->second;
  }
  std::optional<PeerId> find(const Address& address) const {
    const auto found = ids_.find(address);
    return found == ids_.end() ? std::nullopt : std::optional(found->second);
  }
  std::size_t count() const { return peers_.size(); }  // Ids count up from kSelf.
  const Address& address(PeerId link) const { return at(peer_at(link)).address; }

  wire::Rack rack(PeerId id) const { return at(id).rack; }
  void set_rack(PeerId id, wire::Rack rack) { at(id).rack = rack; }
  // As its latest word about a copy had it.
  std::optional<std::uint64_t>& incarnation(PeerId id) { return at(id).incarnation; }

  // A peer that has lately scattered to this node is probably still filling its own link. So is
  // this node, if it has lately scattered to any.
  void note_scatter(PeerId id) { at(id).scattered_at = context_.now; }
  bool is_scattering(PeerId id) const {
    return at(id).scattered_at > context_.now - context_.settings.timeout;
  }

  void send_encoded(PeerId link, Bytes messages) { extend(outbox(link), messages); }
  template <class M>
  void send(PeerId link, const M& message) {
    wire::append(outbox(link), message);
  }
  template <wire::HasItems M>
  void send(PeerId link, const M& message, std::span<const typename M::Item> items) {
    wire::append(outbox(link), message, items);
  }
  // For a message that is not worth a packet of its own. During an Exchange it is held back, and
  // goes with the next message or piece.
  template <wire::HasItems M>
  void send_soon(PeerId id, const M& message, std::span<const typename M::Item> items) {
    wire::append(is_exchanging(id) ? held_[id] : outbox(id), message, items);
  }
  // The same at any time. The caller must know that something will follow, if that matters.
  template <class M>
  void send_with_next(PeerId id, const M& message) {
    wire::append(id == kSelf ? to_self_ : wire::with_room(held_[id]), message);
  }
  void send_piece(PeerId id, wire::Piece piece, std::uint64_t offset) {
    send_held(id);
    links_.send_piece(id, piece, offset);
  }
  // What `send` sends is routine, and may wait for its turn in the Stagger. It goes sooner with any
  // other message on its link.
  template <class Send>
  void send_staggered(Send send) {
    flush();  // After a long round, the last tick's messages may still be waiting.
    is_staggering_ = true;
    send();
    is_staggering_ = false;
    staggered_.clear();
    stagger_.begin(context_.now, context_.length_of(1) / 2);
    flush();
  }
  void flush() {
    stagger_.release(context_.now, [this](PeerId link) { send_held(link); });
  }
  Time deadline() const { return stagger_.deadline(); }
  Links& links() { return links_; }

  bool is_exchanging(PeerId id) const { return at(id).exchanges > 0; }
  void on_reset(PeerId link) { held_.erase(link); }

  // A node is its own peer too, so that no sender needs a special case for local owners.
  Buffer take_sent_to_self() { return std::exchange(to_self_, {}); }
  bool has_sent_to_self() const { return !to_self_.empty(); }

 private:
  struct Peer {
    Address address;
    wire::Rack rack{};
    std::uint32_t exchanges = 0;
    std::optional<std::uint64_t> incarnation{};
    Time scattered_at = Time::min();
  };

  Peer& at(PeerId id) { return peers_[static_cast<std::size_t>(id)]; }
  const Peer& at(PeerId id) const { return peers_[static_cast<std::size_t>(id)]; }

  Buffer& outbox(PeerId link) {
    if (link == kSelf) return to_self_;
    if (is_staggering_) {
      if (staggered_.insert(link).second) stagger_.add(link);
      return held_[link];
    }
    send_held(link);
    return links_.outbox(link);
  }

  void send_held(PeerId link) {
    if (is_stripe(link)) send_held(peer_at(link));  // The usual link may carry nothing else.
    const auto held = held_.find(link);
    if (held == held_.end()) return;
    extend(links_.outbox(link), held->second);
    held_.erase(held);
  }

  const Context& context_;
  Links& links_;
  std::deque<Peer> peers_;
  Map<Address, PeerId> ids_;
  Buffer to_self_;
  Map<PeerId, Buffer> held_;  // By link. These messages go ahead of whatever is sent next.
  Stagger<PeerId> stagger_;
  Set<PeerId> staggered_;  // By the present send_staggered().
  bool is_staggering_ = false;
};

}  // namespace plasmid
