#include "core/scatter.h"

namespace plasmid {

Scatter::Scatter(Worker& worker, wire::Tag tag, std::span<const Address> destinations)
    : Request(worker, tag) {
  for (const Address& destination : destinations) watchlist_.add_node(destination);
}

void Scatter::tick() {
  watchlist_.take_failed_nodes(failed_);
  for_each_member(drafts_, [this](Drafts& drafts) {
    if (!failed_.empty() && drafts.waits_for_room()) refuse(drafts);
  });
}

bool Scatter::add(Drafts& drafts) {
  const bool has_news = !failed_.empty();
  has_news ? refuse(drafts) : drafts_.push_back(drafts);
  return !has_news;
}

void Scatter::refuse(Drafts& drafts) {
  drafts.refuse(transfer_.peers.failure(ErrorCode::kNodeUnreachable, failed_.back()));
  failed_.pop_back();
}

}  // namespace plasmid
