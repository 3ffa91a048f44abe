// Grants ranges to peers as the budget allows, and knows where each piece belongs when it comes.
// No payload arrives without a grant or Credits from here, which is what bounds a gather from any
// number of senders.
#pragma once

#include <array>
#include <optional>

#include "base/containers.h"
#include "cluster/detector/detector.h"
#include "transfer/flow/budget.h"
#include "transfer/flow/congestion_window.h"
#include "transfer/flow/credits.h"
#include "transfer/flow/routes.h"

namespace plasmid {

class Receiver {
 public:
  Receiver(const Context& context, Peers& peers, Detector& detector, const Shares& shares,
           Budget& budget);

  void queue(Want& want);
  // From grant to landing, lately, for the peer and lane of this want. Zero if none has landed.
  Duration latency_of(const Want& want) const;
  const Window& window(Lane lane) const { return windows_[static_cast<std::size_t>(lane)]; }

  // For an offer with bytes. They are for what `want` chooses next, or without a want, for nothing.
  // These two return false for a breach of the protocol.
  bool expect(PeerId peer, const Ref& ref, Want* want);
  bool on_credited(PeerId peer, const wire::Credited& said);
  void note_lack_of_credit(PeerId peer, std::uint64_t size);

  // See Routes::match().
  bool match(PeerId link, std::span<const wire::Piece> pieces);
  // These three REQUIRE that a piece was matched. `checksum` is of the bytes at place_of().
  std::optional<Extent> place_of(PeerId link, std::size_t index) const;
  void on_payload(PeerId link);
  void land(PeerId link, const wire::Piece& piece, std::uint64_t checksum);

  // A peer has stalled if it owes pieces, and has sent no byte for several of its round trips
  // while this node's own link worked.
  bool is_stalled(PeerId peer) const;
  // All stalled peers, or none if the last look was too recent.
  std::vector<PeerId> find_stalled();
  // A peer that is many times slower than is usual.
  struct Lag {
    PeerId peer;
    Duration length;
    bool is_alone;  // No other owes anything, so this node's own link is not the cause.
  };
  // All such peers, or none if the last look was too recent.
  std::vector<Lag> find_lagging();

  // What the present connection to a peer has done for this node's fetches.
  struct Yield {
    std::uint64_t sound_bytes = 0;  // Of pieces that matched their checksums.
    bool is_held_back = false;      // It owes nothing, since its wants are waiting for the budget.
    Ticks stalled_for = 0;          // While it owed pieces.
  };
  Yield yield_of(PeerId peer) const;
  void note_sound_piece(PeerId peer, std::uint64_t length) {
    inlets_.at(peer)->sound_bytes += Window::cost_of(length);
  }

  void on_limit(PeerId peer, std::uint64_t grants);
  void on_stripe_open(PeerId peer, std::uint64_t stripe);
  void on_stripe_reset(PeerId link);
  // Cancels the peer's wants.
  void on_reset(PeerId peer);

  void on_pong(PeerId link, Time asked);
  void tick() { congestion_.tick(budget_.used(Direction::kReceiving)); }

  // Acknowledges what has landed, and grants what fits.
  void flush();
  Time deadline() const;

  std::uint64_t received_bytes() const { return received_bytes_; }

 private:
  static constexpr std::size_t kLanes = 7;

  struct Inlet;
  struct Owing;
  struct Striped;

  struct Queue : Turn {
    Inlet* inlet = nullptr;
    List<Want> wants;
    List<Want> at_share;  // Wants that have reached their share(), until a piece lands.
    std::uint64_t owed_bytes = 0;
    std::size_t owed_pieces = 0;
    Duration latency{};
    Time granted_at;
    bool is_urgent = false;  // One of `wants` may not wait to join others.
  };

  // All that is wanted from one peer.
  struct Inlet : ListHook<Inlet>, ListHook<Owing>, ListHook<Striped> {
    Inlet(Receiver& of, PeerId id)
        : peer(id), granted(of.context_, of.peers_, id), credit(of.credits_, id) {
      for (Queue& queue : queues) queue.inlet = this;
    }

    PeerId peer;
    std::array<Queue, kLanes> queues;
    Routes granted;
    Credits::Account credit;
    Distance distance;
    std::optional<InFlight> in_flight;       // While anything is granted, even if it is revoked.
    std::optional<std::size_t> most_grants;  // Once the peer has said.
    std::uint64_t sound_bytes = 0;
    Time last_progress;
    Time slow_disk_until = Time::min();
    Duration longest_latency{};  // A maximum that decays with each piece.
    bool has_delivered = false;  // Since the last grant.
    bool is_stalled = false;
  };

  void on_slow_disk(Inlet& inlet);
  bool must_hold_back(const Queue& queue, Lane lane) const;
  bool waits_to_join(const Queue& queue) const;
  Step grant_next(Queue& queue, Window& window);
  Pool<Granted>::Pointer open_grant(Queue& queue, Want* want, const Range& range,
                                    std::uint64_t surcharge);
  void grant(Queue& queue, Want& want, const Range& range, Window& window);
  static std::uint8_t stripe_for(Inlet& inlet, const Want& want, const Range& range);
  bool may_give_credit() const;
  void note_latency(Queue& queue, Duration latency);
  Duration time_to_stall(const Inlet& inlet) const;
  void add_stripes(Inlet& inlet);
  void review_stripes();

  const Context& context_;
  Peers& peers_;
  Detector& detector_;
  const Shares& shares_;
  const Budget& budget_;
  Credits credits_;
  CongestionWindow congestion_;
  std::array<Window, kLanes> windows_;
  std::array<RoundRobin<Queue>, kLanes> turns_;
  std::size_t first_lane_ = 0;
  bool primaries_wait_ = false;  // For their window, since the last flush.
  Time read_at_ = Time::min();  // The latest grant for a read that may fill the link, and its lane.
  Lane read_lane_ = Lane::kLargeReads;
  Pool<Granted> pool_;
  StableMap<PeerId, Inlet> inlets_;
  List<Inlet> to_acknowledge_;
  List<Inlet, Owing> owing_;
  List<Inlet, Striped> striped_;
  Time next_review_;         // Of stripes.
  Time next_look_ = kNever;  // For stalls.
  Time next_lag_look_ = kNever;
  Duration mean_latency_{};   // Of all peers.
  Duration usual_latency_{};  // The same, but one slow peer hardly moves it.
  std::uint64_t received_bytes_ = 0;
};

}  // namespace plasmid
