// Decides which block of a large object to ask of which source, and how much of the window each
// source gets. Each LargeDownload has one. With a single source, the result is simply a pipelined
// transfer.
#pragma once

#include <cstdint>
#include <optional>

#include "store/copy.h"
#include "transfer/source.h"
#include "transfer/swarm/neighbours.h"
#include "transfer/swarm/picker.h"
#include "transfer/swarm/seats.h"

namespace plasmid {

class Swarm {
 public:
  struct Tools {
    Context& context;
    Peers& peers;
    Receiver& receiver;
    Seats& seats;
  };

  Swarm(const Tools& tools, const Ref& ref, Copy& copy, Sources& sources, Lane lane);

  std::uint64_t share_of(const Source& source) const;
  std::optional<std::uint32_t> choose(Source& source);
  void on_granted(Source& source, std::uint32_t block);

  void on_holding(Source& source, wire::Holds holds);
  void on_have(Source& source, const wire::In<wire::Have>& have);
  // Before the source is destroyed.
  void on_leaving(Source& source);

  // A checked block has landed. True if it was the last.
  bool on_block(std::uint32_t block);
  // A granted block did not land, or one that had is found damaged.
  void want_again(std::uint32_t block);

  Neighbours& neighbours() { return neighbours_; }
  bool is_starving() const { return starved_for() >= kBriefly; }

  void tick();
  Ticks starved_for() const { return tools_.context.ticks - last_block_; }

 private:
  double weight_of(const Source& source) const;
  void ask_for_more(Source& source);
  void wake_sources();

  const Tools& tools_;
  Copy& copy_;
  Sources& sources_;
  Lane lane_;
  Layout layout_;
  Picker picker_;
  std::uint32_t landed_ = 0;
  Ticks last_block_;
  Neighbours neighbours_;
};

}  // namespace plasmid
