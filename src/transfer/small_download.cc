#include "transfer/small_download.h"

namespace plasmid {

std::optional<Range> SmallDownload::choose(Source& source) {
  if (source.state != Source::State::kReady || is_granted_) return std::nullopt;
  Range range = range_of(0);
  range.is_referable = is_referable();
  return range;
}

void SmallDownload::want_again(std::uint32_t /*block*/) {
  is_granted_ = false;
  for (Source& source : sources()) tools().receiver.queue(source);
}

void SmallDownload::on_leaving(Source& source) {
  if (source.granted_count() > 0) want_again(0);
}

void SmallDownload::on_missing(Source& source, std::uint32_t block) {
  if (source.peer() == referrer_ && std::exchange(awaits_refusal_, false)) return want_again(block);
  Download::on_missing(source, block);
}

void SmallDownload::tick() {
  Download::tick();
  if (search() == nullptr) stop_ticking();
}

// Only a first try may be referred: a download that has met any trouble has no time for a detour.
bool SmallDownload::is_referable() const {
  return lane() != Lane::kPushes && search() == nullptr && referrer_ == kSelf &&
         !has_had_setbacks() && sources().size() == 1 && sources().front().mismatches == 0;
}

void SmallDownload::on_referred(PeerId peer, const Address& relay) {
  if (!is_referable() || sources().front().peer() != peer) return;
  referrer_ = peer;
  awaits_refusal_ = true;
  const PeerId other = tools().peers.id_of(relay);
  if (!can_add(other) || tools().peers.is_doubted(other)) return;
  sources().front().state = Source::State::kTurnedAway;
  try_holder(other);
}

bool SmallDownload::turn_back_from(Source& source) {
  Source* holder = find_source(sources(), referrer_);
  if (holder == nullptr || holder == &source || holder->state != Source::State::kTurnedAway)
    return false;
  holder->state = Source::State::kReady;
  remove_source(source);
  tools().receiver.queue(*holder);
  update_search();
  return true;
}

}  // namespace plasmid
