// Whether the usual link to one peer works, which a pong on the probe link does not show. A proxy
// may stall one connection, and a path may pass small packets and drop large ones.
#pragma once

#include <cstdint>
#include <optional>

#include "base/timeouts.h"

namespace plasmid {

class LinkHealth {
 public:
  // A link is given up once its connections have done nothing but stall for this long.
  static constexpr Ticks kHopelessAfter = 5 * kTicksPerTimeout;

  void on_read(std::uint64_t bytes, Ticks now);
  // Bytes that the peer has acknowledged, or that were read.
  void on_carried(std::uint64_t bytes);
  // The probe link has brought a pong while a ping is open on this link.
  void on_overtaken(Ticks now);
  void on_reset(Ticks now);

  Ticks read_at() const { return read_at_; }
  bool has_carried() const { return carried_ > 0; }
  bool was_overtaken(Ticks now) const { return now - overtaken_at_ <= kAskAfter; }
  // Lately pongs have come on the probe link, and nothing has come on this one since.
  bool is_overtaken(Ticks now) const {
    return overtaken_since_ && now - overtaken_at_ <= kConnectWithin;
  }
  // It has been overtaken for so long that a new connection is worth a try.
  bool is_stalled(Ticks now) const;
  // For how long the present connection has been overtaken, if it fell silent as soon as it began.
  Ticks stalled_for(Ticks now) const;
  bool is_hopeless(Ticks now) const {
    return fruitless_since_ && fruitless_at_ - *fruitless_since_ >= kHopelessAfter &&
           now - fruitless_at_ <= kTicksPerTimeout;
  }

 private:
  // These four are of the present connection.
  std::uint64_t carried_ = 0;
  Ticks began_at_ = 0;       // Its first read.
  bool has_lasted_ = false;  // It has gone on bringing bytes for a while.
  bool has_worked_ = false;  // It has lasted, or has carried a block in either direction.
  Ticks read_at_ = 0;
  Ticks reset_at_ = 0;
  std::optional<Ticks> overtaken_since_;
  Ticks overtaken_at_ = 0;
  // A run of connections that were overtaken when they ended, and had never worked.
  std::optional<Ticks> fruitless_since_;
  Ticks fruitless_at_ = 0;
};

}  // namespace plasmid
