// The other nodes, as this one knows them. It gives each a short name, its PeerId, sends messages
// to them, and counts how long each has been silent. A peer is watched only while something waits
// for it, so idle nodes say nothing to each other. An id stays valid for as long as the node runs.
#pragma once

#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

#include "base/list.h"
#include "base/map.h"
#include "transfer/silence.h"
#include "wire/codec.h"
#include "wire/failure.h"
#include "wire/frame.h"

namespace plasmid {

enum class PeerId : std::uint32_t {};
inline constexpr PeerId kSelf{0};

// The network, real or simulated. All that is sent to a peer arrives in order, up to a reset,
// which both ends come to hear of. None of these calls back.
class Links {
 public:
  // Where to append messages. Connects if there is no link.
  virtual Buffer& outbox(PeerId peer) = 0;
  // Sends the store's bytes at `offset`. They stay pinned until acknowledged or reset.
  virtual void send_piece(PeerId peer, wire::Piece piece, std::uint64_t offset) = 0;
  // Forgets the link and all that waits on it, without reporting a reset.
  virtual void disconnect(PeerId peer) = 0;
  // Returns once no other thread is writing this peer's payload to the store. Its next read will
  // ask the Receiver again where that belongs.
  virtual void finish_reading(PeerId /*peer*/) {}

 protected:
  ~Links() = default;
};

class Peers {
  struct Peer : ListHook<Peer> {
    Peer(const Context& context, PeerId number, const Address& at)
        : id(number), address(at), silence(context) {}

    PeerId id;
    Address address;
    std::uint32_t watches = 0;
    std::uint32_t waits = 0;
    Buffer held;  // To go with whatever is sent next.
    std::uint32_t exchanges = 0;
    Silence silence;
    Ticks heard = 0;
    std::uint64_t pings = 0;
    std::uint64_t pongs = 0;
    bool is_mid_piece = false;  // Payload has come since the last tick, but not all of its piece.
    bool is_dial_put_off = false;
    Cause trouble = Cause::kSilent;  // How its link last failed, unless it was heard since.
  };

 public:
  // While one exists, the peer is watched.
  class Watch {
   public:
    Watch(Peers& peers, PeerId id) : peer_(peers.at(id)) {
      ++peer_.watches;
      if (id != kSelf) enlist(peers.watched_, peer_);
    }
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;
    ~Watch() { --peer_.watches; }

   protected:
    Peer& peer_;
  };

  // A Watch that also needs the peer's link, which is therefore not closed when descriptors run
  // short.
  class Wait : Watch {
   public:
    Wait(Peers& peers, PeerId id) : Watch(peers, id) { ++peer_.waits; }
    ~Wait() { --peer_.waits; }
  };

  // Pieces are on their way to or from the peer, so something will soon be sent to it anyway.
  class Exchange {
   public:
    Exchange(Peers& peers, PeerId id) : peers_(peers), wait_(peers, id), peer_(peers.at(id)) {
      ++peer_.exchanges;
    }
    ~Exchange() {
      if (--peer_.exchanges == 0 && !peer_.held.empty()) peers_.outbox(peer_.id);
    }

   private:
    Peers& peers_;
    Wait wait_;
    Peer& peer_;
  };

  Peers(const Context& context, Links& links);

  PeerId id_of(const Address& address);
  std::size_t count() const { return peers_.size(); }  // Ids count up from kSelf.
  const Address& address(PeerId id) const { return at(id).address; }

  template <class M>
  void send(PeerId id, const M& message) {
    wire::append(outbox(id), message);
  }
  template <wire::HasItems M>
  void send(PeerId id, const M& message, std::span<const typename M::Item> items) {
    wire::append(outbox(id), message, items);
  }
  void send_piece(PeerId id, wire::Piece piece, std::uint64_t offset);
  Links& links() { return links_; }

  // For news that is not worth a packet of its own: during an Exchange, it waits for the next.
  template <wire::HasItems M>
  void send_soon(PeerId id, const M& message, std::span<const typename M::Item> items) {
    wire::append(at(id).exchanges > 0 ? at(id).held : outbox(id), message, items);
  }

  // A node is its own peer too, so that nothing else has a case for it.
  Buffer take_sent_to_self() { return std::exchange(to_self_, {}); }
  bool has_sent_to_self() const { return !to_self_.empty(); }

  // Only answers count, and Silence says for how much.
  void on_heard(PeerId id);
  void on_proof(PeerId id, Time asked) { at(id).silence.on_proof(asked); }
  void on_reply(PeerId id, Time asked);  // One that the peer may also have sent unasked.
  void on_fragment(PeerId id) { at(id).silence.on_fragment(); }
  void on_payload(PeerId id);
  void on_piece(PeerId id, Time granted);
  void on_connected(PeerId id, Ticks handshake_age);
  void on_pong(PeerId id);
  void on_reset(PeerId id, Cause cause);

  // This node has yet to get round to calling the peer, which is no silence of the peer's.
  void set_dial_put_off(PeerId id, bool is) { at(id).is_dial_put_off = is; }
  bool is_dial_put_off(PeerId id) const { return at(id).is_dial_put_off; }

  // Returns the ping's number.
  std::uint64_t ping(PeerId id);
  std::uint64_t next_ping(PeerId id) const { return at(id).pings + 1; }
  std::uint64_t last_ponged(PeerId id) const { return at(id).pongs; }
  bool has_ponged(PeerId id, std::uint64_t ping) const { return last_ponged(id) >= ping; }

  // Counts silence. Returns the watched peers that are doubted.
  std::vector<PeerId> tick();
  // At each tick, but last: a ping that has just gone with a question to an owner serves for both.
  void ask_the_quiet();
  bool idle() const { return watched_.empty(); }

  bool is_awaited(PeerId id) const { return at(id).waits > 0; }
  bool holds_credit(PeerId id) const { return at(id).exchanges > 0; }
  Ticks silence(PeerId id) const { return at(id).silence.length(); }
  const Silence& link_to(PeerId id) const { return at(id).silence; }
  // For how long messages to or from it have been queued behind others.
  Ticks lag(PeerId id) const { return at(id).silence.lag(); }

  // If they are not behind payload, they are behind answers to others. A crowd must then ask less
  // often, or its questions could come faster than they can be answered.
  Ticks backoff(PeerId id) const { return holds_credit(id) ? 0 : std::min(lag(id), kDoubtAfter); }

  // Each implies those before it.
  bool is_doubted(PeerId id) const { return silence(id) >= kDoubtAfter || is_suspect(id); }
  bool is_suspect(PeerId id) const;
  bool is_given_up(PeerId id) const { return silence(id) >= kSilentAfter; }

  // Blames a peer that does not answer.
  Failure failure(ErrorCode code, PeerId id) const { return {code, at(id).trouble, address(id)}; }

 private:
  Peer& at(PeerId id) { return peers_[static_cast<std::size_t>(id)]; }
  const Peer& at(PeerId id) const { return peers_[static_cast<std::size_t>(id)]; }
  Buffer& outbox(PeerId id);

  const Context& context_;
  Links& links_;
  std::deque<Peer> peers_;
  Map<Address, PeerId> ids_;
  List<Peer> watched_;
  Buffer to_self_;
};

}  // namespace plasmid
