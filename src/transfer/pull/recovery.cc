// The part of the Fetcher that acts once a holder is in trouble: it starts searches, passes on what
// they hear, turns to other holders, and gives the verdicts.
#include <algorithm>

#include "ownership/holder/shares.h"
#include "transfer/pull/fetcher.h"

namespace plasmid {
namespace {

// Bars a holder that keeps claiming a copy and then denying it.
constexpr std::uint32_t kMostDenials = 100;
// Searches that are started or reviewed, and fetches that are given up, in one round of the loop.
// One failure may touch millions.
constexpr std::size_t kMostStepsInRound = 16384;

}  // namespace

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
  const PeerId holder = fetch.holder->node();
  Search& search = recovery.search.emplace(searches_, fetch.ref, holder);
  fetch.ListHook<Polled>::unlink();
  fetch.poll.unlink();
  const PeerId second = searches_.second_holder_of(fetch.ref);
  for (const PeerId peer : {holder, peers_.id_of(fetch.ref.home), second, fetch.pusher}) {
    if (!has_left(fetch, peer)) {
      ask(fetch, peer);
    } else {
      recovery.spares_leavers_until = context_.now + kAnswerWithin;
    }
  }
  // It stays the holder until it denies that, or another is healthy.
  search.on_claim(holder, Time::min());
  if (holder == kSelf) fetch.holder.reset();
  if (has_left(fetch, holder)) lose_holder(fetch);
  if (leases_.is_reporting_damage(fetch.ref.id)) {
    search.note_damage(denial_of(wire::Holds::kDamaged, context_.settings.self));
  }
  return &search;
}

void Fetcher::ask(Fetch& fetch, PeerId peer, bool is_unsure) {
  if (peer == kSelf || std::ranges::count(fetch.recovery->barred, peer, &Bar::holder) > 0) return;
  fetch.search()->ask(party_for(fetch, peer), is_unsure);
}

void Fetcher::lose_holder(Fetch& fetch) {
  fetch.holder.reset();
  if (fetch.download) fetch.download->let_holder_go();
  tell_followers(fetch);
}

void Fetcher::on_slow(PeerId peer) {
  Holder* holder = find_stable(holders_, peer);
  if (holder == nullptr || detector_.excuses_delay_of(peer)) return;
  for (Run& run : holder->runs) split_troubled(run, {});
  for_each_member(holder->polled, [&](Fetch& fetch) {
    if (is_fed_by_others(fetch)) return;
    fetch.ListHook<Polled>::unlink();
    holder->troubled.push_back(fetch);
  });
  enlist(troubled_, *holder);
  recover_some();
}

// Its objects come from their other holders for a while, with no search. Only a few peers are
// avoided at a time: if more lag, the cause is load, and to ask twice would add to it.
void Fetcher::on_lagging(const Receiver::Lag& lag) {
  constexpr std::size_t kMembersForEach = 16;
  const PeerId peer = lag.peer;
  Holder* holder = find_stable(holders_, peer);
  if (holder == nullptr || detector_.presumes_alive(peer)) return;
  const std::size_t most = 1 + (searches_.roster.nodes().size() / kMembersForEach);
  if (!lag.is_alone && !lateness_.is_slow(peer) && lateness_.slow_peers() >= most) return;
  std::vector<ObjectId> movable;
  const auto consider = [&](const Ref& ref) {
    if (ref.has_second() && ref.size < Swarm::kLeastForOwnSwarm) movable.push_back(ref.id);
  };
  for (const Fetch& fetch : holder->polled) {
    if (fetch.download && fetch.pusher == kSelf) consider(fetch.ref);
  }
  for (const Run& run : holder->runs) {
    if (!run.has_seconds || is_offered(run.lane()) || movable.size() >= wire::kMostItems) continue;
    for (const Parcel* parcel : run.parcels()) consider(parcel->ref());
  }
  const List<Search::Candidate>* claims = find_stable(searches_.claimants, peer);
  if (!movable.empty() || (claims != nullptr && !claims->empty()))
    lateness_.on_overtaken(peer, lag.length);
  for (const ObjectId& id : movable) {
    Fetch* fetch = find_or_split(id);
    if (fetch == nullptr || fetch->search() != nullptr) continue;
    if (fetch->recovery && (fetch->recovery->denials > 0 || fetch->recovery->referrer)) continue;
    const PeerId home = peers_.id_of(fetch->ref.home);
    const PeerId other = home == peer ? second_holder_of(fetch->ref) : home;
    if (!is_well(other) || fetch->download->is_complete()) continue;
    fetch->download->go_alone();
    rely_on(*fetch, other);
  }
}

