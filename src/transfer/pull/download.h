// Fills one copy in the store, from a holder that its fetch chooses.
//
// Every block is checked as it lands, and one that fails is fetched again. A download that is
// destroyed before its last block drops its copy, so no reader ever sees a part of an object.
//
// A small object is asked of its holder directly, in one round trip. A large object has a swarm of
// its own. Objects that are read together from one holder share a swarm, whatever their sizes.
#pragma once

#include <optional>

#include "store/store.h"
#include "transfer/broadcast/swarm.h"
#include "transfer/flow/receiver.h"

namespace plasmid {

class Download final : public ListHook<Download>, private Want, public Swarm::Member {
 public:
  struct Tools {
    Context& context;
    Peers& peers;
    Store& store;
    Receiver& receiver;
    Swarms& swarms;
    Shares& shares;
    List<Download> changed{};  // These are complete, or have had a setback.

    // A piece of `length` bytes has matched its checksum.
    void note_sound(Want& from, const Landed& piece, Copy& copy, std::uint64_t length) const;
  };

  // Why the download cannot go on as it was. The Fetcher decides what follows.
  struct Setback {
    enum class Kind : std::uint8_t {
      kReleased,  // From a shared swarm. Nothing is known against the holder.
      kDenied,    // It has no copy.
      kDelayed,   // Its disk has stalled.
      kUseless,   // It cannot give the right bytes, though it may go on claiming to.
    };
    // Of a holder that gave this answer to a want's grant.
    static Setback of(const Want& want, wire::Holds holds, const Address& holder, Time asked);

    Kind kind;
    Failure why{};
    Time asked{};
  };

  // REQUIRES: the copy is arriving.
  Download(Tools& tools, const Ref& ref, Pin copy, Lane lane);
  ~Download();

  const ObjectId& id() const { return copy_->id; }
  Copy& copy() const override { return *copy_; }
  bool is_complete() const { return copy_->is_whole(); }
  std::optional<Setback> take_setback() { return std::exchange(setback_, std::nullopt); }

  // Starts where `other` is: in its swarm, with its grant, or in line at its holder.
  void take_over(PeerId holder, Swarm::Member& other, Granted* grant);
  // Starts, or turns to another holder. Blocks that have landed are kept.
  void take_from(PeerId holder);
  // For a download that is starving in a shared swarm with a different holder. The first call
  // proposes `holder` to that swarm, and the second leaves the swarm.
  void insist_on(PeerId holder);
  // Asks no more of the holder. A swarm's other members are still asked.
  void let_holder_go();
  // The same, for a holder that will be asked again. An idle swarm gives its turn to another.
  void pause();
  // Leaves a shared swarm, for one of its own.
  void go_alone();
  // From the next take_from() on it has a swarm of its own, even if it is small.
  void note_popularity();
  // Whether a Referral may be followed: only once, and not after a bad block or a change of holder.
  bool take_referral() { return std::exchange(is_referable_, false); }

  // A piece is on its way from the holder, and would be thrown away by take_from().
  bool is_in_flight() const { return granted_count() > 0; }
  // Checks a block once more, and fetches it again if it has gone bad.
  // REQUIRES: the block has landed.
  void audit(std::uint32_t block);
  // The reason for which the copy is dropped, if it is not complete by then.
  void fail(ErrorCode code) { failure_ = code; }
  void on_piece(const Landed& piece) override;

 private:
  std::optional<Range> choose() override;

  Range range_of(std::uint32_t block) const override;
  bool land(Want& from, const Landed& piece) override;
  void on_refused(const Want& by, wire::Holds holds, Time asked) override;
  void on_released() override { report({Setback::Kind::kReleased}); }

  void report(const Setback& setback);

  Tools& tools_;
  Pin copy_;
  std::uint32_t missing_blocks_;
  bool is_referable_;
  bool is_popular_ = false;
  bool has_started_ = false;
  bool has_insisted_ = false;
  ErrorCode failure_ = ErrorCode::kCancelled;
  std::optional<Setback> setback_;
};

// What a reader is told of a holder that gave this answer.
Failure denial_of(wire::Holds holds, const Address& holder);

}  // namespace plasmid
