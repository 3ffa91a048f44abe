// Lets go of primaries, and decides when a drain is over. docs/durability.md has the argument.
//
// An owner's Demote is only a hint, since it may be old, or rest on old news. The demoted copy is
// *retained*: it no longer counts as a primary, but cannot be evicted. This node then asks the
// owners, in rounds, whether those objects are saved elsewhere. In the first round each owner has
// the other primaries hashed. In the later ones it only probes their holders, so that the last
// round is short. Copies become cache, and a drain succeeds, only on a round that has just ended.
//
// A drain asks about every copy on the node, since a cached one may have become the last.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "store/store.h"
#include "transfer/detector.h"
#include "transfer/leases.h"
#include "transfer/retained.h"
#include "wire/repair_messages.h"

namespace plasmid {

class Handovers {
 public:
  Handovers(Context& context, Peers& peers, Detector& detector, Store& store, Leases& leases)
      : context_(context),
        peers_(peers),
        detector_(detector),
        store_(store),
        leases_(leases),
        next_tag_(context.settings.incarnation) {}

  // A drain goes on only while it is polled. The answer lacks its tag.
  wire::Undrained on_drain(wire::Drain::Step step);

  // The copies that lie in this owner's rooms are datasets, which have handovers of their own.
  void leave_to_datasets(OwnerId rooms) { dataset_rooms_ = rooms; }

  void on_demote(OwnerId owner, std::span<const std::uint64_t> numbers);
  // An owner wants this copy promoted. REQUIRES: the offer has yet to retain it.
  void on_promotion(const ObjectId& id);
  // For a copy that may be the last, and cannot be promoted here. It is let go as if demoted.
  void retain_until_saved(const Copy& copy);
  void on_saved(PeerId peer, const wire::In<wire::Saved>& saved);
  void on_advanced(const wire::Advanced& advanced);
  // What was sent to that node's owners may have been lost.
  void ask_again(PeerId node);

  void tick();
  bool idle() const { return retained_.empty() && drained_.empty() && !is_drain_open_; }

 private:
  using Numbers = Retained::Numbers;

  // The questions to one owner, with one batch open at a time.
  struct Inquiry final : Detector::Wait {
    enum class State : std::uint8_t { kOpen, kAnswered, kSilent, kRefused, kEnded };

    Inquiry(Handovers& of, const Party& to, bool hashes)
        : handovers(of), party(to), inspects(hashes) {}
    void on_party_failed(const Failure& failure) override;

    Handovers& handovers;
    Party party;
    bool inspects;  // The other primaries have yet to be hashed.
    State state = State::kAnswered;
    std::optional<Detector::Watch> node_watch;  // While it is open.
    Numbers numbers;
    Numbers unsaved;
    Numbers retained_anew;     // Outside a drain, since its first round began.
    std::size_t answered = 0;  // Of `numbers`, from the front. The open batch is up to `asked`.
    std::size_t asked = 0;
    wire::Tag tag = 0;
  };

  // What one call of a drain has achieved, so that doing the same again is not taken for progress.
  struct Best {
    std::uint64_t primaries = UINT64_MAX;
    std::uint64_t unconfirmed = UINT64_MAX;
    Map<ObjectId, std::uint64_t> advanced{};
  };

  bool is_of_dataset(const Copy& copy) const { return copy.host().id.owner == dataset_rooms_; }
  void start_drain();
  void stop_drain();
  void close_drain();
  std::uint64_t poll_drain();
  void judge_round();
  bool is_confirmed() const;
  std::uint64_t finish_drain();
  std::uint64_t ask_primaries_to_leave();
  std::uint64_t sift_primaries();
  void let_go_of_drained();
  std::uint64_t list_all_copies();
  bool is_excused(const Inquiry& inquiry, const Copy& copy) const;
  std::uint64_t count_unconfirmed() const;
  void note_gain(std::uint64_t& best, std::uint64_t now);

  void forget_retained();
  void ask_about_later(const ObjectId& id);
  void let_go_of_demoted();
  void end_round_of_demoted();

  void forget_rounds();
  void begin_round();
  bool is_round_fresh();
  void ask(Inquiry& inquiry);
  void close(Inquiry& inquiry, Inquiry::State state);
  void release(Inquiry& inquiry);

  Context& context_;
  Peers& peers_;
  Detector& detector_;
  Store& store_;
  Leases& leases_;
  std::optional<OwnerId> dataset_rooms_;
  wire::Tag next_tag_;  // Starts at random, so an answer to an earlier life matches nothing.

  Retained retained_{store_};  // Empty during a drain.
  Ticks rests_until_ = 0;
  Map<OwnerId, std::deque<std::uint64_t>> maybe_primaries_;  // Of a drain.
  // Confirmed by a drain that has just succeeded, and still retained.
  std::vector<std::pair<OwnerId, Numbers>> drained_;
  std::uint64_t retentions_seen_ = 0;  // When the last round began.

  StableMap<OwnerId, Inquiry> inquiries_;
  std::size_t open_ = 0;  // Inquiries.
  std::optional<Time> round_began_;
  bool round_inspects_ = false;
  Duration longest_round_{};  // For its answers to count as fresh.

  bool is_drain_open_ = false;  // It has started, and has not succeeded, lapsed or been cancelled.
  Ticks polled_at_ = 0;
  Ticks lapses_after_ = kTicksPerTimeout;  // Without a poll.
  std::uint64_t stops_ = 0;
  std::uint64_t gains_ = 0;
  std::uint64_t unconfirmed_ = 0;
  Time confirmed_ = Time::min();  // When the last round began, if it found nothing missing.
  Best best_;
};

}  // namespace plasmid
