#include "transfer/flow/congestion_window.h"

#include <algorithm>

#include "base/units.h"
#include "cluster/detector/detector.h"

namespace plasmid {
namespace {

constexpr std::uint64_t kLeast = 60 * kKiB;  // A block.
constexpr std::uint64_t kMostAtFirst = kMiB;
// By then the limit has grown past any usual window.
constexpr Ticks kLastsFor = 3 * kTicksPerTimeout;
// Fewer late peers than this, or than one in so many, may have troubles of their own.
constexpr std::size_t kFewestLate = 3;
constexpr std::size_t kOneIn = 32;

}  // namespace

std::optional<std::uint64_t> CongestionWindow::limit() const {
  if (congested_at_ <= context_.now - context_.length_of(kLastsFor)) return std::nullopt;
  return limit_;
}

void CongestionWindow::on_pong(PeerId link, Duration latency) {
  const PeerId peer = peer_at(link);
  Duration& quickest = quickest_.try_emplace(peer, latency).first->second;
  quickest = std::min(quickest, latency);
  answered_.insert(peer);
  if (latency > quickest + context_.length_of(1) && links_.take_path_trouble(link))
    late_.insert(peer);
}

void CongestionWindow::tick(std::uint64_t granted) {
  if (context_.ticks % Detector::kProbeAfter != 0) return;
  const bool is_congested = late_.size() >= std::max(kFewestLate, answered_.size() / kOneIn);
  const bool is_prompt = answered_.size() > 2 * late_.size();  // Silence shows nothing.
  answered_.clear();
  late_.clear();
  if (is_congested && granted > 0) {
    limit_ = std::max(kLeast, std::min(limit().value_or(kMostAtFirst), granted) / 2);
    congested_at_ = context_.now;
  } else if (is_prompt && limit()) {
    limit_ += limit_ / 8;
  }
}

}  // namespace plasmid
