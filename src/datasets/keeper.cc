#include "datasets/keeper.h"

#include <ranges>

namespace plasmid::datasets {
namespace {

using Asks = Status::Asks;
using Step = Advice::Step;

constexpr std::size_t kCrowd = 64;
constexpr Duration kRestForCrowd = std::chrono::microseconds(500);
constexpr std::size_t kCensusesThatProveLoss = 2;
constexpr Beats kBetweenCalmPolls = 12;  // A primary reports by itself more often than this.
constexpr std::size_t kSourcesPolled = 3;
constexpr std::size_t kMostFetchesThatGain = 2;
constexpr std::uint64_t kKeeperHeapBytes = kKiB;

bool wants_source(const Status& status) { return status.asks >= Asks::kSource; }

}  // namespace

// The keys take turns, so that thousands of keepers do not all poll in one beat.
Keeper::Keeper(Site& site, const Key& key)
    : site_(site),
      key_(key),
      poll_successors_at_(
          key.is_path() ? kNoBeat : site.beats() + 1 + (hash_value(key) % kBetweenCalmPolls)) {
  turn_.key = key;
}

// A keeper that a call waits for ends soon, so it is never refused. One that only counts primaries
// lasts as long as its dataset, and nothing bounds how many datasets the other nodes have.
bool Keeper::take_heap(Site& site, const Address& from, const wire::In<Status>& status) {
  const bool is_at_rest = status.asks == Asks::kCount && status.is_leaving == 0 &&
                          (!status.is_primary() || status.role == Role::kPrimary);
  const auto use = from == site.self() ? HeapBudget::Use::kReading : HeapBudget::Use::kSaving;
  return !is_at_rest ||
         site.heap().take(kKeeperHeapBytes + (status.items.size() * sizeof(Status::Item)), use);
}

bool Keeper::on_status(const Address& from, const wire::In<Status>& status) {
  wire::Shape shape{{status.items.begin(), status.items.end()}, status.unpacked_bytes};
  const bool is_whole = status.stage == Status::Stage::kWhole;
  if (is_whole && (!shape.is_sound() || shape.image_size() != status.image.size)) return false;
  if (is_whole) need_ = need_of(shape);
  Member& member = members_[from];
  if (member.status.stage != Status::Stage::kWaitingForRoom) member.waiting_since = site_.beats();
  if (member.status.doubt != status.doubt) member.doubt_began = site_.next_serial();
  if (status.poll != 0) member.answered = status.poll;
  member.status = static_cast<const Status&>(status);
  member.shape = std::move(shape);
  member.heard = site_.beats();
  member.polled.reset();
  member.told.reset();
  member.is_told_to_stay = false;
  note_arrivals(from, member);
  site_.note_rack(from, status.rack);

  if (!is_whole) {
    std::erase(sources_, from);
  } else if (std::ranges::find(sources_, from) == sources_.end()) {
    sources_.push_back(from);
  }
  if (loader_ == from && status.asks != Asks::kSourceOrLoad) loader_.reset();
  if (is_whole) empty_censuses_ = 0;
  if (census_) census_->on_status(from, is_whole);
  // Not for an answer, or two members in doubt would have each other polled for ever.
  if (status.doubt != 0 && status.poll == 0) poll_to_clear(from);
  return true;
}

// A fetch that starts again brings nothing new until it is further than before. A member that has
// declined or restarted is forgotten, and starts afresh, but it may fail in the same way for ever.
void Keeper::note_arrivals(const Address& node, Member& member) {
  if (member.status.arrived_bytes <= member.most_arrived) return;
  const bool is_afresh = std::exchange(member.most_arrived, member.status.arrived_bytes) == 0;
  DrainMarks& marks = site_.drain_marks();
  if (marks.ask_after == 0 || !is_leaving()) return;
  std::size_t& fetches = marks.fetches[{key_, node}];
  if (is_afresh) ++fetches;
  if (fetches <= kMostFetchesThatGain) site_.note_drain_gain();
}

bool Keeper::on_broken(const BrokenLinks& links) {
  std::set<Address> broken;
  const auto note_if_broken = [&](const Address& node) {
    if (links.contains(node)) broken.insert(node);
  };
  std::ranges::for_each(std::views::keys(members_), note_if_broken);
  if (census_) std::ranges::for_each(census_->awaited(), note_if_broken);
  for (const Address& peer : broken) links.at(peer) ? on_refused(peer) : ask_again(peer);
  return !broken.empty();
}

void Keeper::on_refused(const Address& peer) {
  // The refusal is the first sign of trouble with this node, however long the shortage has lasted.
  if (members_.erase(peer) > 0 && short_since_ && orders_.contains(peer)) {
    short_since_ = site_.beats();
  }
  std::erase(sources_, peer);
  if (loader_ == peer) loader_.reset();
  if (census_) census_->on_refused(peer);
}

void Keeper::ask_again(const Address& peer) {
  if (is_lately_ordered(peer)) send_order(peer, is_putting());
  poll(peer);
}

bool Keeper::is_asked() const {
  return std::ranges::any_of(std::views::values(members_), [](const Member& member) {
    return member.status.asks != Asks::kNothing;
  });
}

bool Keeper::is_awaited() const {
  return std::ranges::any_of(std::views::values(members_), [](const Member& member) {
    const Status& status = member.status;
    return wants_source(status) && status.role != Role::kPrimary;
  });
}

void Keeper::on_beat() {
  if (census_ && census_->is_over()) census_.reset();
  if (census_) census_->on_beat();
  forget_silent_members();
  const bool are_successors_due = site_.beats() >= poll_successors_at_;
  if (are_successors_due) poll_successors_at_ = site_.beats() + kBetweenCalmPolls;
  if (!is_asked()) return;
  if (are_successors_due) poll_successors();
  poll_members();
}

// A watched member is first given the time to answer a poll, since this keeper may be behind with
// its work.
void Keeper::forget_silent_members() {
  const Beats now = site_.beats();
  std::erase_if(sources_, [&](const Address& node) { return !is_fresh(members_.at(node)); });
  if (loader_ && !is_fresh(members_.at(*loader_))) loader_.reset();
  const bool is_polling = is_asked();
  std::erase_if(members_, [&](const auto& entry) {
    const auto& [node, member] = entry;
    const bool is_watched = member.is_watched();
    if (now - member.heard <= (is_watched ? site_.patience() : kAnswerWithin)) return false;
    if (is_watched && is_polling && now - member.polled.value_or(now) < kAskEvery) return false;
    if (short_since_ && orders_.contains(node))
      short_since_ = std::max(*short_since_, member.heard);
    return true;
  });
}

void Keeper::poll_members() {
  const Beats now = site_.beats();
  const auto all = std::views::values(members_);
  const bool is_sought = std::ranges::any_of(all, wants_source, &Member::status);
  const auto first_sources = sources_ | std::views::take(is_sought ? kSourcesPolled : 0);
  std::size_t lasting_sources = 0;
  for (auto& [node, member] : members_) {
    const bool is_primary = is_to_be_primary(node, member);
    const bool is_fallback =
        is_sought && member.is_lasting_source() && ++lasting_sources <= kSourcesPolled;
    const bool is_awaited = member.status.stage == Status::Stage::kLoading || is_fallback ||
                            (is_primary && is_changing_primaries_) ||
                            std::ranges::count(first_sources, node) > 0;
    const Beats silence = now - member.heard;
    const bool is_overdue = member.is_watched() && silence >= kBetweenCalmPolls;
    if ((is_awaited && silence >= kAskEvery) || is_overdue) {
      member.polled = member.polled.value_or(now);
      poll(node);
    }
  }
}

Beats Keeper::next_beat() const {
  const Beats soon = site_.beats() + 1;
  if (census_ || loader_ || is_changing_primaries_) return soon;
  Beats next = retry_at_ >= soon ? std::min(retry_at_, poll_successors_at_) : poll_successors_at_;
  for (const Member& member : std::views::values(members_)) {
    if (wants_source(member.status) || member.status.stage == Status::Stage::kLoading) return soon;
    next = std::min(next,
                    member.heard + (member.is_watched() ? kBetweenCalmPolls : kAnswerWithin + 1));
  }
  return std::max(next, soon);
}

void Keeper::tell_freed() const {
  for (const auto& [node, member] : members_) {
    if (member.status.asks != Asks::kNothing || member.is_whole()) {
      site_.send(node, Status{.key = key_, .stage = Status::Stage::kFreed});
    }
  }
}

// This node may have missed a free too, and with enough primaries it would never take a census.
void Keeper::poll_successors() {
  const std::vector<Address> all = ranked(key_, site_.members());
  const std::size_t self = std::ranges::find(all, site_.self()) - all.begin();
  for (std::size_t step = 1; step < kRecordersOfFree && step < all.size(); ++step) {
    site_.send(all[(self + step) % all.size()], wire::AskIfFreed{key_});
  }
}

void Keeper::poll(const Address& node) {
  site_.send(node, wire::DatasetPoll{key_, need_, site_.next_serial()});
}

// Starts one if there is none.
bool Keeper::has_census(bool is_direct) {
  if (!census_) census_.emplace(site_, key_, need_, is_direct);
  if (is_direct) census_->make_direct();
  return census_->is_over();
}

void Keeper::advance() {
  std::erase_if(sources_, [&](const Address& node) { return !is_fresh(members_.at(node)); });
  rests_until_ = site_.now() + (kRestForCrowd * (members_.size() / kCrowd));
  if (census_ && census_->end_if_due(is_putting())) {
    const bool is_empty = census_->is_complete() && !census_->has_seen_copy();
    empty_censuses_ = is_empty ? empty_censuses_ + 1 : 0;
  }
  loading_.clear();
  for (const auto& [node, member] : members_) {
    if (member.status.stage == Status::Stage::kLoading && is_fresh(member))
      loading_.push_back(node);
  }
  if (!key_.is_path()) count_primaries();
  for (auto& [node, member] : members_) {
    if (member.status.asks == Asks::kNothing || !is_fresh(member)) continue;
    const Advice advice = advise(node, member);
    if (std::exchange(member.told, advice) == advice) continue;
    std::span<const std::uint64_t> parts;
    if (advice.step == Step::kFetch && advice.image != member.status.image) {
      const auto is_named = [&](const Address& source) {
        return members_.at(source).status.image == advice.image;
      };
      parts = members_.at(*std::ranges::find_if(sources_, is_named)).shape.parts;
    }
    site_.send(node, advice, parts);
  }
}

// Everyone is sent to the first source, so that there is one swarm. But a peer's fetch does not
// keep a cached copy from being evicted, and a slow reader could lose one after another. So a
// reader that has failed once is sent to a copy that lasts, if there is one.
const Status* Keeper::find_source(const FailedSources& failed) const {
  const Status* first = nullptr;
  for (const Address& node : sources_) {
    const Member& source = members_.at(node);
    if (failed.is_barred(source.status.image)) continue;
    if (failed.count() == 0 || source.is_lasting_source()) return &source.status;
    if (first == nullptr) first = &source.status;
  }
  return first;
}

Advice Keeper::advise(const Address& asker, const Member& member) {
  Advice advice{.key = key_, .primaries = primaries_, .stuck = stuck_};
  advice.must_retain = must_retain(asker) ? 1 : 0;
  if (member.status.doubt != 0 && is_cleared(asker)) advice.cleared = member.status.doubt;
  if (!wants_source(member.status)) return advice;
  if (const Status* source = find_source(FailedSources(member.status.failed))) {
    advice.step = Step::kFetch;
    advice.image = source->image;
    advice.unpacked_bytes = source->unpacked_bytes;
    return advice;
  }
  if (loader_ != asker && (is_being_loaded_by_other_than(asker) || !has_census())) return advice;
  if (member.status.asks == Asks::kSourceOrLoad) {
    loader_ = asker;
    advice.step = Step::kLoad;
  } else if (!sources_.empty()) {
    advice.step = Step::kAllFailed;
  } else {
    advice.step = is_loss_proved() ? Step::kNoneExists : Step::kNoneAnswered;
  }
  return advice;
}

// Members answer at different moments, so a drain can move a primary from one that is yet to answer
// to one that already has, or do so just after the census. The next census finds that primary.
bool Keeper::is_loss_proved() {
  if (key_.is_path() || !has_census() || !census_->is_complete()) return false;
  if (empty_censuses_ >= kCensusesThatProveLoss) return true;
  census_.reset();
  std::ignore = has_census();  // It starts the next at once.
  return false;
}

bool Keeper::is_being_loaded_by_other_than(const Address& asker) const {
  return loader_ || std::ranges::any_of(loading_, [&](const Address& at) { return at != asker; });
}

}  // namespace plasmid::datasets
