// This node's part in a swarm: which block to ask of which neighbour, and which neighbours to keep.
// With a single source, the result is simply a pipelined transfer.
//
// A swarm trades the blocks of one large object, or of a list of objects that are read together.
// Nodes that read the same list derive the same key from it, and so meet in the same swarm. The
// swarm numbers its *units*: first the data blocks of all its objects, and then their roots. A
// small object is one data block.
//
// A swarm only moves bytes. Whether an object is lost is for its fetch to find out.
#pragma once

#include <list>
#include <optional>

#include "store/copy.h"
#include "transfer/broadcast/picker.h"
#include "transfer/broadcast/uploads.h"
#include "transfer/flow/receiver.h"
#include "transfer/wait_reason.h"

namespace plasmid {

class Swarm : public ListHook<Swarm> {
  struct Source;

 public:
  // An object this large always has a swarm of its own, whichever list it is read in.
  static constexpr std::uint64_t kLeastForOwnSwarm = 16 * kMiB;
  // The most blocks in a shared swarm. Choosing a block costs time in proportion to their number.
  static constexpr std::uint64_t kMostSharedBlocks = 32768;

  // One of the objects that the swarm fills.
  class Member {
   public:
    virtual Copy& copy() const = 0;
    virtual Range range_of(std::uint32_t block) const = 0;
    // Checks a piece. False if the block must be fetched again, and then the member may have been
    // replaced or have left.
    virtual bool land(Want& from, const Landed& piece) = 0;
    // Its last block has landed, and it has left the swarm.
    virtual void on_complete() {}
    // The holder cannot give the object, or any peer says that it was freed.
    virtual void on_refused(const Want& by, wire::Holds holds, Time asked) = 0;
    // The member has been removed from a shared swarm, and must be fetched by itself.
    virtual void on_released() = 0;

    Swarm* swarm() const { return swarm_; }

   protected:
    ~Member() = default;
    void leave_swarm();
    // REQUIRES: `other` is in a swarm, and fills the same copy.
    void replace(Member& other) {
      swarm_ = std::exchange(other.swarm_, nullptr);
      swarm_->members_[index_ = other.index_] = this;
    }
    // A block that had landed is found damaged.
    void want_again(std::uint32_t block);

   private:
    friend class Swarm;
    Swarm* swarm_ = nullptr;
    std::uint32_t index_ = 0;
  };

  struct Tools {
    Context& context;
    Peers& peers;
    Detector& detector;
    Receiver& receiver;
    Uploads& uploads;
    StableMap<PeerId, List<Source>> sources{};  // Of all swarms.
    std::vector<wire::SwarmKey> changed{};      // These have blocks to announce, or are over.
  };

  Swarm(Tools& tools, std::span<Member* const> members, PeerId holder, Lane lane);
  Swarm(const Swarm&) = delete;
  Swarm& operator=(const Swarm&) = delete;
  ~Swarm();

  wire::SwarmKey key() const { return subscription_.swarm; }
  // Takes a random key in place of its digest. REQUIRES: it has no source yet.
  void draw_key();
  bool is_shared() const { return members_.size() > 1; }
  bool is_over() const { return unfinished_ == 0; }
  const Bitmap& landed() const { return landed_; }

  // The peer that should have every object, and that introduces the others.
  PeerId holder() const { return holder_; }
  void set_holder(PeerId holder) { holder_ = holder; }
  // Subscribes at the holder, unless it is a source already.
  void ask_holder();
  // A further primary. The few nodes that the holder serves also take blocks from there.
  void set_second(PeerId peer) { second_ = peer; }
  // For a shared swarm: the peer has one of its objects, and becomes its holder if it has them all.
  void consider(PeerId peer);

  // A block has landed within the last tick.
  bool is_fed() const { return last_block_ > tools_.context.now - tools_.context.length_of(1); }
  Time last_block() const { return last_block_; }
  // The peer was first subscribed to by then, and has yet to answer.
  bool has_awaited(PeerId peer, Time since) const;
  std::vector<PeerId> whole_sources() const;
  // The sources that owe a piece, or have a block that is wanted.
  std::vector<const Detector::Watch*> feeders() const;
  WaitReason wait_reason() const;

  void on_availability(PeerId peer, const wire::In<wire::Availability>& availability);
  void on_have(PeerId peer, const wire::In<wire::Have>& have);
  void on_subscribed_by(PeerId peer);
  static void on_stalled(Tools& tools, PeerId peer);
  static void on_reset(Tools& tools, PeerId peer);
  void tick();
  // Tells its subscribers of the blocks that have landed since the last call.
  void announce();

 private:
  // A peer that the swarm takes blocks from, or hopes to. The hook lists those at one peer.
  struct Source final : Want, ListHook<Source> {
    enum class State : std::uint8_t { kAsked, kServing, kTurnedAway };

    Source(Swarm& of, PeerId id);

    std::optional<Range> choose() override { return swarm.choose(*this); }
    void on_granted(const Range& range) override { swarm.on_granted(*this, range); }
    void on_piece(const Landed& piece) override { swarm.on_piece(*this, piece); }
    std::uint64_t share() const override {
      return run_bytes > 0 ? run_share : run_share = swarm.share_of(*this);
    }
    bool is_in_swarm() const override { return true; }