// The peer may have restarted, so it is no holder until it says again that it has a copy. Only the
// searches that it has said so to are concerned: a dead node refuses a dial at every tick.
void Fetcher::on_reset(PeerId peer) {
  const Receiver::Yield yield = receiver_.yield_of(peer);
  if (List<Search::Candidate>* claims = find_stable(searches_.claimants, peer)) {
    for_each_member(*claims, [&](Search::Candidate& claim) {
      forget_claim(*find(claim.question.object), peer, yield);
    });
  }
  Holder* holder = find_stable(holders_, peer);
  if (holder == nullptr) return;
  for (Run& run : holder->runs) split_troubled(run, yield);
  holder->troubled.splice(holder->troubled.end(), holder->polled);
  holder->broke_after = yield;
  enlist(troubled_, *holder);
  recover_some();
}

void Fetcher::forget_claim(Fetch& fetch, PeerId peer, const Receiver::Yield& yield) {
  fetch.search()->on_reset(peer);
  review_by(fetch, context_.now);
  if (!fetch.holder || fetch.holder->node() != peer) return;
  lose_holder(fetch);
  // A connection that brought as much as a block of this object could have brought that block, so
  // the fetch was only waiting its turn. Tiny objects that pass where a block cannot prove nothing.
  const Swarm* swarm = fetch.swarm();
  const std::uint64_t block = Window::cost_of(Layout(fetch.ref.size).extent(0).length);
  if (yield.sound_bytes >= block || (swarm != nullptr && swarm->is_fed())) {
    fetch.recovery->resets = {};
  }
  const bool was_owed = (fetch.download || fetch.is_followed) && !yield.is_held_back;
  if (!was_owed || !fetch.recovery->resets.count(context_.ticks, yield.stalled_for)) return;
  on_denial(fetch, peer,
            {Download::Setback::Kind::kUseless, detector_.blame(ErrorCode::kObjectLost, peer),
             context_.now});
}

void Fetcher::recover_unanswered() {
  while (!subscribing_.empty() &&
         subscribing_.front().subscribed_at + kAnswerWithin <= context_.now && take_step()) {
    Fetch& fetch = take_front(subscribing_);
    if (fetch.swarm() == nullptr || fetch.search() != nullptr || is_fed_by_others(fetch)) continue;
    if (!is_healthy_for(fetch, fetch.holder->node())) recover(fetch);
  }
}

void Fetcher::recover_some() {
  while (!splitting_.empty() && take_step()) split(splitting_.front().front());
  while (!troubled_.empty()) {
    Holder& holder = troubled_.front();
    if (holder.troubled.empty()) {
      holder.broke_after.reset();
      holder.unlink();
      continue;
    }
    if (!take_step()) return;
    Fetch& fetch = take_front(holder.troubled);
    const PeerId peer = fetch.holder->node();
    if (recover(fetch) != nullptr && holder.broke_after) {
      forget_claim(fetch, peer, *holder.broke_after);
    }
  }
}

// False if this round of the loop has done its share.
bool Fetcher::take_step() {
  if (std::exchange(round_, context_.now) != context_.now) steps_ = 0;
  if (steps_ == kMostStepsInRound) return false;
  ++steps_;
  return true;
}

void Fetcher::on_denial(Fetch& fetch, PeerId peer, const Download::Setback& setback) {
  if (setback.why.code == ErrorCode::kObjectFreed) return end(fetch, setback.why);
  const bool was_holder = fetch.holder && fetch.holder->node() == peer;
  if (!was_holder && fetch.search() == nullptr) return;
  Search* search = was_holder ? recover(fetch) : fetch.search();
  if (search == nullptr) return;
  search->on_denial(peer, setback.why, setback.asked);
  if (!search->awaits_a_crowd()) review_by(fetch, context_.now);
  if (setback.why.code == ErrorCode::kObjectCorrupt) search->note_damage(setback.why);
  if (was_holder) lose_holder(fetch);
  const bool is_hopeless = was_holder && ++fetch.recovery->denials % kMostDenials == 0;
  if (is_hopeless || setback.kind == Download::Setback::Kind::kUseless) {
    fetch.recovery->barred.push_back({peer, context_.now});
    search->remove(peer);
  }
}

