// Which partner takes a home's next copies, and when to ask a further one.
//
// Partners take turns by bytes, so the small objects of many producers share one frame, and a loss
// is repaired over several links. A partner is *late* once it has taken several times as long as
// the others lately have, or sooner if it has taken few bytes and nothing else is left. To ask
// another then costs traffic, which a budget bounds.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "jobs/cluster.h"

namespace plasmid::jobs {

class Partners {
 public:
  static constexpr std::uint64_t kBytesInTurn = kMiB;

  struct Choice {
    PeerId to;
    wire::Keep keep;  // It insists only if all in line have lately been crowded.

    bool operator==(const Choice&) const = default;
  };

  // Copies that are on their way to one partner.
  struct Load : Choice {
    std::uint64_t bytes;
    std::uint64_t with_earlier;  // And all that were ahead of them.
    std::uint64_t delivered_before;
    Time began;
  };

  explicit Partners(Cluster& cluster) : cluster_(cluster) {}

  // It is up and not late, and in no rack of `counted` or of this node while another rack is up.
  bool will_do(PeerId node, std::span<const PeerId> counted) const;
  // One that will do, and is none of `asked`.
  std::optional<Choice> choose(std::span<const Choice> asked, std::span<const PeerId> counted);
  Load begin(const Choice& choice, std::uint64_t bytes);
  // Each load ends in one of these ways.
  void on_stored(const Load& load);
  void on_refused(const Load& load, const Failure& why);
  void on_overtaken(const Load& load);
  void on_needless(const Load& load);

  // By what is known now.
  Time late_at(const Load& load) const;
  // Whether a late load may be sent to another partner too. It is then counted as extra.
  bool may_hedge(const Load& load);
  // True once this node's own link is shown to work, if a hedge has waited for that.
  bool take_evidence();

 private:
  struct Partner {
    std::uint64_t open_bytes = 0;
    // Smoothed: the time for a small load, and for each kBytesInPace of a large one.
    std::array<Duration, 2> paces{};
    Time crowded_until = Time::min();
    Time full_until = Time::min();  // It has refused.
  };

  bool is_in_new_rack(const wire::RosterEntry& member, std::span<const PeerId> counted) const;
  bool can_spare_scatterers() const;
  bool sits_out(const wire::RosterEntry& member) const;
  Duration usual_pace(bool of_large) const;

  double part_delivered(const Load& load) const;

  Cluster& cluster_;
  Lateness& lateness_ = cluster_.tools.transfer.lateness();
  Map<PeerId, Partner> partners_;
  std::uint64_t open_bytes_ = 0;
  PeerId in_turn_ = kSelf;
  std::uint64_t bytes_in_turn_ = 0;
  std::uint64_t turns_ = 0;
  Time unproved_since_ = kNever;
  std::int64_t extra_bytes_ = 0;  // What hedges have cost, less what other loads have earned.
};

}  // namespace plasmid::jobs