    bool is_whole() const { return holds == wire::Holds::kWhole || holds == wire::Holds::kSeeding; }
    bool feeds() const { return state == State::kServing && !is_displaced; }

    Swarm& swarm;
    std::optional<Detector::Watch> watch;  // The holder is watched only once it gives a slot.
    State state = State::kAsked;
    wire::Holds holds = wire::Holds::kNothing;
    Time asked_at = kNever;  // When the unanswered Subscribe was sent, if there is one.
    bool asked_for_more = false;
    // Nearer neighbours have replaced it. It is removed once its pieces have landed.
    bool is_displaced = false;
    Bitmap has;
    // Small objects are taken in runs, so that they travel and are announced together.
    std::uint32_t run_end = 0;
    std::uint64_t run_bytes = 0;
    mutable std::uint64_t run_share = 0;  // Worked out once for each run.
  };

  struct Part {
    Member* member;  // Null once it is complete, or has left.
    std::uint32_t block;
  };

  // Blocks, in swarm.cc.
  Part part_of(std::uint32_t unit) const;
  std::uint32_t unit_of(const Member& member, std::uint32_t block) const;
  std::uint32_t data_units() const { return subscription_.data_units; }
  std::optional<Range> choose(Source& source);
  std::optional<std::uint32_t> choose_unit(Source& source);
  void on_granted(Source& source, const Range& range);
  void on_piece(Source& source, const Landed& piece);
  void prefetch_after(std::uint32_t unit) const;
  void note_landed(std::uint32_t unit);
  void want_again(std::uint32_t unit);
  void remove_member(Member& member);
  void on_refused(Source& source, Member* member, wire::Holds holds, Time asked);
  void note_holds(Source& source, wire::Holds holds);
  void ask_for_more(Source& source);
  void take_back_from(Source& stalled);
  void wake_sources();
  std::uint64_t share_of(const Source& source) const;
  double weight_of(const Source& source) const;

  // Neighbours, in neighbours.cc.
  Source* find_source(PeerId peer);
  void subscribe(PeerId peer, bool wants_neighbours = true);
  void ask_again(Source& source, bool wants_neighbours = true);
  bool has_healthy_holder();
  void promote_if_needed(const Source& source);
  void remove_source(Source& source);
  void forget_source(Source& source);
  bool has_room() const;
  bool is_on_rings(const Source& source) const;
  Rings rings() const;
  // Ticks since a block last landed.
  Ticks starved_for() const { return tools_.context.ticks - last_block_tick_; }
  void on_introduced(std::span<const wire::Introduction> others);
  void turn_to_second();
  void drop_displaced();
  void recruit();

  Tools& tools_;
  const Lane lane_;
  PeerId holder_;
  PeerId second_ = kSelf;  // Until it has been subscribed to.

  std::vector<Member*> members_;
  std::vector<std::uint32_t> first_units_;  // The first data unit of each member.
  std::vector<std::uint32_t> rooted_;       // The members that have a root, in order.
  wire::Subscribe subscription_;
  Bitmap landed_;
  Picker picker_;
  std::size_t unfinished_;
  std::size_t missing_roots_ = 0;
  std::vector<std::pair<std::uint32_t, std::uint64_t>> unannounced_;  // Words of `landed_`.
  Time last_block_ = Time::min();
  Ticks last_block_tick_;

  std::list<Source> sources_;
  // Former sources. An introduction to one is ignored, unless the swarm is starving.
  std::vector<PeerId> passed_over_;
  std::vector<PeerId> barred_;  // Peers that keep sending bad bytes.
  Ticks phase_;                 // So that a starving swarm does not ask all at once.
  bool are_rings_reviewed_ = true;
  // A neighbour has gone or fallen silent, so recruit() is due.
  bool has_gap_ = false;
};

// All of a node's swarms. Only so many run for each holder, and the others wait their turn. That
// bounds the subscriptions that one reader can make a holder keep.
class Swarms {
 public:
  Swarms(Context& context, Peers& peers, Detector& detector, Receiver& receiver, Uploads& uploads)
      : tools_{context, peers, detector, receiver, uploads} {}

  void start(std::span<Swarm::Member* const> members, PeerId holder, Lane lane);
  void turn_to(Swarm& swarm, PeerId holder);
  Swarm* find(wire::SwarmKey key) const;
  // It runs, and another waits for its place.
  bool is_in_the_way(const Swarm& swarm) const;

  void on_stalled(PeerId peer) { Swarm::on_stalled(tools_, peer); }
  void on_reset(PeerId peer) { Swarm::on_reset(tools_, peer); }
  void tick();
  void flush();
  bool is_flushed() const { return tools_.changed.empty(); }

 private:
  struct Line {
    std::size_t running = 0;
    List<Swarm> waiting;
  };

  struct Entry {
    std::unique_ptr<Swarm> swarm;
    std::optional<PeerId> counted_at{};  // The holder whose limit it counts against, once it runs.
  };

  void run_waiting(PeerId holder);
  void erase(wire::SwarmKey key);

  Swarm::Tools tools_;
  StableMap<PeerId, Line> lines_;
  List<Swarm> running_;
  Map<wire::SwarmKey, Entry> swarms_;
};

}  // namespace plasmid
