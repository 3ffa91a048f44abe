// Lets go of primaries. docs/durability.md has the argument that this loses nothing.
//
// An owner's Demote is only a hint, since it may rest on old news. The demoted copy is *retained*:
// it is no primary, so it vouches for nobody, but it cannot be evicted. A handover then asks the
// witnesses that the owner has named. The copy becomes cache once as many have vouched, in answer
// to that very handover, as the object should have copies.
//
// A drain has a handover for every copy on the node, since a cached one may have become the last.
// A worker makes the new primaries of its own objects. Those of a job's object are made by the
// handover, which asks the steward only for hints. After SIGTERM the handover also makes one for a
// worker that does not, and the new holder tells that worker.
//
// To a drain, a copy is a *last copy* until one node in service has vouched for it. It deals with
// all of those first, and only then asks for the further copies that their objects should have.
//
// A node may hold copies of tens of thousands of owners, so a round looks only at those with news.
#pragma once

#include <boost/container/deque.hpp>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "base/agenda.h"
#include "cluster/detector/detector.h"
#include "ownership/holder/leases.h"
#include "replication/damaged_primaries.h"
#include "replication/vouches.h"
#include "store/store.h"
#include "wire/repair_messages.h"

namespace plasmid {

// What would die with a node, besides its own workers' objects. Each count is an upper bound.
struct LastCopies {
  std::uint64_t count = 0;
  std::uint64_t of_workers = 0;
  std::uint64_t expired = 0;  // Of those: they are orphans, and the members have refused some.
  std::uint64_t refused = 0;  // No member has taken them.
  bool is_estimate = false;   // The store is still being scanned.
};

class Handovers {
 public:
  Handovers(const Context& context, Peers& peers, const Roster& roster, Detector& detector,
            Store& store, Leases& leases, PushQueues& pushes)
      : context_(context),
        peers_(peers),
        detector_(detector),
        store_(store),
        leases_(leases),
        shares_(roster.shares()),
        roster_(roster),
        takers_(context, peers, roster),
        vouches_(context, detector, shares_, takers_, pushes) {}

  void on_witnesses(const wire::In<wire::Witnesses>& witnesses);
  void on_demote(const wire::In<wire::Demote>& demote);
  // For a copy that may be the last, and cannot be promoted here. It is let go as if demoted.
  void retain_until_saved(const ObjectId& id);
  // For a last copy that has taken the room for reading. It is let go once another node has room.
  void pass_on(const ObjectId& id);
  // Bytes of that object have moved.
  void on_advanced(const ObjectId& id);
  // What was sent to that node's owners may have been lost.
  void ask_again(PeerId node);
  Vouches& vouches() { return vouches_; }

  // Forgets all answers, and hands over every copy. None is let go before end_drain().
  void begin_drain();
  // Without success, each retained copy gets a new handover, as on a node in service.
  void end_drain(bool has_succeeded);
  // The node will exit by itself, with nobody to look at it first.
  void prepare_to_exit();
  // A copy that is read during a drain by hand needs no handover, unless it replaces a damaged
  // primary.
  void follow_damage();
  // After prepare_to_exit() it does, and this begins those handovers. False if there are none.
  bool add_new_copies();
  // An upper bound on the copies that a drain still waits for.
  std::uint64_t unconfirmed() const;
  // Those of them that every other member has taken, and that still have too few primaries.
  std::uint64_t short_of_nodes() const;
  // Those of them that are a worker's, and that worker's node is silent.
  std::uint64_t of_silent_owners() const;
  // Outside a drain, nobody has vouched for any copy.
  LastCopies last_copies() const;
  // Why a member last refused to take a last copy.
  const Failure& last_refusal() const { return last_refusal_; }
  // Grows with each handover that its witnesses confirm.
  std::uint64_t successes() const { return successes_; }
  // Grows whenever a copy ceases to be a last copy.
  std::uint64_t rescues() const { return rescues_; }

  void tick() { vouches_.give_up_on_the_stalled(); }
  void flush();
  Time deadline() const;

