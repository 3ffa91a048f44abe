// Whom one large fetch trades with: those next to it on the Rings, once the swarm has formed.
//
// A newcomer is introduced to its neighbours of the moment, and takes its place between them. They
// then let each other go, however far ahead of it they are: an even graph is worth more.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "transfer/rings.h"
#include "transfer/source.h"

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
