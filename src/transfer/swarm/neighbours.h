// Chooses the peers that one large download trades blocks with. Once the swarm has formed, they are
// the nodes next to this one on the Rings.
//
// A newcomer is introduced to the nodes that are then its neighbours, and takes its place between
// them. Those nodes let each other go, even if they have far more blocks than the newcomer, because
// an even graph is worth more.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "transfer/source.h"
#include "transfer/swarm/rings.h"

namespace plasmid {

class Neighbours {
 public:
  Neighbours(Context& context, Peers& peers, Sources& sources, const Ref& ref);

  // Those of `others` to ask. With `starving`, any will do.
  std::vector<PeerId> choose(std::span<const Address> others, bool starving);
  bool would_choose(PeerId peer) const;
  bool has_room() const;

  // How many sources the window is to be shared among.
  std::size_t feeders() const { return std::ranges::count_if(sources_, feeds); }
  static bool feeds(const Source& source) {
    return source.state == Source::State::kReady && !source.displaced;
  }

  void on_changed() { reviewed_ = false; }
  // Before the source is destroyed.
  void on_leaving(const Source& source);
  // A source that others have displaced, and that owes no piece.
  Source* find_displaced();

  // These two ask for introductions: if a neighbour has gone, or now and then while none feeds it.
  void fill_gap();
  void tick(Ticks starved_for);

 private:
  bool is_member(const Source& source) const;
  Rings rings() const;
  void review();
  void recruit(bool spare_the_slow);
  void ask_again(Source& source);

  Context& context_;
  Peers& peers_;
  Sources& sources_;
  ObjectId id_;
  PeerId home_;  // It is on no ring.
  Ticks phase_;  // So that a swarm does not ask all at once.
  std::vector<PeerId> passed_over_;
  bool reviewed_ = true;
  bool has_gap_ = false;
};

}  // namespace plasmid