 private:
  using Numbers = std::vector<std::uint64_t>;
  using Nodes = Takers::Nodes;
  using Delayed = std::deque<std::pair<Time, ObjectId>>;
  // An empty std::deque takes over 500 bytes, and most of a line's queues stay empty.
  template <class T>
  using Queue =
      boost::container::deque<T, void,
                              boost::container::deque_options_t<boost::container::block_size<16>>>;

  // The copies that one round of the event loop scans or releases.
  static constexpr std::size_t kCopiesInStep = 65'536;

  // The lists that a Line can be in. See the members that hold them.
  struct Uncounted;
  struct MayMove;
  struct AwaitsStage;
  struct AwaitsView;
  struct AtNode;

  // The parts of a drain, in order. A disk that hangs must not hold up the copies in memory, and a
  // worker that may have vanished must not take the link or the room that others' last copies need.
  enum class Stage : std::uint8_t {
    kInMemory,
    kSpilled,
    kUnaskedCache,
    kOfStalledWorkers,
    kFurtherCopies,
  };

  // A copy that has one primary elsewhere, and is yet to get the rest.
  struct Backed {
    std::uint64_t number;
    PeerId backer;
    bool is_sole_witness = false;  // The steward has named no other, so it is not asked again.
  };

  struct Handover {
    bool awaits_witnesses() const { return copies == 0 && !is_guess; }
    bool is_last() const { return backer == kSelf; }
    bool makes_first_copy() const { return is_last() && tried && tried->has_turn; }

    Vouches::Serial serial = 0;
    Time began{};
    std::uint8_t copies = 0;
    std::uint8_t vouches = 0;  // Each is from another node.
    std::uint8_t asked = 0;    // The witnesses of a worker's object.
    std::uint16_t next_home = 0;
    bool is_for_further_copies = false;
    bool is_guess = false;                   // It has asked the homes, in place of a silent worker.
    bool is_queued = false;                  // See queued_.
    PeerId backer = kSelf;                   // A node that has vouched in this drain.
    std::unique_ptr<Takers::Tried> tried{};  // If it makes the primaries itself.
  };

  // What a drain still waits for, in one line or in all.
  struct Left {
    void add(const Left& part, std::int64_t times);

    std::int64_t scanning = 0;  // Lines.
    std::int64_t unconfirmed = 0;
    std::int64_t short_of_nodes = 0;
    std::int64_t last = 0;  // The rest are those of LastCopies.
    std::int64_t of_workers = 0;
    std::int64_t expired = 0;
    std::int64_t refused = 0;
  };

  // One owner's copies on their way out. Only a window of them have handovers, since the node's
  // heap may be full.
  struct Line : Agenda<Line>::Entry,
                ListHook<Uncounted>,
                ListHook<MayMove>,
                ListHook<AwaitsStage>,
                ListHook<AwaitsView>,
                ListHook<AtNode> {
    Line(Detector& detector, OwnerId of, PeerId at, bool of_job)
        : owner(of), is_share(of_job), watch(std::in_place, detector, Party{at}) {}
    PeerId node() const { return watch.value().node(); }
    bool is_scanning() const { return scan_from || must_scan; }

    OwnerId owner;
    bool is_share;
    std::optional<Detector::Watch> watch;  // On the owner's node, or the steward.
    bool must_scan = false;                // The store may have copies that no list here has.
    std::optional<std::uint64_t> scan_from;
    Queue<std::uint64_t> waiting;
    Map<std::uint64_t, Handover> open;
    Queue<std::uint64_t> confirmed;  // In a drain, and still retained.
    bool has_kept_copies = false;    // The drain has met a primary or a retained copy.
    // In a drain.
    Queue<std::uint64_t> spilled;   // Until Stage::kSpilled.
    Queue<std::uint64_t> unasked;   // Cache whose steward is late, until Stage::kUnaskedCache.
    Queue<std::uint64_t> stranded;  // Last copies that all have refused, until ask_again_at.
    Queue<Backed> put_off;          // Until Stage::kFurtherCopies.
    Queue<Backed> refused_by_all;   // Until ask_again_at.
    Queue<Backed> short_of_nodes;   // Until the view changes.
    bool was_refused = false;       // One of its copies has been stranded.
    bool may_repeat = false;        // A number may be in `stranded` twice.
    Time moved_at{};                // When its worker last answered, or moved bytes.
    bool is_steward_late = false;   // So nothing waits for its hints.
    bool has_asked = false;
    bool has_questions = false;  // A handover may be waiting for its witnesses.
    Time remind_at = Time::min();

    Time ask_again_at = Time::min();
    int lapses = 0;  // How often answers have come too late. Each time doubles the limit.
    Time lapsed_at = Time::min();

    bool needs_window = true;
    Left counted;  // Its part of `left_`.
  };

