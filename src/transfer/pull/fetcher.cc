#include "transfer/pull/fetcher.h"

#include <algorithm>

namespace plasmid {

// Starting and ending

void Fetcher::Waiter::stop_waiting() {
  if (!is_linked()) return;
  unlink();
  if (fetch_ != nullptr) enlist(fetch_->fetcher.deserted_, *fetch_);
}

Fetcher::Fetch* Fetcher::find(const ObjectId& id) const {
  const auto found = fetches_.find(id);
  return found == fetches_.end() ? nullptr : found->second.get();
}

Fetcher::Fetch& Fetcher::join(const Ref& ref, Waiter& waiter, Time since, bool takes_bytes) {
  // A fetch that completed in this round ends first, so that the new waiter does not join it.
  if (!downloads_.changed.empty()) {
    Fetch* done = find(ref.id);
    if (done != nullptr && done->download && done->download->is_complete()) end(*done, {});
  }
  find_or_split(ref.id);
  auto& fetch = fetches_[ref.id];
  if (!fetch) fetch = pool_.make(*this, ref);
  waiter.fetch_ = fetch.get();
  waiter.since_ = since;
  waiter.takes_bytes_ = takes_bytes;
  fetch->waiters.push_back(waiter);
  if (wire::is_image(ref)) {
    if (fetch->ref.size == 0) fetch->ref = ref;  // A dataset's name gives only the id.
    if (fetch->holder) waiter.on_holder(fetch->holder->node());
  }
  if (fetch->search() != nullptr) review_by(*fetch, context_.now);
  return *fetch;
}

void Fetcher::fetch(const Ref& ref, const Pin& copy, const Address& holder, Lane lane,
                    Waiter& waiter, Time since) {
  Fetch& fetch = join(ref, waiter, since, true);
  const PeerId peer = peers_.id_of(holder);
  if (is_offered(lane)) fetch.pusher = peer;
  if (fetch.search() != nullptr) {
    ask(fetch, peer);
  } else if (!fetch.holder) {
    set_holder(fetch, is_offered(lane) ? peer : first_holder(ref, peer));
  }
  // A download can outlast its copy's place in the store, as when the copy's owner has ended.
  if (fetch.download && &fetch.download->copy() == &*copy) return;
  fetch.download.emplace(downloads_, ref, copy, lane);
  if (!is_offered(lane)) return enlist(starting_, fetch);
  is_run_open_ = false;  // Pushes keep their order.
  start(fetch);
}

void Fetcher::monitor(const Ref& ref, Waiter& waiter, Time since) {
  Fetch& fetch = join(ref, waiter, since, false);
  if (fetch.holder || fetch.search() != nullptr) return;
  set_holder(fetch, first_holder(ref, peers_.id_of(ref.home)));
  start(fetch);
}

void Fetcher::monitor_push(const Ref& ref, const Address& pusher, Waiter& waiter, Time since) {
  Fetch& fetch = join(ref, waiter, since, false);
  fetch.pusher = peers_.id_of(pusher);
  if (fetch.search() != nullptr) return ask(fetch, fetch.pusher);
  if (!fetch.holder) rely_on(fetch, fetch.pusher);
}

void Fetcher::follow(const Ref& ref, Waiter& waiter, Time since) {
  monitor(ref, waiter, since);
  waiter.fetch_->is_followed = true;
  if (waiter.fetch_->holder) waiter.on_turned_to(waiter.fetch_->holder->node());
}

void Fetcher::tell_followers(Fetch& fetch) {
  if (!fetch.is_followed) return;
  for (Waiter& waiter : fetch.waiters)
    waiter.on_turned_to(fetch.holder ? fetch.holder->node() : kSelf);
}

void Fetcher::start(Fetch& fetch) {
  fetch.ListHook<Starting>::unlink();
  if (!fetch.holder) return;
  if (fetch.search() == nullptr && has_left(fetch, fetch.holder->node()))
    return void(recover(fetch));
  tell_followers(fetch);
  if (fetch.download && fetch.holder->node() != kSelf) {
    fetch.download->take_from(fetch.holder->node());
    Swarm* swarm = fetch.download->swarm();
    const bool is_large = swarm != nullptr && !swarm->is_shared() &&
                          fetch.ref.size >= context_.settings.shared_swarm_bytes;
    const PeerId second = is_large ? second_holder_of(fetch.ref) : kSelf;
    if (second != kSelf && is_well(second)) swarm->set_second(second);
  }
  keep_polling(fetch);
}

// The fetch leaves the table first, since a waiter that is told may start another.
void Fetcher::end(Fetch& fetch, const Failure& failure) {
  const Failure result = failure.code != ErrorCode::kObjectFreed
                             ? failure
                             : Failure{failure.code, Cause::kNone, fetch.ref.owner_node};
  if (result.code == ErrorCode::kObjectFreed && fetch.ref.is_of_job())
    downloads_.store.note_freed(fetch.ref.id);
  List<Waiter> waiters;
  waiters.swap(fetch.waiters);
  if (fetch.download) fetch.download->fail(result.code);
  fetches_.erase(ObjectId(fetch.ref.id));
  for (Waiter& waiter : waiters) waiter.fetch_ = nullptr;
  while (!waiters.empty()) take_front(waiters).on_fetched(result);
}

void Fetcher::on_download_changed(Download& download) {
  Fetch& fetch = *find(download.id());
  if (download.is_complete()) return end(fetch, {});
  const std::optional<Download::Setback> setback = download.take_setback();
  if (!setback || !fetch.holder) return;
  if (setback->kind != Download::Setback::Kind::kReleased) return on_setback(fetch, *setback);
  download.take_from(fetch.holder->node());
}

void Fetcher::on_setback(Fetch& fetch, const Download::Setback& setback) {
  if (!fetch.holder) return;
  if (setback.kind == Download::Setback::Kind::kDelayed) return on_delay(fetch);
  on_denial(fetch, fetch.holder->node(), setback);
}

// If only readers that wait for room are left, the copy's room is given back.
void Fetcher::on_deserted(Fetch& fetch) {
  if (fetch.waiters.empty()) return end(fetch, {ErrorCode::kCancelled});
  if (std::ranges::none_of(fetch.waiters, &Waiter::takes_bytes_)) fetch.download.reset();
}

bool Fetcher::is_downloading(const ObjectId& id) {
  const Fetch* fetch = find(id);
  if (fetch == nullptr) return runs_.find(id) != nullptr;
  return fetch->download && !fetch->download->is_complete();
}

void Fetcher::on_freed(const ObjectId& id) {
  if (Fetch* fetch = find_or_split(id)) end(*fetch, {ErrorCode::kObjectFreed});
}

void Fetcher::audit(const ObjectId& id, std::uint32_t block) {
  if (is_downloading(id)) find(id)->download->audit(block);
}

// While the holder is healthy

bool Fetcher::is_healthy(PeerId peer) const {
  return peer != kSelf && !detector_.is_suspect(peer) && !detector_.is_unreachable(peer) &&
         !detector_.is_absent(peer) &&
         (!receiver_.is_stalled(peer) || detector_.excuses_delay_of(peer));
}

// The copies of a life that is gone have moved, and the steward knows where. Its address is asked
// only if that does not help.
bool Fetcher::has_left(const Fetch& fetch, PeerId peer) const {
  return fetch.ref.is_of_job() && !wire::is_image(fetch.ref) && peer != fetch.pusher &&
         detector_.is_absent(peer) && !detector_.is_down(peer);
}

// A holder that has not answered a subscription owes no piece, so the Receiver sees no stall. That
// delay is worth acting on only if another holder is known.
bool Fetcher::is_healthy_for(const Fetch& fetch, PeerId peer) const {
  const Swarm* swarm = fetch.ref.has_second() ? fetch.swarm() : nullptr;
  return is_healthy(peer) &&
         (swarm == nullptr || !swarm->has_awaited(peer, context_.now - kAnswerWithin) ||
          detector_.excuses_delay_of(peer));
}

bool Fetcher::is_well(PeerId peer) const {
  const membership::Member* member = searches_.roster.view().find(peers_.address(peer));
  if (lateness_.is_slow(peer)) return false;
  return is_healthy(peer) && (member == nullptr || member->state() == membership::State::kUp);
}

// Going straight to the second holder spares a search, and a dial to a home that may be dead.
PeerId Fetcher::first_holder(const Ref& ref, PeerId home) {
  if (!ref.has_second() || is_well(home)) return home;
  const PeerId second = searches_.second_holder_of(ref);
  const bool is_better = second != kSelf && detector_.is_absent(home) && is_healthy(second);
  return is_better || is_well(second) ? second : home;
}

// A search for each object of a shared swarm would flood the holder and the owner. So none starts
// while the swarm's blocks keep landing.
bool Fetcher::is_fed_by_others(const Fetch& fetch) {
  const Swarm* swarm = fetch.swarm();
  return swarm != nullptr && swarm->is_shared() && swarm->is_fed();
}

// The party to probe for a holder. On the owner's node it is the owner, whose pong proves both
// alive, which halves the pings at a broadcast's source. Suspecting that node sooner would not
// help, since only the owner can name other holders. A pusher is probed as a node, because a push
// goes on while its owner is frozen.
Party Fetcher::party_for(const Ref& ref, PeerId holder) const {
  if (ref.is_of_job() || peers_.address(holder) != ref.owner_node) return {holder};
  return {holder, ref.id.owner};
}

Party Fetcher::party_for(const Fetch& fetch, PeerId holder) const {
  return holder != kSelf && holder == fetch.pusher ? Party{holder} : party_for(fetch.ref, holder);
}

void Fetcher::set_holder(Fetch& fetch, PeerId holder) {
  fetch.holder.emplace(detector_, party_for(fetch, holder));
  if (!wire::is_image(fetch.ref)) return;
  for (Waiter& waiter : fetch.waiters) waiter.on_holder(holder);
}

void Fetcher::rely_on(Fetch& fetch, PeerId holder) {
  set_holder(fetch, holder);
  fetch.ListHook<Polled>::unlink();
  fetch.poll.unlink();
  start(fetch);
}

// The normal state of a fetch: it has a holder and no search.
void Fetcher::keep_polling(Fetch& fetch) {
  if (fetch.search() != nullptr || fetch.ListHook<Polled>::is_linked()) return;
  const PeerId holder = fetch.holder->node();
  fetch.polled_at = context_.ticks;
  find_or_make(holders_, holder).polled.push_back(fetch);
  if (fetch.ref.has_second()) {  // A shared swarm is made only after this.
    fetch.ListHook<Subscribing>::unlink();
    fetch.subscribed_at = context_.now;
    subscribing_.push_back(fetch);
  }
  if (!is_healthy(holder)) recover(fetch);
}

// A fetch that waits for its turn, or for room, would not otherwise notice that its holder has lost
// the object.
void Fetcher::poll(PeerId peer, Holder& holder) {
  if (detector_.presumes_alive(peer)) return;
  const Ticks every = detector_.is_backed_up(peer) ? kTicksPerTimeout : kPollEvery;
  std::size_t count = split_old_runs(holder.runs, every);
  for (; count < wire::kMostItems && !holder.polled.empty(); ++count) {
    if (holder.polled.front().polled_at + every > context_.ticks) return;
    holder.polled.push_back(take_front(holder.polled));
    poll(holder.polled.back());
  }
}

void Fetcher::poll(Fetch& fetch) {
  const PeerId holder = fetch.holder->node();
  fetch.polled_at = context_.ticks;
  const Swarm* swarm = fetch.swarm();
  // The blocks that reach a shared swarm say nothing of its other objects.
  if (swarm != nullptr && swarm->is_fed() && !swarm->is_shared()) return;
  if (swarm != nullptr && !swarm->is_fed()) fetch.download->insist_on(holder);
  questions_.ask({holder}, fetch.poll);
  detector_.probe_now(fetch.holder->party());
}

void Fetcher::poll_now(const ObjectId& id) {
  Fetch* fetch = find(id);
  if (fetch == nullptr || !fetch->ListHook<Polled>::is_linked()) return;
  questions_.ask({fetch->holder->node()}, fetch->poll);
  detector_.probe_now(fetch->holder->party());
}

void Fetcher::tick() {
  for (auto& [peer, holder] : holders_) poll(peer, *holder);
  recover_some();
  boost::unordered::erase_if(holders_, [](const auto& entry) {
    const Holder& holder = *entry.second;
    return holder.runs.empty() && holder.polled.empty() && holder.troubled.empty();
  });
}

// A small object is fetched from the relay. A large one leaves its shared swarm for one of its own,
// where it meets the object's other readers.
void Fetcher::on_referral(PeerId peer, const wire::Referral& referral) {
  Fetch* fetch = find_or_split(referral.object);
  if (!is_downloading(referral.object) || !fetch->download->take_referral()) return;
  if (!fetch->holder || fetch->holder->node() != peer) return;
  if (fetch->recovery && !fetch->recovery->barred.empty()) return;
  // A swamped holder stalls, which starts searches. It has now answered, and needs this most.
  fetch->recovery.reset();
  fetch->download->go_alone();
  const PeerId relay = peers_.id_of(referral.relay);
  if (relay == peer) fetch->download->note_popularity();
  if (relay == peer || !Layout(fetch->ref.size).is_small() || !is_healthy(relay))
    return rely_on(*fetch, peer);
  recovery_of(*fetch).referrer.emplace(detector_, Party{peer});
  rely_on(*fetch, relay);
}

void Fetcher::flush() {
  while (!downloads_.changed.empty()) on_download_changed(take_front(downloads_.changed));
  while (!deserted_.empty() && take_step()) on_deserted(take_front(deserted_));
  start_together();
  split_unanswered();
  recover_unanswered();
  recover_some();
  review_some();
  runs_.flush();
  shrink_if_sparse(fetches_);
}

bool Fetcher::is_flushed() const {
  return downloads_.changed.empty() && starting_.empty() && starting_runs_.empty() &&
         deadline() > context_.now;
}

WaitReason Fetcher::wait_reason(const Waiter& waiter) const {
  using enum WaitReason::Kind;
  const Fetch& fetch = *waiter.fetch_;
  const Swarm* swarm = fetch.swarm();
  if (swarm != nullptr && swarm->is_fed()) return swarm->wait_reason();
  if (const Search* search = fetch.search()) return search->wait_reason();
  if (swarm != nullptr) return swarm->wait_reason();
  const bool is_in_flight = fetch.download && fetch.download->is_in_flight();
  return is_in_flight ? WaitReason{kLink, fetch.holder->node()} : WaitReason{kBudget};
}

}  // namespace plasmid
