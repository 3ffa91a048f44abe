// The node's one failure detector. It keeps a record for each node or owner that something waits
// for, probes those that have given no recent proof of life, and says which have failed. Nothing
// else in the node keeps a clock about another's life. docs/failures.md has the whole design.
//
// A proof is an answer, and it is dated by when its question was sent: the answer may have lain in
// a socket through a freeze or a cut. A peer's own requests prove nothing, since they go on
// arriving when nothing reaches that peer.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "base/containers.h"
#include "cluster/detector/link_health.h"
#include "cluster/detector/roster.h"

namespace plasmid {

// A node, or an owner on a node.
struct Party {
  PeerId node;
  std::optional<OwnerId> owner{};
};

class Detector {
  struct Record;

 public:
  // A party is probed this long after its last proof.
  static constexpr Ticks kProbeAfter = 2;
  // A party has failed when its proof is this overdue. That outlasts an outage of half a timeout
  // and the reconnection after it, and leaves time for the error to reach the caller.
  static constexpr Ticks kPatience = 16;
  // Verdicts are planned for this long after a failure, or after the start of a later call.
  static constexpr Ticks kVerdictAfter = kProbeAfter + kPatience;
  static_assert(kVerdictAfter <= kTicksPerTimeout * 9 / 10, "a busy machine needs the rest");
  // The most that a party's patience is cut because it was asked late. See probe_now().
  static constexpr Ticks kMostLate = 2;

  // A call to a node that the view has down or gone gives a fresh dial about this long.
  static constexpr Ticks kPatienceIfAbsent = 3;

  // What a long path may add to that, which still ends within a timeout of the last question.
  static constexpr Ticks kMostForDistance = 2;

  // While one exists, its party is probed. Silence is counted only for that long, so idle nodes say
  // nothing to each other.
  class Watch {
   public:
    Watch(Detector& detector, const Party& party);
    Watch(const Watch& other);
    Watch& operator=(const Watch&) = delete;
    ~Watch();

    const Party& party() const;
    PeerId node() const { return party().node; }

   private:
    friend class Detector;
    Record& record_;
  };

  // A call that cannot go on without a party, and is told if that party fails. Like a Watch, it
  // keeps the party probed.
  class Wait : public ListHook<Wait> {
   public:
    // The wait is over by then. The failure's code is kOwnerDied or kNodeUnreachable.
    virtual void on_party_failed(const Failure& failure) = 0;
    // Whether a refused connection ends the wait. A firewall may refuse for a moment, so that suits
    // only a wait whose early end costs no more than needless work.
    virtual bool believes_refusals() const { return false; }

   protected:
    ~Wait() = default;

   private:
    friend class Detector;
    Time since_;
  };

  Detector(const Context& context, Peers& peers, Roster& roster)
      : context_(context), peers_(peers), roster_(roster) {}

  OwnLink& own_link() const { return roster_.own_link(); }
  // One of this node's own ticks has lately come late.
  bool is_behind() const { return roster_.membership().is_behind(); }

  // `since` is when the call began. If the party has already failed that call, this gives the
  // failure instead of waiting. With kNever, only word that the owner has ended fails the call.
  [[nodiscard]] Failure wait(Wait& wait, const Party& party, Time since);
  // Probes the party now, instead of when its last proof has aged. If the caller has spent
  // `late_by` ticks on suspecting another party, this one fails no later than that other.
  // REQUIRES: a Watch or a Wait exists for the party.
  void probe_now(const Party& party, Ticks late_by = 0);

  // Counts those who want keepalives on the node's link. See Links::keep_alive().
  void keep_alive(PeerId id, bool is_wanted);