  std::optional<PeerId> node_of(OwnerId owner);
  Line* line_of(OwnerId owner);
  void wake(Line& line);
  template <class Lines>
  void wake_all(Lines& lines) {
    while (!lines.empty()) wake(take_front(lines));
  }
  void erase(Line& line);
  void erase_all();
  bool takes_part(const Line& line, const Copy& copy) const;
  void scan_all();
  void add(Line& line, std::uint64_t number);
  void enqueue(Line& line, std::uint64_t number) const;
  std::size_t window() const;

  template <class Act>
  void take_due(Delayed& delayed, Act act);
  void advance(Line& line);
  void follow_steward(Line& line);
  bool schedule(Line& line);
  void release(Line& line);
  void scan(Line& line);
  void requeue_unanswered(Line& line, Time begun_by);
  void open_more(Line& line, bool is_further);
  Handover& begin(Line& line, std::uint64_t number);
  void ask_owner(Line& line, const Numbers& numbers, wire::Leaving question);
  bool moves_itself(const Line& line) const { return line.is_share && is_draining_; }
  bool demote(const ObjectId& id);
  void report(const ObjectId& id);
  void take_answers();
  void succeed(Line& line, std::uint64_t number);
  Ref ref_of(const Line& line, const Copy& copy) const;
  Duration owners_time_to_answer() const;

  // These are in handovers_in_drain.cc.
  const Left& left() const;
  Left count(const Line& line) const;
  bool has_lost_its_node(const Line& line) const;
  bool is_excused(const Line& line) const;
  bool has_stalled(const Line& line) const;
  void do_without_worker(Line& line, const Copy& copy);
  bool ask_homes(Line& line, const Copy& copy);
  void remind_steward(Line& line);
  void move(Line& line, std::uint64_t number, const Nodes* hints);
  void find_takers(Line& line, const Copy& copy);
  void start_queued();
  void set_aside(Line& line, std::uint64_t number);
  void note_answer(Handover& handover, const Vouches::Answer& answer);
  bool moves_last_copies(const Line& line) const;
  void advance_stage();

  const Context& context_;
  Peers& peers_;
  Detector& detector_;
  Store& store_;
  Leases& leases_;
  Shares& shares_;
  const Roster& roster_;
  Takers takers_;
  Vouches vouches_;
  DamagedPrimaries damaged_{context_, peers_, shares_};

  StableMap<OwnerId, Line> lines_;
  StableMap<PeerId, List<Line, AtNode>> by_node_;
  Agenda<Line> agenda_;
  List<Line, AwaitsStage> awaiting_stage_;
  List<Line, AwaitsView> awaiting_view_;
  List<Line, MayMove> may_move_;  // No other line moves last copies.
  mutable List<Line, Uncounted> uncounted_;
  mutable Left left_;                    // But for the changes of those.
  std::pair<OwnerId, Nodes> witnesses_;  // For that owner's next Demote.
  bool is_draining_ = false;             // From begin_drain() to end_drain().
  bool will_exit_ = false;
  Time began_{};  // The latest drain.
  Stage stage_ = Stage::kFurtherCopies;
  std::deque<ObjectId> queued_;  // Open handovers that wait for their turn to move bytes.
  Delayed to_pass_on_;
  Delayed to_report_;
  Failure last_refusal_{};
  std::size_t busy_lines_ = 0;  // They share the window.
  std::uint64_t view_seen_ = 0;
  std::size_t takers_seen_ = 0;
  Vouches::Serial last_serial_ = 0;
  std::uint64_t successes_ = 0;
  std::uint64_t rescues_ = 0;
  std::size_t step_left_ = 0;  // The copies that this flush may still scan or release.
  Time wake_at_ = kNever;
};

}  // namespace plasmid
