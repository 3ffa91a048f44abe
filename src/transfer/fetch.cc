#include "transfer/fetch.h"

namespace plasmid {
namespace {

// Bars a holder that always answers and never delivers.
constexpr std::uint8_t kMostSetbacks = 100;

Failure denial_of(wire::Holds holds, const Address& holder) {
  return {holds == wire::Holds::kDamaged ? ErrorCode::kObjectCorrupt : ErrorCode::kObjectLost,
          holds == wire::Holds::kUnreadable ? Cause::kDiskFailed : Cause::kNoCopy, holder};
}

}  // namespace

std::optional<Range> Source::choose() { return fetch.choose(*this); }
void Source::on_granted(std::uint32_t block) { fetch.on_granted(*this, block); }
std::uint64_t Source::share() const { return fetch.share_of(*this); }

void FetchWaiter::stop_waiting() {
  if (!is_linked()) return;
  unlink();
  enlist(fetch_->tools_.finished, *fetch_);
}

bool FetchWaiter::ask_ahead() { return is_linked() && fetch_->ask_ahead(); }

Fetch::Fetch(FetchTools& tools, const Ref& ref, Lane lane)
    : tools_(tools),
      ref_(ref),
      lane_(lane),
      loss_{ErrorCode::kObjectLost, Cause::kNoCopy, ref.home} {
  tools.leases.watch(*this, ref.id.owner, ref.owner_node, 0);  // Each waiter has its own time.
  // Whatever a forged ref says, the node that is asked must be the one whose silence is counted.
  ref_.owner_node = tools.peers.address(tools.leases.node_of(ref.id.owner));
}

void Fetch::add_waiter(FetchWaiter& waiter, Ticks since, Interest interest) {
  waiter.fetch_ = this;
  waiter.since_ = since;
  waiter.interest_ = interest;
  waiters_.push_back(waiter);
}

bool Fetch::has_takers() const {
  return std::ranges::find(waiters_, Interest::kBytes, &FetchWaiter::interest_) != waiters_.end();
}

void Fetch::take_over_from(Fetch& earlier) {
  search_ = std::move(earlier.search_);
  loss_ = earlier.loss_;
  hope_ = earlier.hope_;
  waiters_.swap(earlier.waiters_);
  for (FetchWaiter& waiter : waiters_) waiter.fetch_ = this;
  if (search_) start_ticking();
  earlier.end({ErrorCode::kCancelled});
}

void Fetch::try_holder(PeerId peer) {
  if (search_) search_->add_lead(peer);
  if (find_source(sources_, peer) != nullptr) return;
  if (!can_add(peer)) return update_search();
  if (needs_seat() || search_ || tools_.peers.is_suspect(peer)) {
    ask(peer);
    // A healthy peer's answer is worth waiting for; if none comes, it will become suspect.
    if (tools_.peers.is_suspect(peer)) update_search();
    return;
  }
  Source& source = add_source(peer);
  source.state = Source::State::kReady;
  source.holds = wire::Holds::kWhole;
  tools_.receiver.queue(source);
  update_search();
}

bool Fetch::can_add(PeerId peer) {
  return peer != kSelf && find_source(sources_, peer) == nullptr &&
         std::ranges::find(barred_, peer) == barred_.end();
}

Source& Fetch::add_source(PeerId peer) {
  Source& source = sources_.emplace_back(*this, tools_.peers, peer, lane_);
  find_or_make(tools_.sources_by_peer, peer).push_back(source);
  return source;
}

void Fetch::ask(PeerId peer) {
  if (can_add(peer)) watch(add_source(peer));
}

// A fetch that needs a seat has asked already, and is told of any change.
bool Fetch::ask_ahead() {
  if (needs_seat() || search_ || sources_.size() != 1) return false;
  Source& source = sources_.front();
  if (source.state != Source::State::kReady || source.granted_count() > 0) return false;
  watch(source);
  return true;
}

void Fetch::watch(Source& source) {
  source.watched = true;
  source.asked_at = tools_.context.now;
  tools_.peers.send(source.peer(), wire::Watch{ref_.id});
}

void Fetch::unwatch(const Source& source) {
  if (source.watched) tools_.peers.send(source.peer(), wire::Unwatch{ref_.id});
}

void Fetch::on_holding(PeerId peer, const wire::In<wire::Holding>& holding) {
  Source* source = find_source(sources_, peer);
  if (source == nullptr) return;
  if (source->owes_answer()) tools_.peers.on_reply(peer, std::exchange(source->asked_at, kNever));
  if (holding.holds == wire::Holds::kFreed) return on_freed();
  if (holding.holds == wire::Holds::kUnreadable) barred_.push_back(peer);
  const bool whole = is_whole(holding.holds);
  if (search_) whole ? search_->on_claimed(peer) : search_->on_denied(peer);
  if (!accept(*source, holding.holds)) {
    lose_source(*source, denial_of(holding.holds, tools_.peers.address(peer)));
    if (search_) judge_search();
    return;
  }
  source->state = holding.seated != 0 ? Source::State::kReady : Source::State::kTurnedAway;
  if (holding.seated != 0) {
    tools_.receiver.queue(*source);
  } else if (!whole) {
    remove_source(*source);
  }
  on_introduced(holding.items);
  if (whole || search_ || sources_.empty()) update_search();
}

bool Fetch::accept(Source& source, wire::Holds holds) {
  if (!is_whole(holds)) return false;
  source.holds = wire::Holds::kWhole;
  return true;
}

void Fetch::on_located(const wire::In<wire::Located>& located) {
  if (located.fate == wire::Fate::kFreed) return on_freed();
  if (!search_) return;
  if (located.fate == wire::Fate::kDamaged) loss_.code = ErrorCode::kObjectCorrupt;
  search_->on_located(located);
  for (const PeerId peer : barred_) search_->on_denied(peer);
  for (const PeerId peer : search_->leads()) ask(peer);
  judge_search();
}

// The fetch goes on for the waiters whose verdict is not in yet.
template <class Verdict>
void Fetch::judge_waiters(Verdict verdict_for) {
  for_each_member(waiters_, [&](FetchWaiter& waiter) {
    const Failure failure = verdict_for(waiter);
    if (!failure) return;
    if (&waiters_.front() == &waiters_.back()) return end(failure);
    waiter.stop_waiting();
    waiter.on_fetched(failure);
  });
}

bool Fetch::on_owner_silent(const Failure& failure) {
  judge_waiters([&](const FetchWaiter& waiter) {
    const bool is_stuck = search_ || waiter.needs_owner();
    return is_stuck && tools_.context.has_waited_out(waiter.since_) ? failure : Failure{};
  });
  return !has_ended();
}

void Fetch::note_delivery(const Source& source) {
  setbacks_ = 0;
  if (source.is_whole()) hope_ = tools_.context.ticks;
}

// A suspect stays on as a holder to be asked, unless it was only a relay or others will do.
void Fetch::on_doubted(Source& source) {
  take_hope_from(source);
  if (turn_back_from(source)) return;
  const PeerId peer = source.peer();
  if (!tools_.peers.is_suspect(peer) || is_only_way(source)) return update_search();
  if (source.state == Source::State::kAsked && search_) {
    if (search_->has_lead(peer)) return blame(tools_.peers.failure(ErrorCode::kObjectLost, peer));
  }
  on_unreachable(source);
}

void Fetch::on_unreachable(Source& source) {
  take_hope_from(source);
  lose_source(source, tools_.peers.failure(ErrorCode::kObjectLost, source.peer()));
}

void Fetch::on_reset(PeerId peer) {
  if (search_) search_->on_reset(peer);
}

void Fetch::remove_source(Source& source) {
  unwatch(source);
  on_leaving(source);
  sources_.remove_if([&](const Source& other) { return &other == &source; });
}

void Fetch::lose_source(Source& source, const Failure& why) {
  if (turn_back_from(source)) return;
  const bool was_whole = source.is_whole();
  if (was_whole || why.node == ref_.home || why.code == ErrorCode::kObjectCorrupt) blame(why);
  const PeerId peer = source.peer();
  remove_source(source);
  const bool was_the_last = was_whole && std::ranges::none_of(sources_, &Source::is_whole);
  if (was_the_last && ++setbacks_ == kMostSetbacks) {
    barred_.push_back(peer);
    setbacks_ = 0;
  }
  update_search();
}

void Fetch::bar(Source& source, const Failure& why) {
  barred_.push_back(source.peer());
  lose_source(source, why);
}

// Corruption is the more telling cause, whatever happens after it.
void Fetch::blame(const Failure& why) {
  if (loss_.code != ErrorCode::kObjectCorrupt) loss_ = why;
}

// It is taken to be whole until it answers, or a whole swarm would turn to the owner meanwhile.
bool Fetch::is_awaited_home(const Source& source) const {
  return source.state == Source::State::kAsked && !search_ &&
         tools_.peers.address(source.peer()) == ref_.home;
}

// Only the owner can name other holders. So its own node is simply waited for, unless there are
// grants to take back: more questions would only lengthen the queue of one that is swamped.
bool Fetch::is_only_way(const Source& source) const {
  return tools_.peers.address(source.peer()) == ref_.owner_node && !search_ &&
         source.granted_count() == 0 && !tools_.peers.is_given_up(source.peer()) &&
         is_in_good_hands(source);
}

// A doubt is no reason to search while blocks are landing, or if it is about the owner's own node.
bool Fetch::is_in_good_hands(const Source& source) const {
  const PeerId peer = source.peer();
  if (!source.is_whole() && !is_awaited_home(source)) return false;
  if (!tools_.peers.is_doubted(peer)) return true;
  if (search_) return false;
  return tools_.peers.address(peer) == ref_.owner_node || starved_for() < kDoubtAfter;
}

// Not when it says that it is whole: it may find otherwise as soon as it reads its disk.
void Fetch::take_hope_from(const Source& source) {
  const Ticks silence = tools_.peers.silence(source.peer());
  // Only a holder keeps a Watch waiting in its Lobby, while it answers later questions.
  const bool is_in_lobby =
      source.state == Source::State::kAsked &&
      tools_.peers.link_to(source.peer()).proof_age() < tools_.context.ticks_since(source.asked_at);
  if (source.is_whole() || is_in_lobby) hope_ = std::max(hope_, tools_.context.ticks - silence);
}

void Fetch::update_search() {
  const auto suffices = [this](const Source& source) { return is_in_good_hands(source); };
  if (std::ranges::any_of(sources_, suffices)) {
    search_.reset();
  } else if (!search_) {
    search_ = std::make_unique<Search>(ref_, tools_.context, tools_.peers);
    start_ticking();
    if (tools_.leases.is_reporting_damage(id())) loss_.code = ErrorCode::kObjectCorrupt;
    // The owner may not know of these copies.
    for (const PeerId peer : {tools_.peers.id_of(ref_.home), pusher_}) search_->add_lead(peer);
    for (const Source& source : sources_) {
      if (source.is_whole()) search_->add_lead(source.peer());
    }
    deny_relays();
  }
}

// A relay is not asked again when it becomes a lead. It has answered, and will say if it is whole.
void Fetch::deny_relays() {
  for (const Source& source : sources_) {
    if (source.holds == wire::Holds::kPart) search_->on_relay(source.peer());
  }
}

// Leads are asked again without waiting for the owner, who may be away for a moment itself.
void Fetch::continue_search() {
  deny_relays();
  search_->tick();
  for (const PeerId peer : search_->leads()) {
    if (!search_->is_denied(peer)) ask(peer);
  }
  judge_search();
}

void Fetch::judge_search() {
  if (is_progressing()) return;
  judge_waiters([this](const FetchWaiter& waiter) { return verdict_of_search(waiter.since_); });
}

// Silence takes a timeout to judge, and denials do not. An owner that fails during the search gets
// no timeout of its own: it gets what a holder gets, or else its last list has to do.
Failure Fetch::verdict_of_search(Ticks since) const {
  const Ticks hope = std::max(hope_, since);
  const bool is_refuted = sources_.empty() && search_->is_denied_by_all();
  const bool has_waited = tools_.context.has_waited_out(since);
  if (!(has_waited || is_refuted) || !search_->has_run_out_of_leads(hope)) return {};
  if (search_->knows_every_holder(hope)) return loss_;
  if (!has_waited || search_->unanswered_for() < kBriefly) return {};
  const Ticks silence = std::min(search_->unanswered_for(), tools_.leases.silence_of(id().owner));
  if (silence > kTimeToAnswer) return tools_.leases.blame(id().owner);
  return search_->has_list_since(since) ? loss_ : Failure{};
}

// A search may have asked a thousand holders, and each source has to be pinged.
void Fetch::shed_sources() {
  if (sources_.size() <= Seats::kAtRelay) return;
  const auto suffices = [this](const Source& source) {
    return source.is_whole() && is_in_good_hands(source);
  };
  const auto kept = std::ranges::find_if(sources_, suffices);
  for (auto next = std::next(sources_.begin(), Seats::kAtRelay); next != sources_.end();) {
    const auto source = next++;
    if (source != kept && source->granted_count() == 0) remove_source(*source);
  }
}

void Fetch::tick() {
  if (search_) continue_search();
  if (has_ended()) return;
  on_tick();
  update_search();
  if (!search_) shed_sources();
}

void Fetch::end(const Failure& failure) {
  if (std::exchange(has_ended_, true)) return;
  for (const Source& source : sources_) unwatch(source);
  sources_.clear();
  search_.reset();
  ListHook<OwnerWatch>::unlink();
  stop_ticking();
  enlist(tools_.finished, *this);
  on_ended(failure);
}

void Fetch::on_ended(const Failure& failure) {
  while (!waiters_.empty()) take_front(waiters_).on_fetched(failure);
}

}  // namespace plasmid
