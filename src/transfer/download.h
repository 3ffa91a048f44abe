// A fetch that fills a copy in the store.
//
// Every block is checked as it lands, and one that fails is fetched again. When the download ends,
// its copy is either whole or dropped, so no reader ever sees a part of it. The two subclasses
// decide which block to ask of which source.
#pragma once

#include <cstdint>

#include "transfer/fetch.h"

namespace plasmid {

class Download : public Fetch {
 public:
  Download* as_download() final { return this; }

  // `checksum` is of the bytes that landed. `vouched` is when the owner last said that the object
  // was live, as far as the source knows.
  void on_piece(Source& source, std::uint32_t block, std::uint64_t checksum, Time vouched);
  // The source has answered a grant with word that it does not have the block.
  virtual void on_missing(Source& source, std::uint32_t block);
  // Checks a block once more, and fetches it again if it has gone bad.
  // REQUIRES: the block has landed, or is the root.
  void audit(std::uint32_t block);

  // Each of these messages concerns one kind of download, and the other kind ignores it.
  virtual void on_referred(PeerId /*peer*/, const Address& /*relay*/) {}
  virtual void on_have(PeerId /*peer*/, const wire::In<wire::Have>& /*have*/) {}
  virtual void on_watched_by(PeerId /*peer*/) {}

 protected:
  Download(FetchTools& tools, const Ref& ref, Pin copy, Lane lane)
      : Fetch(tools, ref, lane), copy_(std::move(copy)) {}

  // REQUIRES: the download has not ended.
  Copy& copy() const { return *copy_; }
  Range range_of(std::uint32_t block) const { return {id(), block, copy_->extent_of(block)}; }

  virtual void note_vouched(Time vouched) { copy_->vouched = std::max(copy_->vouched, vouched); }
  void on_ended(const Failure& failure) override;

 private:
  // A block has landed and passed its check.
  virtual void on_block(Source& source, std::uint32_t block) = 0;
  // A granted block did not land, or one that had landed is found damaged.
  virtual void want_again(std::uint32_t block) = 0;

  void on_mismatch(Source& source, std::uint32_t block);

  Pin copy_;
};

}  // namespace plasmid
