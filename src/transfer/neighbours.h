// Whom one large fetch trades with: those next to it on the Rings, once the swarm has formed.
//
// A newcomer is introduced to its neighbours of the moment, and takes its place between them. They
// then let each other go, unless the newcomer is too far behind to take over.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "transfer/rings.h"
#include "transfer/source.h"

namespace plasmid {

class Neighbours {
 public:
  // `landed` counts this node's own blocks.
  Neighbours(Peers& peers, Random& random, Sources& sources, const Ref& ref,
             const std::uint32_t& landed);

  // Those of `others` to ask. With `starving`, any will do.
  std::vector<PeerId> choose(std::span<const Address> others, bool starving);
  bool would_choose(PeerId peer) const;
  bool has_room() const;

  // How many sources the window is to be shared among.
  std::size_t feeders() const;

  void on_changed() { reviewed_ = false; }
  // Before the source is destroyed.
  void on_leaving(const Source& source);
  // A source that others have displaced, and that owes no piece.
  Source* find_displaced();

  // Asks for introductions if there is a gap to fill.
  void recruit(bool starving);

 private:
  bool is_far_ahead(const Source& source) const { return source.blocks > landed_ + lead_; }
  bool is_far_behind(const Source& source) const { return source.blocks + lead_ < landed_; }
  bool is_member(const Source& source) const;
  bool are_too_few() const;
  Rings rings() const;
  void review();
  void ask_again(Source& source);

  Peers& peers_;
  Random& random_;
  Sources& sources_;
  ObjectId id_;
  PeerId home_;  // It is on no ring.
  const std::uint32_t& landed_;
  std::uint32_t lead_;
  std::vector<PeerId> passed_over_;
  bool reviewed_ = true;
  bool has_gap_ = false;
};

}  // namespace plasmid
