// The real Links: one TCP connection for each pair of nodes, made by whichever first has something
// to say, and used in both directions. A probe link or a view link is a further one.
//
// With fewer descriptors than peers, the peers take turns: dials wait in line, alternately with
// callers, and each gets the descriptor of the link that needs it least.
#pragma once

#include <deque>

#include "node/listener.h"
#include "node/peers/greeter.h"
#include "node/peers/link.h"

namespace plasmid {

class Network final : public Links, private Greeter::Host, private Link::Host {
 public:
  using OnVisitor = std::function<void(int socket, Connection& connection)>;

  // `core` is not used before the first event.
  Network(const Settings& settings, wire::Keyring keyring, os::Poller& poller, os::Fd listening,
          const os::StoreFile& store, IoThreads& threads, Core& core, OnVisitor on_visitor);

  Buffer& outbox(PeerId peer) override;
  void send_piece(PeerId peer, wire::Piece piece, std::uint64_t offset) override;
  void disconnect(PeerId peer) override;
  void finish_reading(PeerId peer) override;
  std::size_t backlog_of(PeerId link) override;
  std::uint16_t protocol_of(PeerId link) const override;
  bool was_accepted(PeerId peer) const override;
  bool was_dialed() const override { return name_proof_.holds(os::now()); }
  bool is_unacknowledged(PeerId link) const override;
  bool is_unopened(PeerId link) override { return greeter_.is_unopened(endpoint_of(link)); }
  std::uint64_t copies_below() const override;
  bool has_delivered_all(PeerId link) override;
  void keep_alive(PeerId peer, bool is_wanted) override;
  bool are_keepalives_prompt() const override;
  bool has_passed_large_packets(PeerId link) const override { return ended_moving_.contains(link); }
  bool take_path_trouble(PeerId link) override;

  // Ticks, and allows more dials.
  void begin_round(Time now);
  // Dials and writes. True if a link failed, which gives the Core more to do.
  bool flush(Time now);
  bool has_more_to_dial() const {
    return !to_flush_.empty() || (!to_dial_.empty() && retry_dials_at_ == kNever);
  }
  Time deadline() const;

  // Closes the connections that were made with any other key.
  void set_keys(std::vector<wire::Key> keys);

  // Closes connections until another would leave the reserve of descriptors alone. False if none
  // can be closed yet.
  bool find_descriptor();

 private:
  void on_greeted(Greeter::Greeted greeted) override;
  void on_opened(const Greeter::Endpoint& peer, Duration round_trip) override;
  void on_answered(const Greeter::Endpoint& peer, Time asked) override;
  void on_dial_failed(const Greeter::Endpoint& peer, Cause cause) override;
  bool discounts_tick(const Greeter::Endpoint& peer) override;
  void on_broken(Link& link) override;
  void on_writable(Link& link) override { enlist(to_flush_, link); }

  Peers& peers() { return core_.transfer().peers(); }
  Greeter::Endpoint endpoint_of(PeerId link);
  PeerId link_to(const Greeter::Endpoint& endpoint);
  Link& link_to_flush(PeerId peer);
  Time& stale_before(PeerId peer);
  void log_failure(PeerId id, Cause cause);
  bool needs_dial(PeerId peer);
  void dial_some(Time now);
  void take_identity();
  void drop_displaced_lives();
  void dial(PeerId peer);
  void report_starved_dials(Time now);
  void reset(PeerId peer, Cause cause);
  void end_rests();
  bool is_idle(const Link& link);
  bool has_descriptor(std::size_t more) const;
  bool find_descriptor_to_dial();
  std::size_t kept_for_callers() const;
  bool make_room(Time now);
  void sweep_probe_links(Time now);
  bool is_long(Duration round_trip) const;

  const Settings& settings_;
  const os::StoreFile& store_;
  IoThreads& threads_;
  Core& core_;
  OnVisitor on_visitor_;
  wire::Keyring keyring_;
  Greeter greeter_;
  Listener listener_;
  Ticker ticker_;
  // Ends the rests of `resting_`. It ticks at least twice a second, so that a restarted node is
  // soon found even with a long --timeout.
  Ticker rests_;
  Ticker sweeps_;  // Of `probe_links_`.
  StableMap<PeerId, Link> links_;
  Map<PeerId, Time> stale_before_;
  List<Link> to_flush_;
  std::deque<PeerId> to_dial_;
  Map<PeerId, Time> in_line_since_;  // Of each in `to_dial_`.
  Time retry_dials_at_ = kNever;     // Set while they wait for a descriptor.
  bool is_callers_turn_ = false;
  Set<PeerId> connected_;  // But for the next.
  Set<PeerId> view_links_;
  Set<PeerId> probe_links_;  // Those that are connected, and are closed when idle.
  Set<PeerId> resting_;      // The next dial to these waits for a tick.
  Set<PeerId> kept_alive_;
  Set<PeerId> may_be_dying_;   // No dial has failed since a lasting connection broke.
  Set<PeerId> ended_moving_;   // See has_passed_large_packets().
  Map<PeerId, Cause> warned_;  // The last cause that was logged since each was connected.
  std::size_t dials_in_round_ = 0;
  bool any_reset_ = false;
  NameProof name_proof_{settings_.timeout};
};

}  // namespace plasmid