  // The tick at which the party fails a call that began at `since`, unless a proof comes first.
  // Silence from before `since` does not count, because a partition may have healed just before the
  // call.
  Ticks expiry(const Watch& watch, Time since) const;
  bool has_failed(const Watch& watch, Time since) const {
    return expiry(watch, since) <= context_.ticks;
  }
  // An earlier expiry, for a party that is worth waiting for only while it answers: about two ticks
  // after its proof is due, but never less than kPatience after `since`.
  Ticks short_expiry(const Watch& watch, Time since) const;
  // Whether the node has failed and a call that began at `since` has sat through kPatience of its
  // silence, or its link is hopeless.
  bool has_timed_out(PeerId node, Time since) const;
  // The view has the node down or gone, and it has not answered since.
  bool is_absent(PeerId node) const;
  // When its latest answer of any kind came.
  Time answered_at(PeerId node) const { return known(node).answered_at; }
  // Its kernel does not answer either.
  bool has_bad_path(PeerId node) const;
  // The same, and not only gone: it has then been silent for over half a timeout.
  bool is_down(PeerId node) const;
  // It is gone, and a fresh dial has had no answer. Its next life may only be cut off for a moment,
  // so this suits only a wait whose early end costs no more than needless work.
  bool has_left(PeerId node) const {
    return is_absent(node) && !is_down(node) && overdue(node) >= kPatienceIfAbsent;
  }
  // This node is overloaded, and nothing speaks against that one. Optional questions to it are to
  // be left out, and its slowness is no reason to look elsewhere.
  bool presumes_alive(PeerId node) const;
  // The same, unless its kernel is silent too. That takes a look at the socket.
  bool excuses_delay_of(PeerId node) const { return presumes_alive(node) && !has_bad_path(node); }
  // For how many ticks a proof has been overdue.
  Ticks overdue(const Watch& watch) const { return overdue(watch.record_); }
  Ticks overdue(PeerId node) const { return overdue(known(node).record); }
  // A probe has gone unanswered for about a tick. That is a reason to look elsewhere, and no more.
  bool is_suspect(PeerId node) const;
  // The same for a node that is probed only through its owners, and so is never suspect itself:
  // one of them is late, and nothing else there has answered meanwhile.
  bool is_silent_with_an_owner(PeerId node) const;
  // The node has lately answered within half a tick, so this node's own link has no long queue.
  bool is_prompt(PeerId node) const;
  // The node has been silent for longer than its latest round trip explains. That is worth a reset
  // if it holds what others need, and fails no call.
  bool has_gone_quiet(PeerId node) const;
  // The last dial to the node failed outright, and the node has given no proof since.
  bool is_unreachable(PeerId node) const;
  // The node fails at this tick, or has stayed silent for another kPatience since.
  bool fails_now(PeerId node) const;
  // The last pong on the node's usual link was slow, so that link has a long queue.
  bool is_backed_up(PeerId node) const;
  // A pong on the probe link has lately overtaken a ping on that link.
  bool was_overtaken(PeerId node) const { return known(node).link.was_overtaken(context_.ticks); }
  // Whether the present connection on that link has carried anything.
  bool has_carried(PeerId node) const { return known(node).link.has_carried(); }
  // See LinkHealth::stalled_for().
  Ticks stalled_for(PeerId node) const { return known(node).link.stalled_for(context_.ticks); }
  // Whether a ping is open on that link.
  bool is_probing(PeerId link) const;
  // Says why a party does not answer.
  Failure blame(ErrorCode code, PeerId node) const;
  Failure blame_owner(const Watch& watch) const { return blame(watch.record_); }

  // `asked` is when the question that was answered was sent.
  void on_proof(const Party& party, Time asked);
  void on_pong(PeerId link, std::optional<OwnerId> owner, Time asked);
  void on_message(PeerId peer);
  void on_read(PeerId peer, std::uint64_t bytes) {
    node_at(peer).link.on_read(bytes, context_.ticks);
  }
  void on_acknowledged(PeerId peer, std::uint64_t bytes) { node_at(peer).link.on_carried(bytes); }
  // The owner's node answers, and the owner does not.
  void on_silent(PeerId link, OwnerId owner, Time asked);
  // Its node cannot speak for it, so it is not presumed alive.
  void on_disowned(const Party& owner);
  void on_ended(const Party& owner);
  // The view's entry for the node has changed.
  void on_view_changed(PeerId id);
  void on_dial(PeerId link);
  // The node's kernel has accepted a dial, on a long path. That proves nothing of the node.
  void on_far_dial_opened(PeerId link);
  // The node has answered a Hello that was sent at `asked`. That is no proof that pings reach it.
  void on_handshake(PeerId link, Time asked);
  // What waited to be sent on the link leaves only now.
  void on_connected(PeerId link);
  void on_reset(PeerId link, Cause cause);

  // Returns the links that have stalled, and should be reset.
  std::vector<PeerId> tick();
  // The nodes that were suspect at the last tick.
  const std::vector<PeerId>& suspects() const { return suspects_; }
  // Those that had then timed out, or were absent.
  const std::vector<PeerId>& failing() const { return failing_; }
  bool idle() const { return watched_.empty(); }

 private:
  // With more parties than this, the pings themselves can fill a slow link.
  static constexpr std::size_t kCrowd = 128;

  struct Node;

  struct Record : ListHook<Record> {
    Record(Node& on, const Party& of) : node(on), party(of) {}
    bool is_pinged() const { return pinged.front() != kNever; }
    // Putting off a probe must not put off the verdict, so the party has that much less time. What
    // is left still outlasts an outage of half a timeout.
    Ticks owes_since() const {
      return due - std::max(std::min(put_off_for, membership::kSilentAfter), asked_late_by);
    }

    Node& node;
    const Party party;
    Ticks due = 0;            // The party owes a proof from this tick on.
    Ticks put_off_for = 0;    // For how long it has been presumed alive since its last proof.
    Ticks asked_late_by = 0;  // Since its last proof. See probe_now().
    // The latest unanswered ping on the usual link, and on the probe link.
    std::array<Time, 2> pinged{kNever, kNever};
    Time answered_at = Time::min();  // When the latest ping that it has answered was sent.
    bool is_silent = false;          // An owner whose node has said so since its last proof.
    bool is_kept_alive = false;
    bool has_ended = false;
    bool is_buried = false;  // An owner whose node is gone. It comes back if that node rejoins.
    std::uint32_t watches = 0;
    List<Wait> waits;
  };

  struct Node {
    explicit Node(PeerId id) : record(*this, {id}) {}

