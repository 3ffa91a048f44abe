#include "requests/get/lookout.h"

#include <algorithm>

#include "requests/worker.h"

namespace plasmid {
namespace {

constexpr std::size_t kLooksInStep = 32768;
// The questions of searches wait behind these, so there are few.
constexpr std::size_t kMostInquiries = 8192;
constexpr std::size_t kFewestInquiries = 64;
constexpr std::uint32_t kMostNamed = 8;
constexpr std::size_t kMostSetsOfHolders = 4096;
// A long list is polled less often than a fetch, but in time to report a loss within a timeout.
constexpr std::size_t kPolledInTick = 4096;
constexpr Ticks kLongestBetweenPolls = 12;

}  // namespace

Lookout::Item::Item(Lookout& of, std::size_t place, const ObjectId& id)
    : Inquiry(of.tools_.transfer.questions(), id), lookout(of), index(place) {
  most_holders = kMostNamed;
}

void Lookout::Item::on_answered() {
  enlist(lookout.answered_, *this);
  enlist(lookout.tools_.deferred, static_cast<Deferred&>(lookout));
}

Lookout::Lookout(WorkerTools& tools, Watchlist& watchlist, Objects& objects, std::size_t count)
    : tools_(tools),
      context_(tools.context),
      detector_(tools.transfer.detector()),
      watchlist_(watchlist),
      objects_(objects),
      count_(count) {}

void Lookout::look_up(Holders& holders) const {
  holders.are_silent = std::ranges::all_of(
      holders.watches, [this](const Detector::Watch* watch) { return is_silent(watch->node()); });
  holders.have_failed = std::ranges::all_of(holders.watches, [this](const Detector::Watch* watch) {
    return watchlist_.has_failed(*watch);
  });
}

void Lookout::tick() {
  bool has_trouble = watchlist_.has_trouble();
  has_failures_ = watchlist_.has_failed_owner();
  for (Holders& holders : holders_ | std::views::drop(1)) {
    look_up(holders);
    has_trouble = has_trouble || holders.are_silent;
    has_failures_ = has_failures_ || holders.have_failed;
  }
  // The questions to an owner that has ended are dropped unanswered.
  boost::unordered::erase_if(open_, [this](const auto& entry) {
    Item& item = *entry.second;
    return item.is_open() ? !wait_on(item) : !item.ListHook<Item>::is_linked();
  });
  if (next_ == count_ && (has_trouble || thorough_at_ <= context_.ticks)) {
    next_ = 0;
    is_thorough_ = thorough_at_ <= context_.ticks;
    const Ticks rest =
        std::clamp(count_ / kPolledInTick, Fetcher::kPollEvery, kLongestBetweenPolls);
    if (is_thorough_) thorough_at_ = context_.ticks + rest;
    searches_from_ = std::exchange(searches_until_, count_) % count_;
  }
  enlist(tools_.deferred, static_cast<Deferred&>(*this));
}

// A lookout takes at most half of the places that the others leave.
bool Lookout::has_place() const {
  return open_.size() < kFewestInquiries ||
         open_.size() + tools_.transfer.questions().inquiries() < kMostInquiries;
}

void Lookout::flush() {
  while (!answered_.empty()) {
    Item& item = take_front(answered_);
    const Ref* ref = objects_.upcoming(item.index);
    if (ref == nullptr || !follow_up(item, *ref)) open_.erase(std::size_t{item.index});
  }
  if (next_ == count_ || !has_place()) return;
  if (count_ > kLooksInStep && !tools_.pace.take_step(*this)) return;
  for (const std::size_t end = std::min(count_, next_ + kLooksInStep); next_ < end; ++next_) {
    if (!has_place()) return;
    if (const Ref* ref = objects_.upcoming(next_)) look_at(next_, *ref);
  }
  if (next_ < count_) tools_.pace.resume_later(*this);
}

bool Lookout::is_silent(PeerId peer) const {
  return detector_.is_suspect(peer) || detector_.is_unreachable(peer) || detector_.is_absent(peer);
}

// These questions must not add to an overload, of this node or of the link.
bool Lookout::may_ask(PeerId peer) const {
  return !detector_.is_backed_up(peer) && !detector_.presumes_alive(peer);
}

void Lookout::look_at(std::size_t index, const Ref& ref) {
  const PeerId home = tools_.transfer.peers().id_of(ref.home);
  const Note note = note_on(index);
  const bool is_troubled = note.holders != 0 ? holders_[note.holders].are_silent : is_silent(home);
  if (!is_troubled && !(is_thorough_ && may_ask(home))) return;
  if (note.denial == wire::Holds::kFreed || open_.contains(index)) return;
  if (!ref.is_of_job() && detector_.overdue(watchlist_.owner_of(ref)) > 1) return;
  const Copy* here = tools_.store.find(ref.id);
  if (here != nullptr && here->is_whole()) return;
  Item& item = find_or_make(open_, index, *this, index, ref.id);
  if (!(is_silent(home) ? ask_beyond_home(item, ref) : ask(item, {home}))) open_.erase(index);
}

bool Lookout::ask(Item& item, const Party& party) {
  item.asked = party.node;
  item.asked_at = context_.ticks;
  tools_.transfer.questions().inquire(party, item);
  return true;
}

bool Lookout::ask_beyond_home(Item& item, const Ref& ref) {
  item.is_beyond_home = true;
  if (!ref.is_of_job()) return ask(item, watchlist_.owner_of(ref).party());
  const PeerId second = tools_.transfer.fetcher().second_holder_of(ref);
  watchlist_.probe(second);
  if (!is_silent(second)) return ask(item, {second});
  return leave_to_search(item, ref);
}

bool Lookout::follow_up(Item& item, const Ref& ref) {
  const bool is_freed =
      item.listing ? item.listing->fate == wire::Fate::kFreed : item.holds == wire::Holds::kFreed;
  if (is_freed && !ref.is_of_job()) {
    has_frees_ = true;
    set_note(item.index, {.denial = wire::Holds::kFreed});
  } else if (item.listing) {
    take_list(item, ref);
  } else if (item.holds == wire::Holds::kWhole) {
    if (!notes_.empty()) notes_[item.index] = {};
  } else if (item.is_beyond_home) {
    return leave_to_search(item, ref);
  } else {
    return ask_beyond_home(item, ref);
  }
  return false;
}

bool Lookout::wait_on(Item& item) {
  const Ref* ref = objects_.upcoming(item.index);
  if (ref == nullptr || item.is_beyond_home || !is_silent(item.asked))
    return item.asked_at + kBriefly >= context_.ticks;
  return ask_beyond_home(item, *ref);
}

// The objects take turns, if there are more than places. The steward is asked already, so that
// they share a roll call, and no later slice waits for one of its own.
bool Lookout::leave_to_search(Item& item, const Ref& ref) {
  const std::size_t index = item.index;
  if (index >= searches_from_ && index < searches_until_ && !objects_.search_for(index))
    searches_until_ = index;
  const PeerId steward = tools_.transfer.roster().shares().steward_of(ref);
  return !is_silent(steward) && may_ask(steward) && ask(item, {steward, ref.id.owner});
}

// An object may have moved to its home between that home's denial and the owner's list. So a denial
// counts only once the same has been heard twice.
void Lookout::take_list(Item& item, const Ref& ref) {
  const PeerId home = tools_.transfer.peers().id_of(ref.home);
  const bool is_denied = item.holds != wire::Holds::kWhole;
  item.named.erase(kSelf);
  is_denied ? void(item.named.erase(home)) : void(item.named.insert(home));
  for (const PeerId holder : item.named) watchlist_.probe(holder);
  if (ref.is_of_job()) return;
  if (item.listing->is_complete == 0) item.named = {kSelf};  // Which never fails.
  const Note before = note_on(item.index);
  const std::uint16_t holders = number_of(item.named);
  const bool is_damaged =
      item.listing->fate == wire::Fate::kDamaged || before.denial == wire::Holds::kDamaged;
  set_note(item.index, {static_cast<std::uint32_t>(item.asked_at - began_), holders,
                        is_damaged ? wire::Holds::kDamaged : item.holds,
                        !is_denied || before.holders == holders});
}

std::uint16_t Lookout::number_of(const Inquiry::Nodes& nodes) {
  if (const auto known = numbers_.find(nodes); known != numbers_.end()) return known->second;
  if (holders_.size() == kMostSetsOfHolders) return 0;
  Holders& holders = holders_.emplace_back();
  for (const PeerId peer : nodes) holders.watches.push_back(&watchlist_.probe(peer));
  look_up(holders);
  return numbers_[nodes] = static_cast<std::uint16_t>(holders_.size() - 1);
}

void Lookout::set_note(std::size_t index, const Note& note) {
  if (notes_.empty() && !tools_.heap.take(count_ * sizeof(Note), HeapBudget::Use::kReading)) return;
  notes_.resize(count_);
  notes_[index] = note;
}

// The terms are those of Search::deadline(). The owner's list must be recent, and late enough to
// include reports that were held back, unless that owner has fallen silent and can give no other.
Failure Lookout::verdict_on(std::size_t index) const {
  const Ref& ref = *objects_.upcoming(index);
  if (ref.is_of_job()) return {};
  const Note note = note_on(index);
  if (note.denial == wire::Holds::kFreed)
    return {ErrorCode::kObjectFreed, Cause::kNone, ref.owner_node};
  const Detector::Watch& owner = watchlist_.owner_of(ref);
  if (watchlist_.has_failed(owner)) return detector_.blame_owner(owner);
  const Holders& holders = holders_[note.holders];
  const Ticks now = context_.ticks - began_;
  const bool is_final = note.is_sure ? note.listed_at > kReportWithin || now >= Detector::kPatience
                                     : now >= note.listed_at + Detector::kPatience;
  const bool is_recent = note.listed_at + kAskAfter + detector_.overdue(owner) >= now;
  if (!holders.have_failed || !is_final || !is_recent) return {};
  // The owner may not know yet of a copy here, and another call's fetch may be fed by a swarm.
  const Copy* here = tools_.store.find(ref.id);
  if ((here != nullptr && here->is_whole()) || tools_.transfer.fetcher().is_downloading(ref.id))
    return {};
  if (holders.watches.empty() || note.denial == wire::Holds::kDamaged)
    return denial_of(note.denial, ref.home);
  const bool is_denied = note.denial != wire::Holds::kWhole;
  return detector_.blame(ErrorCode::kObjectLost, is_denied
                                                     ? holders.watches.front()->node()
                                                     : tools_.transfer.peers().id_of(ref.home));
}

}  // namespace plasmid
