#pragma once

#include <algorithm>
#include <cstdint>
#include <list>

#include "base/bitmap.h"
#include "transfer/peers.h"
#include "transfer/receiver.h"
#include "wire/peer_messages.h"

namespace plasmid {

class Fetch;

// A partial holder is not a location: a fetch whose sources are all partial may never end.
inline bool is_whole(wire::Holds holds) {
  return holds == wire::Holds::kWhole || holds == wire::Holds::kSeeding;
}

// A peer that one fetch gets bytes from, or hopes to. The hook lists all the sources at one peer.
struct Source final : Want, ListHook<Source> {
  enum class State : std::uint8_t { kAsked, kReady, kTurnedAway };

  Source(Fetch& of, Peers& peers, PeerId id, Lane lane)
      : Want(id, lane), fetch(of), wait(peers, id) {}

  std::optional<Range> choose() override;
  void on_granted(std::uint32_t block) override;
  std::uint64_t share() const override;

  bool is_whole() const { return plasmid::is_whole(holds); }

  bool owes_answer() const { return asked_at != kNever; }

  Fetch& fetch;
  Peers::Wait wait;
  State state = State::kAsked;
  wire::Holds holds = wire::Holds::kNothing;
  std::uint8_t mismatches = 0;  // In a row.
  bool watched = false;  // It may keep a seat until told, even if the ref says the object is small.
  bool asked_for_more = false;
  bool displaced = false;  // By nearer neighbours. It goes once its pieces have landed.
  Time asked_at = kNever;  // Of a Watch that it has not answered.
  Bitmap has;              // Of a large object.
};

using Sources = std::list<Source>;

inline Source* find_source(Sources& sources, PeerId peer) {
  const auto found = std::ranges::find(sources, peer, &Source::peer);
  return found == sources.end() ? nullptr : &*found;
}

}  // namespace plasmid