// The holder still has its copy, so its life keeps the fetch going. Another may be quicker.
void Fetcher::on_delay(Fetch& fetch) {
  const PeerId holder = fetch.holder->node();
  if (recover(fetch) == nullptr) return;
  lose_holder(fetch);
  if (fetch.download) fetch.download->pause();
  fetch.recovery->delayed.push_back(holder);
  fetch.recovery->retry_at = context_.now + context_.length_of(kBriefly);
}

void Fetcher::on_answers(PeerId peer, const wire::In<wire::Answers>& answers) {
  const auto batch = questions_.take_answered({peer}, answers.tag, answers.items.size());
  if (!batch) return;
  detector_.on_proof({peer}, batch->asked);
  for (std::size_t i = 0; i < answers.items.size(); ++i) {
    questions_.tell(batch->objects[i], answers.items[i]);
    Fetch* fetch = find(batch->objects[i]);
    if (fetch == nullptr || (fetch->download && fetch->download->is_complete())) continue;
    if (answers.items[i] != wire::Holds::kWhole) {
      const Failure why = denial_of(answers.items[i], peers_.address(peer));
      on_denial(*fetch, peer, {Download::Setback::Kind::kDenied, why, batch->asked});
    } else if (Search* search = fetch->search()) {
      search->on_claim(peer, batch->asked);
      review_by(*fetch, context_.now);
    }
  }
}

void Fetcher::on_found(const wire::In<wire::Found>& found) {
  const PeerId holder = peers_.id_of(found.holder);
  for (const std::uint64_t number : found.items) {
    questions_.tell({found.route.owner, number}, holder);
    Fetch* fetch = find({found.route.owner, number});
    if (fetch == nullptr || fetch->search() == nullptr) continue;
    // The steward's word takes the place of a ref's that is out of date, and saves a round trip.
    const bool is_believed = fetch->recovery->spares_leavers_until != Time::min() &&
                             found.is_unsure == 0 && !fetch->search()->has_candidate(holder) &&
                             is_healthy(holder);
    ask(*fetch, holder, found.is_unsure != 0);
    if (is_believed) fetch->search()->on_claim(holder, Time::min());
  }
}

