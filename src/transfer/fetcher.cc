#include "transfer/fetcher.h"

#include <algorithm>

namespace plasmid {
namespace {

// Bars a holder that keeps claiming a copy and then denying it.
constexpr std::uint32_t kMostDenials = 100;

}  // namespace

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
  auto& fetch = fetches_[ref.id];
  if (!fetch) fetch = pool_.make(*this, ref);
  waiter.fetch_ = fetch.get();
  waiter.since_ = since;
  waiter.takes_bytes_ = takes_bytes;
  fetch->waiters.push_back(waiter);
  if (fetch->search() != nullptr) review_by(*fetch, context_.now);
  return *fetch;
}

void Fetcher::fetch(const Ref& ref, const Pin& copy, const Address& holder, Lane lane,
                    Waiter& waiter, Time since) {
  Fetch& fetch = join(ref, waiter, since, true);
  const PeerId peer = peers_.id_of(holder);
  if (lane == Lane::kPushes) fetch.pusher = peer;
  if (fetch.search() != nullptr) {
    ask(fetch, peer);
  } else if (!fetch.holder) {
    set_holder(fetch, peer);
  }
  // A download can outlast its copy's place in the store, as when the copy's owner has ended.
  if (fetch.download && &fetch.download->copy() == &*copy) return;
  fetch.download.emplace(downloads_, ref, copy, lane);
  if (lane == Lane::kPushes) return start(fetch);  // Pushes keep their order.
  enlist(starting_, fetch);
}

void Fetcher::monitor(const Ref& ref, Waiter& waiter, Time since) {
  Fetch& fetch = join(ref, waiter, since, false);
  if (fetch.holder || fetch.search() != nullptr) return;
  set_holder(fetch, peers_.id_of(ref.home));
  start(fetch);
}

void Fetcher::start(Fetch& fetch) {
  fetch.ListHook<Starting>::unlink();
  if (!fetch.holder) return;
  if (fetch.download && fetch.holder->node() != kSelf) {
    fetch.download->take_from(fetch.holder->node());
  }
  keep_polling(fetch);
}

// Readers that want the same objects make the same groups, and so meet in the same swarms.
void Fetcher::start_together() {
  using Source = std::pair<PeerId, OwnerId>;
  const auto source_of = [](const Fetch& fetch) {
    return Source{fetch.holder->node(), fetch.ref.id.owner};
  };
  const auto may_share = [&](const Fetch& fetch) {
    return fetch.download && !fetch.recovery && fetch.holder->node() != kSelf &&
           fetch.ref.size < Swarm::kLeastForOwnSwarm;
  };
  Map<Source, std::uint64_t> bytes;
  if (!starting_.empty() && &starting_.front() != &starting_.back()) {
    for (const Fetch& fetch : starting_) {
      if (may_share(fetch)) bytes[source_of(fetch)] += fetch.ref.size;
    }
  }
  boost::unordered::erase_if(bytes, [&](const auto& entry) {
    return entry.second < context_.settings.shared_swarm_bytes;
  });
  std::map<Source, std::vector<Download*>> groups;
  while (!starting_.empty()) {
    Fetch& fetch = take_front(starting_);
    if (!bytes.empty() && may_share(fetch) && bytes.contains(source_of(fetch))) {
      groups[source_of(fetch)].push_back(&*fetch.download);
      keep_polling(fetch);
    } else {
      start(fetch);
    }
  }
  for (auto& [source, downloads] : groups) {
    std::ranges::sort(downloads, {}, &Download::id);
    Download::share(downloads, source.first);
  }
}

// The fetch leaves the table first, since a waiter that is told may start another.
void Fetcher::end(Fetch& fetch, const Failure& failure) {
  const Failure result = failure.code != ErrorCode::kObjectFreed
                             ? failure
                             : Failure{failure.code, Cause::kNone, fetch.ref.owner_node};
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
  const PeerId holder = fetch.holder->node();
  if (setback->kind == Download::Setback::Kind::kReleased) return download.take_from(holder);
  on_denial(fetch, holder, *setback);
}

// If only readers that wait for room are left, the copy's room is given back.
void Fetcher::on_deserted(Fetch& fetch) {
  if (fetch.waiters.empty()) return end(fetch, {ErrorCode::kCancelled});
  if (std::ranges::none_of(fetch.waiters, &Waiter::takes_bytes_)) fetch.download.reset();
}

