// The download of an object that is one block. At most one source has a grant for it at a time.
//
// The usual one is a single round trip to the object's home, with no question and no timer. A
// swamped holder may instead refer it to a relay (see referrals.h). It takes such a detour only
// once, and turns back to the holder if the relay fails or is doubted.
#pragma once

#include <cstdint>

#include "base/pool.h"
#include "transfer/download.h"

namespace plasmid {

class SmallDownload final : public Download, public Pooled<SmallDownload> {
 public:
  SmallDownload(FetchTools& tools, const Ref& ref, Pin copy, Lane lane)
      : Download(tools, ref, std::move(copy), lane) {}

  void on_missing(Source& source, std::uint32_t block) override;
  void on_referred(PeerId peer, const Address& relay) override;
  void tick() override;

 private:
  std::optional<Range> choose(Source& source) override;
  void on_granted(Source& /*source*/, std::uint32_t /*block*/) override { is_granted_ = true; }
  void on_block(Source& /*source*/, std::uint32_t /*block*/) override { end({}); }
  void want_again(std::uint32_t block) override;
  void on_leaving(Source& source) override;
  bool turn_back_from(Source& source) override;

  bool is_referable() const;

  // The holder that referred it, if any. That stays a source, so that its silence is counted.
  PeerId referrer_ = kSelf;
  bool awaits_refusal_ = false;  // A referral is followed by a missing piece, which is no failure.
  bool is_granted_ = false;
};

}  // namespace plasmid
