#include "transfer/large_download.h"

namespace plasmid {

LargeDownload::LargeDownload(FetchTools& tools, const Ref& ref, Pin copy, Lane lane)
    : Download(tools, ref, std::move(copy), lane),
      swarm_(tools, ref, this->copy(), sources(), lane) {
  start_ticking();
}

bool LargeDownload::accept(Source& source, wire::Holds holds) {
  if (!is_whole(holds) && holds != wire::Holds::kPart) return false;
  swarm_.on_holding(source, holds);
  return true;
}

void LargeDownload::on_introduced(std::span<const Address> others) {
  for (const PeerId other : swarm_.neighbours().choose(others, swarm_.is_starving())) {
    if (swarm_.neighbours().has_room()) ask(other);
  }
}

void LargeDownload::on_watched_by(PeerId peer) {
  if (swarm_.neighbours().has_room() && swarm_.neighbours().would_choose(peer)) ask(peer);
}

void LargeDownload::on_have(PeerId peer, const wire::In<wire::Have>& have) {
  if (Source* source = find_source(sources(), peer)) swarm_.on_have(*source, have);
}

std::optional<Range> LargeDownload::choose(Source& source) {
  if (source.state != Source::State::kReady) return std::nullopt;
  const std::optional<std::uint32_t> block = swarm_.choose(source);
  if (!block) return std::nullopt;
  return range_of(*block);
}

// The word that comes with the blocks also shows that the owner lives, which spares it a question
// from every node of the swarm.
void LargeDownload::note_vouched(Time vouched) {
  if (search() == nullptr && vouched > copy().vouched)
    tools().leases.note_alive(id().owner, vouched);
  Download::note_vouched(vouched);
}

void LargeDownload::on_block(Source& source, std::uint32_t block) {
  if (swarm_.on_block(block)) return end({});
  tools().receiver.queue(source);
  while (Source* displaced = swarm_.neighbours().find_displaced()) remove_source(*displaced);
}

bool LargeDownload::is_progressing() const {
  return copy().has(copy().layout().root()) && starved_for() < kSuspectAfter;
}

void LargeDownload::on_ended(const Failure& failure) {
  failure ? tools().seats.announce_gone(id()) : tools().seats.announce_whole(id());
  Download::on_ended(failure);
}

}  // namespace plasmid