void Fetcher::on_listed(PeerId peer, const wire::In<wire::Listed>& listed) {
  const Party owner{peer, listed.route.owner};
  const auto batch = questions_.take_answered(owner, listed.tag, listed.items.size());
  if (!batch) return;
  detector_.on_proof(owner, batch->asked);
  for (std::size_t i = 0; i < listed.items.size(); ++i) {
    questions_.tell(batch->objects[i], listed.items[i]);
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
  if (recovery.retry_at <= context_.now) {
    recovery.delayed.clear();
    recovery.retry_at = kNever;
  }
  if (!settle_on_holder(fetch)) {
    recovery.healthy_since = kNever;
    if (recovery.retry_at != kNever) review_by(fetch, recovery.retry_at);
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
  const bool lags =
      fetch.holder && fetch.ref.has_second() && lateness_.is_slow(fetch.holder->node());
  const auto other = !lags
                         ? std::nullopt
                         : fetch.search()->claimant([this](PeerId peer) { return is_well(peer); });
  if (other && is_well(*other) && fetch.recovery->delayed.empty()) lose_holder(fetch);
  if (fetch.holder && is_healthy_for(fetch, fetch.holder->node())) return true;
  Search& search = *fetch.search();
  if (const Swarm* swarm = fetch.swarm()) {
    for (const PeerId peer : swarm->whole_sources()) {
      if (!search.has_candidate(peer)) ask(fetch, peer);
    }
  }
  const auto is_delayed = [&](PeerId peer) {
    return std::ranges::count(fetch.recovery->delayed, peer) > 0;
  };
  const auto claimant = search.claimant([&](PeerId peer) {
    return is_healthy_for(fetch, peer) && !is_delayed(peer) &&
           (fetch.holder || !lags || peer == other);
  });
  if (!claimant || is_delayed(*claimant)) return false;
  if (fetch.holder) {
    const bool is_coming = fetch.download && fetch.download->is_in_flight() &&
                           !receiver_.is_stalled(fetch.holder->node()) &&
                           !detector_.is_unreachable(fetch.holder->node()) &&
                           !detector_.is_absent(fetch.holder->node());
    if (is_coming || !is_healthy_for(fetch, *claimant)) return false;
  }
  // The objects of one home have different second holders, so none could take over their swarm.
  if (fetch.download && fetch.ref.is_of_job()) fetch.download->go_alone();
  rely_on(fetch, *claimant);
  return is_healthy_for(fetch, *claimant);
}

// Verdicts

// A holder gets another try only when the calls that it has failed are over. Otherwise new calls
// could keep those waiting for ever.
void Fetcher::lift_old_bars(Fetch& fetch) {
  std::vector<Bar>& barred = fetch.recovery->barred;
  const auto was_waiting = [&](const Waiter& waiter) { return waiter.since_ <= barred.front().at; };
  while (!barred.empty() && std::ranges::none_of(fetch.waiters, was_waiting)) {
    const PeerId holder = barred.front().holder;
    barred.erase(barred.begin());
    ask(fetch, holder);
  }
}

// The next life at such an address may have the copy, and must have its time before any verdict.
void Fetcher::ask_those_who_left(Fetch& fetch, const Search::Prospects& prospects) {
  Time& until = fetch.recovery->spares_leavers_until;
  if (until == Time::min()) return;
  const auto is_due = [&](const Waiter& waiter) {
    return fetch.search()->deadline(waiter.since_, prospects) <= context_.ticks;
  };
  if (until > context_.now && std::ranges::none_of(fetch.waiters, is_due))
    return review_by(fetch, until);
  until = Time::min();
  for (const PeerId peer : {peers_.id_of(fetch.ref.home), second_holder_of(fetch.ref)}) {
    if (!fetch.search()->has_candidate(peer)) ask(fetch, peer);
  }
}

// Fails the waiters whose deadlines have come. The fetch goes on for those whose calls began later.
void Fetcher::judge(Fetch& fetch) {
  const ObjectId& id = fetch.ref.id;
  if (fetch.ref.is_of_job() &&
      (downloads_.store.was_lately_freed(id) || leases_.shares().is_freed(id)))
    return end(fetch, {ErrorCode::kObjectFreed});
  lift_old_bars(fetch);
  const std::vector<Bar>& barred = fetch.recovery->barred;
  Search& search = *fetch.search();
  Search::Prospects prospects;
  if (const Swarm* swarm = fetch.swarm()) {
    prospects = {swarm->last_block(), swarm->feeders()};
  }
  ask_those_who_left(fetch, prospects);
  List<Waiter> expired;
  Time next = kNever;
  for_each_member(fetch.waiters, [&](Waiter& waiter) {
    const Ticks deadline = search.deadline(waiter.since_, prospects);
    if (deadline > context_.ticks) {
      next = std::min({next, context_.time_of(deadline), search.pursue(waiter.since_, prospects)});
    } else if (!barred.empty() && barred.front().at < waiter.since_) {
      next = std::min(next, context_.now + context_.length_of(1));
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
  if (!barred.empty()) review_by(fetch, context_.now);
  while (!expired.empty()) {
    Waiter& waiter = take_front(expired);
    waiter.on_fetched(search.verdict(waiter.since_));
  }
}

void Fetcher::review_some() {
  while (!reviews_.empty() && reviews_.begin()->review_at <= context_.now && take_step()) {
    Recovery& recovery = *reviews_.begin();
    recovery.unlink();
    review(recovery.fetch);
  }
}

Time Fetcher::deadline() const {
  const bool is_due = !troubled_.empty() || !deserted_.empty() || !splitting_.empty();
  Time due = reviews_.empty() ? kNever : reviews_.begin()->review_at;
  if (!subscribing_.empty())
    due = std::min(due, subscribing_.front().subscribed_at + kAnswerWithin);
  if (!subscribing_runs_.empty())
    due = std::min(due, subscribing_runs_.front().began + kAnswerWithin);
  if (is_due) due = context_.now;
  return steps_ < kMostStepsInRound ? due : std::max(due, round_ + Duration(1));
}

}  // namespace plasmid
