// Chooses holders so that an object's primaries stand in different racks.
//
// --peers has no labels, so an owner learns a node's rack only by having that node probed. It asks
// about a node when that node's turn comes, and so knows the racks of few.
#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "owner/holders.h"
#include "owner/record.h"

namespace plasmid {

class Racks {
 public:
  // How many candidates are considered before a rack may take a second primary. That is more than a
  // rack holds, and it bounds the probes where there are fewer racks than copies.
  static constexpr std::size_t kMostCandidates = 64;

  struct Choice {
    std::optional<HolderIndex> holder{};
    bool awaits_probe = false;  // Choose again when a probe is answered, or after a beat.
  };

  explicit Racks(Holders& holders) : holders_(holders) {}

  // The first of the candidates whose rack has none of the object's primaries. A shunned one is a
  // last choice, and a silent one is passed over.
  Choice choose(const Record& record, std::span<const HolderIndex> candidates);

  // It is a primary that shares its rack with another, and may give way because it is not the home.
  bool is_crowded(const Record& record, const Location& location) const;
  // As a primary, it would let a crowded one give way.
  bool would_spread(const Record& record, const Location& location) const;

 private:
  bool probe_primaries(const Record& record);
  void probe_unknown(std::span<const HolderIndex> candidates);
  bool shares_rack(const Record& record, HolderIndex holder) const;

  Holders& holders_;
};

}  // namespace plasmid
