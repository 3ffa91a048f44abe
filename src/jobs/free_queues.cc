#include "jobs/free_queues.h"

#include <algorithm>
#include <ranges>

namespace plasmid::jobs {

void BatchQueue::flush() {
  if (!has_work()) return;
  waiters_.swap(next_waiters_);
  refusal_ = {};
  open_next();
  go_on();
}

void BatchQueue::go_on() {
  pending_ = send_some([this](const catalog::Reply& reply) {
    if (reply.failure) refusal_ = reply.failure;
    on_reply(reply);
    go_on();
  });
  while (!pending_ && !waiters_.empty()) take_front(waiters_).on_batch_done(refusal_);
}

void FreeReader::open_next() {
  open_.assign(next_.begin(), next_.end());
  next_.clear();
}

catalog::Pending FreeReader::send_some(catalog::Client::OnReply then) {
  sent_ = {};
  for (const OwnerId id : open_ | std::views::take(wire::kMostItems)) {
    const Share* share = cluster_.shares.find(id);
    sent_.push_back({id, share == nullptr ? wire::CatalogPosition{} : share->opened_at});
  }
  if (sent_.empty()) return {};
  return cluster_.catalog.ask(wire::AskFrees{follows_, from_word_}, sent_,
                              catalog::Patience::kForever, std::move(then));
}

void FreeReader::on_reply(const catalog::Reply& reply) {
  const auto freed = reply.as<wire::FreedNumbers>();
  const std::size_t done = freed ? std::min<std::size_t>(freed->done, sent_.size()) : sent_.size();
  from_word_ = freed ? freed->next_word : 0;
  open_.erase(open_.begin(), open_.begin() + static_cast<std::ptrdiff_t>(done));
  if (!freed) return;
  for (const wire::ShareRun& item : freed->items) {
    const auto asked = std::ranges::lower_bound(sent_, item.share, {}, &wire::StampedShare::share);
    const Share* share = cluster_.shares.find(item.share);
    if (share == nullptr || asked == sent_.end() || asked->share != item.share) continue;
    on_item_(item,
             asked->known_at != wire::CatalogPosition{} && asked->known_at == share->opened_at);
  }
  for (const wire::StampedShare& asked : sent_ | std::views::take(follows_ ? done : 0)) {
    if (Share* share = cluster_.shares.find(asked.share)) share->has_frees = true;
  }
}

}  // namespace plasmid::jobs
