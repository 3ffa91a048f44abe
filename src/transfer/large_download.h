// The download of an object of many blocks, which is this node's part in the object's swarm.
//
// It can use a source that has only some of the blocks, and it must have a seat at a source before
// it grants. Its Swarm decides which block to ask of whom, and which neighbours to keep.
#pragma once

#include <cstdint>

#include "transfer/download.h"
#include "transfer/swarm/swarm.h"

namespace plasmid {

class LargeDownload final : public Download {
 public:
  LargeDownload(FetchTools& tools, const Ref& ref, Pin copy, Lane lane);

  void on_have(PeerId peer, const wire::In<wire::Have>& have) override;
  void on_watched_by(PeerId peer) override;

 private:
  std::optional<Range> choose(Source& source) override;
  void on_granted(Source& source, std::uint32_t block) override {
    swarm_.on_granted(source, block);
  }
  std::uint64_t share_of(const Source& source) const override { return swarm_.share_of(source); }
  void note_vouched(Time vouched) override;
  void on_block(Source& source, std::uint32_t block) override;
  void want_again(std::uint32_t block) override { swarm_.want_again(block); }

  bool needs_seat() const override { return true; }
  bool accept(Source& source, wire::Holds holds) override;
  void on_introduced(std::span<const Address> others) override;
  void on_leaving(Source& source) override { swarm_.on_leaving(source); }

  Ticks starved_for() const override { return swarm_.starved_for(); }
  bool is_progressing() const override;
  void on_tick() override { swarm_.tick(); }
  void on_ended(const Failure& failure) override;

  Swarm swarm_;
};

}  // namespace plasmid