    Record record;
    StableMap<OwnerId, Record> owners;
    // The last message on the usual link. It is no proof of life, but shows that a late pong may be
    // queued.
    Time heard = Time::min();
    // When the last pong came, if it was slow. See is_backed_up().
    Time late_answer = Time::min();
    Time prompt_proof = Time::min();  // See is_prompt().
    LinkHealth link;
    // For each link, when its last connection ended and its present one began.
    std::array<Time, 2> unconnected_since{Time::min(), Time::min()};
    std::array<Time, 2> connected_at{Time::min(), Time::min()};
    Ticks round_trip = 0;       // Of its newest proof.
    Ticks handshake_way = 0;    // The round trip of the usual link's handshake.
    Ticks reprieved_until = 0;  // See note_answer().
    Time dialed = Time::min();
    Time refused = Time::min();      // When a dial began that was refused, if no proof is later.
    Cause trouble = Cause::kSilent;  // How its link last failed, if no proof is later.
    Ticks troubled_at = 0;
    Time absent_since = kNever;  // By the view, unless the node has answered since.
    Time answered_at = Time::min();
    bool is_gone = false;
    bool was_reset = false;        // Its usual link, since its last proof.
    std::uint32_t keepalives = 0;  // See keep_alive().
    Ticks unacknowledged_for = 0;
    Ticks looked_at = 0;
    Ticks pinged_at = 0;  // Itself, or any of its owners.
  };

  Node& node_at(PeerId id);
  // A node that nothing has dealt with has a blank record.
  const Node& known(PeerId id) const;
  bool is_known(PeerId id) const { return &known(id) != &blank_; }
  Record* find(const Party& party);
  Record& start_probing(const Party& party, Time since = kNever);
  Ticks overdue(const Record& record) const;
  bool is_hopeless(const Node& node, Time since) const;
  bool is_gone(const Record& record, Time since) const {
    return record.has_ended || record.is_buried || is_hopeless(record.node, since);
  }
  bool has_failed(const Record& record, const Wait& wait) const;
  // Only a new connection can tell a cut from one that silently drops its packets. On a slow link
  // the acknowledgements may merely be queued, and a dial would lengthen that queue.
  bool may_be_dead(const Node& node, PeerId link) const {
    return node.round_trip == 0 && peers_.links().is_unacknowledged(link);
  }
  bool needs_probe_link(const Record& record) const;
  void look_for_stall(const Record& record, std::vector<PeerId>& links) const;
  Ticks expiry(const Record& record, Time since) const;
  Ticks expiry_if_absent(const Record& record, Time since) const;
  void look_at_view(Node& node);
  static Ticks end_of_patience(const Record& record);
  Failure blame(const Record& record) const;
  Time departure_of(PeerId link, Time asked);
  bool is_newly_connected(const Node& node) const;
  void note_trouble(Node& node, Cause cause);
  void note_answer(Node& node, Time asked) const;
  Ticks most_silence(const Node& node) const;
  Ticks most_overdue(const Node& node) const;
  void allow_for_distance(Node& node, Ticks way) const;
  bool is_swamped() const;
  bool is_late(Time pinged) const;
  void probe_if_due(Record& record);
  void ping(Record& record, PeerId link);
  void fail_expired_waits(Record& record);

  // In rationing.cc.
  bool is_rationing() const;
  bool presumes_alive(const Record& record) const;
  bool is_in_doubt(const Record& record) const;
  bool is_covered(const Record& record) const;
  static bool is_dial_unanswered(const Node& node);
  void count_failed_dial(Record& record) const;
  void look_at_path(Node& node);
  void keep_alive(Record& record, bool is_wanted);
  bool discount_tick(Record& record) const;
  bool put_off_probe(Record& record) const;
  void probe_longest_presumed();

  const Context& context_;
  Peers& peers_;
  Roster& roster_;
  std::vector<std::unique_ptr<Node>> nodes_;  // By PeerId.
  const Node blank_{kSelf};
  List<Record> watched_;
  std::size_t parties_ = 0;   // In `watched_`.
  std::size_t speakers_ = 0;  // The peers that were heard since the last tick.
  Time ticked_ = Time::min();
  Time slow_pong_ = Time::min();  // When the last pong from any node came, if it was slow.
  std::vector<PeerId> suspects_;
  std::vector<PeerId> failing_;
};

// Held while pieces are on their way to or from a peer, whose failure would strand their credit.
struct InFlight {
  InFlight(Peers& peers, Detector& detector, PeerId peer)
      : exchange(peers, peer), watch(detector, {peer}) {}

  Peers::Exchange exchange;
  Detector::Watch watch;
};

inline Detector::Watch::Watch(Detector& detector, const Party& party)
    : record_(detector.start_probing(party)) {
  ++record_.watches;
}

inline Detector::Watch::Watch(const Watch& other) : record_(other.record_) { ++record_.watches; }

inline Detector::Watch::~Watch() { --record_.watches; }

inline Ticks Detector::expiry(const Watch& watch, Time since) const {
  return expiry(watch.record_, since);
}

inline const Party& Detector::Watch::party() const { return record_.party; }

}  // namespace plasmid