bool Fetcher::is_downloading(const ObjectId& id) const {
  const Fetch* fetch = find(id);
  return fetch != nullptr && fetch->download && !fetch->download->is_complete();
}

void Fetcher::on_freed(const ObjectId& id) {
  if (Fetch* fetch = find(id)) end(*fetch, {ErrorCode::kObjectFreed});
}

void Fetcher::audit(const ObjectId& id, std::uint32_t block) {
  if (is_downloading(id)) find(id)->download->audit(block);
}

// While the holder is healthy

bool Fetcher::is_healthy(PeerId peer) const {
  return peer != kSelf && !detector_.is_suspect(peer) && !detector_.is_unreachable(peer) &&
         !receiver_.is_stalled(peer);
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
Party Fetcher::party_for(const Fetch& fetch, PeerId holder) const {
  const bool is_pusher = holder != kSelf && holder == fetch.pusher;
  if (is_pusher || peers_.address(holder) != fetch.ref.owner_node) return {holder};
  return {holder, fetch.ref.id.owner};
}

void Fetcher::set_holder(Fetch& fetch, PeerId holder) {
  fetch.holder.emplace(detector_, party_for(fetch, holder));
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
  find_or_make(polled_, holder).push_back(fetch);
  if (!is_healthy(holder)) recover(fetch);
}

// A fetch that waits for its turn, or for room, would not otherwise notice that its holder has lost
// the object.
void Fetcher::poll(PeerId holder, List<Fetch, Polled>& fetches) {
  const Ticks every = detector_.is_backed_up(holder) ? kTicksPerTimeout : kPollEvery;
  const Ticks now = context_.ticks;
  for (std::size_t count = 0; count < wire::kMostItems && !fetches.empty(); ++count) {
    Fetch& fetch = fetches.front();
    if (fetch.polled_at + every > now) return;
    fetch.polled_at = now;
    fetches.push_back(take_front(fetches));
    const Swarm* swarm = fetch.swarm();
    // The blocks that reach a shared swarm say nothing of its other objects.
    if (swarm != nullptr && swarm->is_fed() && !swarm->is_shared()) continue;
    if (swarm != nullptr && !swarm->is_fed()) fetch.download->insist_on(holder);
    questions_.ask({holder}, fetch.poll);
    detector_.probe_now(fetch.holder->party());
  }
}

void Fetcher::tick() {
  for (auto& [holder, fetches] : polled_) poll(holder, *fetches);
  boost::unordered::erase_if(polled_, [](const auto& entry) { return entry.second->empty(); });
}

// A small object is fetched from the relay. A large one leaves its shared swarm for one of its own,
// where it meets the object's other readers.
void Fetcher::on_referral(PeerId peer, const wire::Referral& referral) {
  Fetch* fetch = find(referral.object);
  if (!is_downloading(referral.object) || !fetch->download->take_referral()) return;
  if (fetch->recovery || fetch->holder->node() != peer) return;
  fetch->download->go_alone();
  const PeerId relay = peers_.id_of(referral.relay);
  if (!Layout(fetch->ref.size).is_small() || !is_healthy(relay)) {
    return fetch->download->take_from(peer);
  }
  recovery_of(*fetch).referrer.emplace(detector_, Party{peer});
  rely_on(*fetch, relay);
}

// Recovery

Fetcher::Recovery& Fetcher::recovery_of(Fetch& fetch) {
  if (!fetch.recovery) fetch.recovery = std::make_unique<Recovery>(fetch);
  return *fetch.recovery;
}

// Starts a search if there is none, and returns it. A fetch that was referred to a relay goes back
// to the referring holder instead, and the result is null.
Search* Fetcher::recover(Fetch& fetch) {
  Recovery& recovery = recovery_of(fetch);
  if (recovery.referrer) {
    const PeerId referrer = recovery.referrer->node();
    recovery.referrer.reset();
    rely_on(fetch, referrer);
    return nullptr;
  }
  review_by(fetch, context_.now);
  if (recovery.search) return &*recovery.search;
  Search& search = recovery.search.emplace(searches_, fetch.ref);
  fetch.ListHook<Polled>::unlink();
  fetch.poll.unlink();
  const PeerId holder = fetch.holder->node();
  for (const PeerId peer : {holder, peers_.id_of(fetch.ref.home), fetch.pusher}) {
    ask(fetch, peer);
  }
  search.on_claim(holder);  // It stays the holder until it denies that, or another is healthy.
  if (holder == kSelf) fetch.holder.reset();
  if (leases_.is_reporting_damage(fetch.ref.id)) {
    search.note_damage(denial_of(wire::Holds::kDamaged, context_.settings.self));
  }
  return &search;
}

void Fetcher::ask(Fetch& fetch, PeerId peer) {
  if (peer == kSelf || std::ranges::count(fetch.recovery->barred, peer) > 0) return;
  fetch.search()->ask(party_for(fetch, peer));
}

void Fetcher::lose_holder(Fetch& fetch) {
  fetch.holder.reset();
  if (fetch.download) fetch.download->let_holder_go();
}

void Fetcher::on_slow(PeerId peer) {
  List<Fetch, Polled>* fetches = find_stable(polled_, peer);
  if (fetches == nullptr) return;
  for_each_member(*fetches, [this](Fetch& fetch) {
    if (!is_fed_by_others(fetch)) recover(fetch);
  });
}

// The peer may have restarted, so it is no holder until it says again that it has a copy.
void Fetcher::on_reset(PeerId peer) {
  if (List<Fetch, Polled>* fetches = find_stable(polled_, peer)) {
    for_each_member(*fetches, [this](Fetch& fetch) { recover(fetch); });
  }
  List<Search::Candidate>* candidates = find_stable(searches_.candidates, peer);
  if (candidates == nullptr) return;
  for_each_member(*candidates, [&](Search::Candidate& candidate) {
    Fetch& fetch = *find(candidate.question.object);
    fetch.search()->on_reset(peer);
    review_by(fetch, context_.now);
    if (!fetch.holder || fetch.holder->node() != peer) return;
    lose_holder(fetch);
    // A holder may deliver through any number of breaks, be it this object or those ahead of it.
    if (receiver_.has_brought_sound_piece(peer)) fetch.recovery->resets = {};
    if (!fetch.recovery->resets.count(context_.ticks)) return;
    on_denial(fetch, peer,
              {Download::Setback::Kind::kUseless, detector_.blame(ErrorCode::kObjectLost, peer),
               context_.now});
  });
}

void Fetcher::on_denial(Fetch& fetch, PeerId peer, const Download::Setback& setback) {
  if (setback.why.code == ErrorCode::kObjectFreed) return end(fetch, setback.why);
  const bool was_holder = fetch.holder && fetch.holder->node() == peer;
  if (!was_holder && fetch.search() == nullptr) return;
  Search* search = recover(fetch);
  if (search == nullptr) return;
  search->on_denial(peer, setback.why, setback.asked);
  if (setback.why.code == ErrorCode::kObjectCorrupt) search->note_damage(setback.why);
  if (was_holder) lose_holder(fetch);
  const bool is_hopeless = was_holder && ++fetch.recovery->denials % kMostDenials == 0;
  if (is_hopeless || setback.kind == Download::Setback::Kind::kUseless) {
    fetch.recovery->barred.push_back(peer);
    search->remove(peer);
  }
}

void Fetcher::on_answers(PeerId peer, const wire::In<wire::Answers>& answers) {
  const auto batch = questions_.take_answered({peer}, answers.tag, answers.items.size());
  if (!batch) return;
  detector_.on_proof({peer}, batch->asked);
  for (std::size_t i = 0; i < answers.items.size(); ++i) {
    Fetch* fetch = find(batch->objects[i]);
    if (fetch == nullptr || (fetch->download && fetch->download->is_complete())) continue;
    if (answers.items[i] != wire::Holds::kWhole) {
      const Failure why = denial_of(answers.items[i], peers_.address(peer));
      on_denial(*fetch, peer, {Download::Setback::Kind::kDenied, why, batch->asked});
    } else if (Search* search = fetch->search()) {
      search->on_claim(peer);
      review_by(*fetch, context_.now);
    }
  }
}

void Fetcher::on_found(const wire::In<wire::Found>& found) {
  const PeerId holder = peers_.id_of(found.holder);
  for (const std::uint64_t number : found.items) {
    Fetch* fetch = find({found.route.owner, number});
    if (fetch != nullptr && fetch->search() != nullptr) ask(*fetch, holder);
  }
}

void Fetcher::on_listed(PeerId peer, const wire::In<wire::Listed>& listed) {
  const Party owner{peer, listed.route.owner};
  const auto batch = questions_.take_answered(owner, listed.tag, listed.items.size());
  if (!batch) return;
  detector_.on_proof(owner, batch->asked);
  for (std::size_t i = 0; i < listed.items.size(); ++i) {
    Fetch* fetch = find(batch->objects[i]);
    if (fetch == nullptr) continue;
    const auto [fate, is_complete] = listed.items[i];
    if (fate == wire::Fate::kFreed) {
      end(*fetch, {ErrorCode::kObjectFreed});
    } else if (Search* search = fetch->search()) {
      search->on_listed(fate, is_complete != 0, batch->asked);
      review_by(*fetch, context_.now);
    }
  }
}

void Fetcher::review_by(Fetch& fetch, Time time) {
  Recovery& recovery = *fetch.recovery;
  if (recovery.is_linked() && recovery.review_at <= time) return;
  recovery.unlink();
  recovery.review_at = time;
  reviews_.insert(recovery);
}

// One step of a search: turns to a healthy holder if there is one, and otherwise checks the
// waiters' deadlines.
void Fetcher::review(Fetch& fetch) {
  Recovery& recovery = *fetch.recovery;
  if (!settle_on_holder(fetch)) {
    recovery.healthy_since = kNever;
    return judge(fetch);
  }
  // The search lingers for a tick. A holder may find its copy unreadable as soon as it is asked for
  // it, and the other candidates must not then get a new timeout.
  recovery.search->stop_asking_owner();
  recovery.healthy_since = std::min(recovery.healthy_since, context_.now);
  const Time over = recovery.healthy_since + context_.length_of(1);
  if (over > context_.now) return review_by(fetch, over);
  recovery.healthy_since = kNever;
  recovery.search.reset();
  keep_polling(fetch);
}

// True if the fetch now has a healthy holder. A piece that is on its way is given up only if its
// sender has stalled. Each stall takes longer to declare than the last, so the fetch cannot
// alternate between holders for ever.
bool Fetcher::settle_on_holder(Fetch& fetch) {
  if (fetch.holder && is_healthy(fetch.holder->node())) return true;
  Search& search = *fetch.search();
  if (const Swarm* swarm = fetch.swarm()) {
    for (const PeerId peer : swarm->whole_sources()) {
      if (!search.has_candidate(peer)) ask(fetch, peer);
    }
  }
  const auto claimant = search.claimant([this](PeerId peer) { return is_healthy(peer); });
  if (!claimant) return false;
  if (fetch.holder) {
    const bool is_coming = fetch.download && fetch.download->is_in_flight() &&
                           !receiver_.is_stalled(fetch.holder->node()) &&
                           !detector_.is_unreachable(fetch.holder->node());
    if (is_coming || !is_healthy(*claimant)) return false;
  }
  rely_on(fetch, *claimant);
  return is_healthy(*claimant);
}

// Verdicts

// Fails the waiters whose deadlines have come. The fetch goes on for those whose calls began later.
void Fetcher::judge(Fetch& fetch) {
  Search& search = *fetch.search();
  Search::Prospects prospects;
  if (const Swarm* swarm = fetch.swarm()) {
    prospects = {swarm->last_block(), swarm->feeders()};
  }
  List<Waiter> expired;
  Time next = kNever;
  for_each_member(fetch.waiters, [&](Waiter& waiter) {
    const Ticks deadline = search.deadline(waiter.since_, prospects);
    if (deadline > context_.ticks) {
      next = std::min({next, context_.time_of(deadline), search.pursue(waiter.since_, prospects)});
    } else {
      waiter.unlink();
      expired.push_back(waiter);
    }
  });
  if (next != kNever) review_by(fetch, next);
  if (expired.empty()) return;
  if (fetch.waiters.empty()) {
    const Failure verdict = search.verdict(expired.back().since_);
    fetch.waiters.swap(expired);
    return end(fetch, verdict);
  }
  enlist(deserted_, fetch);
  while (!expired.empty()) {
    Waiter& waiter = take_front(expired);
    waiter.on_fetched(search.verdict(waiter.since_));
  }
}

void Fetcher::flush() {
  while (!downloads_.changed.empty()) on_download_changed(take_front(downloads_.changed));
  while (!deserted_.empty()) on_deserted(take_front(deserted_));
  start_together();
  while (deadline() <= context_.now) {
    Recovery& recovery = *reviews_.begin();
    recovery.unlink();
    review(recovery.fetch);
  }
  shrink_if_sparse(fetches_);
}

bool Fetcher::is_flushed() const {
  return downloads_.changed.empty() && deserted_.empty() && starting_.empty() &&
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
