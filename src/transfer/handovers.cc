#include "transfer/handovers.h"

#include <algorithm>
#include <utility>

namespace plasmid {
namespace {

// In objects that are asked about at once: what all owners share, and what each may have. The
// questions lie in the links' buffers, on a node whose heap may be full.
constexpr std::size_t kSharedWindow = 32'768;
constexpr std::size_t kLeastWindow = 32;
// A batch is answered as a whole, and its answer is what shows a drain's progress.
constexpr std::uint64_t kMostInspectedAtOnce = 32 * kMiB;
constexpr std::uint64_t kMostLeavingAtOnce = wire::Drain::kMostInPoll;

// A retained copy is hidden from workers while it is fetched anew, after its disk has failed.
bool is_held(const Copy& copy) { return copy.is_visible() || copy.retained; }

}  // namespace

// The drain

wire::Undrained Handovers::on_drain(wire::Drain::Step step) {
  polled_at_ = context_.ticks;
  if (step == wire::Drain::kStart) {
    lapses_after_ = kTicksPerTimeout;
    start_drain();
  }
  if (step == wire::Drain::kStop && context_.draining) stop_drain();
  std::uint64_t objects = 0;
  if (step == wire::Drain::kPoll && context_.draining) objects = poll_drain();
  if (step == wire::Drain::kFinish && context_.draining) objects = finish_drain();
  return {.objects = objects, .gains = gains_, .stops = stops_};
}

void Handovers::start_drain() {
  context_.draining = true;
  is_drain_open_ = true;
  forget_retained();
}

void Handovers::stop_drain() {
  context_.draining = false;
  ++stops_;
  close_drain();
}

// From here on, retained copies are let go as on a node in service.
void Handovers::close_drain() {
  is_drain_open_ = false;
  forget_retained();
  retained_.add_whole_store();
  let_go_of_demoted();
}

void Handovers::forget_retained() {
  retained_.clear();
  forget_rounds();
  best_ = {};
}

// A drain that has failed or was interrupted is no longer polled, and must not keep readers' room
// for good. Its caller may only be slow, so it gets twice the time if it comes back.
void Handovers::tick() {
  if (is_drain_open_ && context_.ticks - polled_at_ >= lapses_after_) {
    lapses_after_ *= 2;
    close_drain();
  }
  let_go_of_drained();
  let_go_of_demoted();
}

// Returns how many objects stand in the way. The rounds go on when none does, so that the answer
// is still fresh when the datasets have left too.
std::uint64_t Handovers::poll_drain() {
  if (!is_drain_open_) start_drain();  // It has lapsed, or another call has finished first.
  if (open_ == 0) {
    judge_round();
    // No primary can come while the node drains, so they are counted only until the first round.
    if (best_.primaries > 0) {
      const std::uint64_t primaries = ask_primaries_to_leave();
      note_gain(best_.primaries, primaries);
      if (primaries > 0) return unconfirmed_ = primaries;
    }
    const std::uint64_t listed = list_all_copies();
    if (listed == 0) confirmed_ = context_.now;
    if (unconfirmed_ == 0) unconfirmed_ = listed;
    begin_round();
  }
  return is_confirmed() ? 0 : std::max<std::uint64_t>(unconfirmed_, 1);
}

void Handovers::judge_round() {
  confirmed_ = Time::min();
  unconfirmed_ = 0;
  if (!round_began_ || round_inspects_) return;
  unconfirmed_ = count_unconfirmed();
  note_gain(best_.unconfirmed, unconfirmed_);
  if (unconfirmed_ > 0 || store_.retentions() != retentions_seen_) return;
  if (is_round_fresh()) {
    confirmed_ = *round_began_;
  } else {
    ++gains_;  // The next round has twice the time, so this cannot go on for long.
  }
}

// A confirmation lasts while the next round is under way, unless a copy is retained as a last one.
bool Handovers::is_confirmed() const {
  return confirmed_ >= context_.now - 2 * longest_round_ && store_.retentions() == retentions_seen_;
}

std::uint64_t Handovers::finish_drain() {
  if (!is_confirmed()) return std::max<std::uint64_t>(unconfirmed_, 1);
  const auto confirmed = std::exchange(inquiries_, {});
  forget_rounds();
  is_drain_open_ = false;
  for (const auto& [owner, inquiry] : confirmed) {
    if (inquiry->unsaved.empty()) drained_.emplace_back(owner, std::move(inquiry->numbers));
  }
  let_go_of_drained();
  return 0;
}

// If a copy has been retained as a last one since the drain, the rest are asked about anew.
void Handovers::let_go_of_drained() {
  if (store_.retentions() != retentions_seen_) {
    for (auto& [owner, numbers] : std::exchange(drained_, {})) {
      retained_.add_all(owner, std::move(numbers));
    }
  }
  for (std::size_t left = kMostLeavingAtOnce; left > 0 && !drained_.empty();) {
    auto& [owner, numbers] = drained_.back();
    for (; left > 0 && !numbers.empty(); --left, numbers.pop_back()) {
      store_.let_go({owner, numbers.back()});
    }
    if (numbers.empty()) drained_.pop_back();
  }
}

// Asks the owners on other nodes to save elsewhere what this node keeps for them, and returns an
// upper bound on how much that is. Asking again makes up for whatever was lost. Zero always rests
// on a list that was made in this very call.
std::uint64_t Handovers::ask_primaries_to_leave() {
  if (const std::uint64_t left = sift_primaries(); left > 0) return left;
  for (const Store::Share& share : store_.shares()) {
    if (share.primary_bytes == 0 || leases_.node_of(share.owner) == kSelf) continue;
    auto& numbers = maybe_primaries_[share.owner];
    store_.for_each_number_of(share.owner, [&](std::uint64_t number, const Copy& /*copy*/) {
      numbers.push_back(number);
    });
  }
  return sift_primaries();
}

// Looks at only so many, and keeps those that are primaries at the front.
std::uint64_t Handovers::sift_primaries() {
  std::uint64_t left = 0;
  std::uint64_t to_ask = kMostLeavingAtOnce;
  std::uint64_t to_drop = 2 * kMostLeavingAtOnce;  // Those that the last poll named, and more.
  for (auto& [owner, numbers] : maybe_primaries_) {
    Numbers leaving;
    for (; to_ask > 0 && to_drop > 0 && !numbers.empty(); numbers.pop_front()) {
      const Copy* copy = store_.find({owner, numbers.front()});
      const bool must_leave = copy != nullptr && copy->primary && !is_of_dataset(*copy);
      if (must_leave) leaving.push_back(numbers.front());
      --(must_leave ? to_ask : to_drop);
    }
    const PeerId node = leases_.node_of(owner).value_or(kSelf);
    for_each_part(leaving, wire::kMostItems,
                  [&, of = owner](auto part) { peers_.send(node, wire::Leaving{{of}}, part); });
    numbers.insert(numbers.begin(), leaving.begin(), leaving.end());
    left += numbers.size();
  }
  boost::unordered::erase_if(maybe_primaries_, [](const auto& of) { return of.second.empty(); });
  return left;
}

// Only the owners of the first round have their primaries hashed. The node goes on reading, and
// each round could otherwise meet a new owner.
std::uint64_t Handovers::list_all_copies() {
  const bool is_first = inquiries_.empty();
  const auto is_midway = [](const Inquiry& of) { return of.inspects && of.answered > 0; };
  for (auto& [owner, inquiry] : inquiries_) {
    if (!is_midway(*inquiry)) inquiry->numbers.clear();
  }
  for (const Store::Share& share : store_.shares()) {
    const OwnerId owner = share.owner;
    const PeerId node = leases_.node_of(owner).value_or(kSelf);
    Inquiry* inquiry = find_stable(inquiries_, owner);
    if (node == kSelf || (inquiry != nullptr && is_midway(*inquiry))) continue;
    // Once an owner has to be asked, its other copies are listed unseen. ask() sorts them out.
    bool lists_all = false;
    store_.for_each_number_of(owner, [&](std::uint64_t number, const Copy& copy) {
      if (!lists_all) {
        if (!is_held(copy) || is_of_dataset(copy)) return;
        inquiry = &find_or_make(inquiries_, owner, *this, Party{node, owner}, is_first);
        if (is_excused(*inquiry, copy)) return;
        inquiry->numbers.reserve(share.objects);  // Doubling takes more heap.
        lists_all = inquiry->state != Inquiry::State::kRefused;
      }
      inquiry->numbers.push_back(number);
    });
  }
  std::uint64_t listed = 0;
  for (const auto& [owner, inquiry] : inquiries_) listed += inquiry->numbers.size();
  return listed;
}

// Cached copies outlive every crash by --orphan-time, and should not hold up all drains for that
// long. But a firewall refuses just as a dead node does. So only objects whose home is the owner's
// node are excused: if that node lives, so does their primary. The lease keeps the owner probed, so
// the excuse ends if it turns out to live.
bool Handovers::is_excused(const Inquiry& inquiry, const Copy& copy) const {
  if (inquiry.state == Inquiry::State::kEnded) return true;
  if (inquiry.state != Inquiry::State::kRefused || copy.retained) return false;
  if (!leases_.are_homes_with(copy.id.owner)) return false;
  // This node itself resets the link of one that does not answer.
  const Cause trouble = detector_.blame(ErrorCode::kOwnerDied, inquiry.party.node).cause;
  return trouble == Cause::kRefused || trouble == Cause::kReset;
}

std::uint64_t Handovers::count_unconfirmed() const {
  std::uint64_t count = 0;
  for (const auto& [owner, inquiry] : inquiries_) {
    if (inquiry->state == Inquiry::State::kAnswered) {
      count += inquiry->unsaved.size();
    } else if (inquiry->state != Inquiry::State::kEnded) {
      count += inquiry->numbers.size();
    }
  }
  return count;
}

void Handovers::note_gain(std::uint64_t& best, std::uint64_t now) {
  if (now >= best) return;
  best = now;
  ++gains_;
  best_.advanced.clear();
}

void Handovers::on_advanced(const wire::Advanced& advanced) {
  const ObjectId id{advanced.route.owner, advanced.number};
  if (!context_.draining || store_.find(id) == nullptr) return;
  std::uint64_t& best = best_.advanced[id];
  if (advanced.bytes <= best) return;
  best = advanced.bytes;
  ++gains_;
}

// Demotions outside a drain

void Handovers::on_demote(OwnerId owner, std::span<const std::uint64_t> numbers) {
  for (const std::uint64_t number : numbers) {
    const bool was_primary = store_.demote({owner, number});
    // A drained node retains a last copy instead of promoting it.
    const Copy* copy = context_.draining ? store_.find({owner, number}) : nullptr;
    const bool was_kept = was_primary || (copy != nullptr && copy->retained);
    if (was_kept && !is_drain_open_) ask_about_later({owner, number});
  }
  let_go_of_demoted();
}

// A drained node will retain the copy. It does not wait for a Demote, which may be lost.
void Handovers::on_promotion(const ObjectId& id) {
  if (!context_.draining || is_drain_open_) return;
  const Copy* copy = store_.find(id);
  if (copy == nullptr || copy->primary || copy->retained) return;
  ask_about_later(id);
}

void Handovers::retain_until_saved(const Copy& copy) {
  if (!copy.retained && !is_drain_open_) ask_about_later(copy.id);
  store_.retain(copy.id);
}

// A copy that was promoted and demoted again since the question needs an answer of its own.
void Handovers::ask_about_later(const ObjectId& id) {
  retained_.add(id);
  Inquiry* inquiry = find_stable(inquiries_, id.owner);
  if (inquiry != nullptr && std::ranges::binary_search(inquiry->numbers, id.number)) {
    inquiry->retained_anew.push_back(id.number);
  }
}

void Handovers::let_go_of_demoted() {
  if (retained_.empty() || !drained_.empty() || open_ > 0 || context_.ticks < rests_until_) return;
  forget_rounds();
  for (auto& [owner, numbers] : retained_.take()) {
    const std::optional<PeerId> node = leases_.node_of(owner);
    if (!node) continue;
    find_or_make(inquiries_, owner, *this, Party{*node, owner}, true).numbers = std::move(numbers);
  }
  begin_round();
}

// What is not confirmed stays retained. Its owner is repairing it, perhaps by promoting this copy.
void Handovers::end_round_of_demoted() {
  const bool is_last =
      !round_inspects_ && store_.retentions() == retentions_seen_ && is_round_fresh();
  for (auto& [owner, inquiry] : inquiries_) {
    const bool is_answered = inquiry->state == Inquiry::State::kAnswered;
    if (is_answered && !is_last) continue;
    if (is_answered) release(*inquiry);
    Numbers& left = is_answered ? inquiry->unsaved : inquiry->numbers;
    if (!left.empty()) {
      retained_.put_back(owner, std::exchange(left, {}));
      // No promotion ends the wait on a draining node, and each question has other copies hashed.
      rests_until_ = context_.ticks + (context_.draining ? kTicksPerTimeout : kAskAfter);
    }
    inquiry->numbers = Numbers();
  }
  begin_round();
  if (open_ == 0) forget_rounds();
}

// Rounds

void Handovers::forget_rounds() {
  inquiries_ = decltype(inquiries_)();
  maybe_primaries_.clear();
  drained_.clear();
  open_ = 0;
  round_began_.reset();
  confirmed_ = Time::min();
  longest_round_ = context_.length_of(1);
}

void Handovers::begin_round() {
  round_began_ = context_.now;
  round_inspects_ = false;
  retentions_seen_ = store_.retentions();
  for (auto& [owner, inquiry] : inquiries_) {
    inquiry->unsaved.clear();
    if (!inquiry->inspects) inquiry->answered = 0;
    if (inquiry->numbers.empty()) continue;
    // A call that begins now cannot have been failed by silence, but the owner may have ended.
    if (detector_.wait(*inquiry, inquiry->party, context_.now)) {
      inquiry->state = Inquiry::State::kSilent;
      continue;
    }
    round_inspects_ = round_inspects_ || inquiry->inspects;
    inquiry->state = Inquiry::State::kOpen;
    inquiry->node_watch.emplace(detector_, Party{inquiry->party.node});
    ++open_;
  }
  for (auto& [owner, inquiry] : inquiries_) {  // Now that their shares are known.
    if (inquiry->state == Inquiry::State::kOpen) ask(*inquiry);
  }
}

// This goes by the clock, so that answers which lay in a socket through a pause do not count. The
// limit grows with each round that misses it, since links may simply be slow.
bool Handovers::is_round_fresh() {
  if (round_began_ >= context_.now - longest_round_) return true;
  longest_round_ *= 2;
  return false;
}

void Handovers::ask(Inquiry& inquiry) {
  const OwnerId owner = inquiry.party.owner.value_or(OwnerId{});
  const auto most = std::clamp<std::size_t>(kSharedWindow / open_, kLeastWindow, wire::kMostItems);
  Numbers batch;
  std::uint64_t bytes = 0;
  inquiry.asked = inquiry.answered;
  while (inquiry.asked < inquiry.numbers.size() && batch.size() < most &&
         bytes < kMostInspectedAtOnce) {
    const std::uint64_t number = inquiry.numbers[inquiry.asked++];
    const Copy* copy = store_.find({owner, number});
    // The question tells the owner that this node has a copy, and that the copy is no primary.
    if (copy == nullptr || !is_held(*copy) || copy->primary) continue;
    if (context_.draining && is_of_dataset(*copy)) continue;
    batch.push_back(number);
    if (inquiry.inspects) bytes += copy->size;
  }
  inquiry.tag = next_tag_++;
  peers_.send(
      inquiry.party.node,
      wire::AskSaved{{owner}, inquiry.tag, inquiry.inspects ? 1U : 0U, context_.draining ? 1U : 0U},
      batch);
}

void Handovers::ask_again(PeerId node) {
  for (auto& [owner, inquiry] : inquiries_) {
    if (inquiry->party.node == node && inquiry->state == Inquiry::State::kOpen) ask(*inquiry);
  }
}

void Handovers::on_saved(PeerId peer, const wire::In<wire::Saved>& saved) {
  Inquiry* inquiry = find_stable(inquiries_, saved.route.owner);
  if (inquiry == nullptr || inquiry->state != Inquiry::State::kOpen) return;
  if (inquiry->party.node != peer || inquiry->tag != saved.tag) return;
  if (saved.items.size() > inquiry->asked - inquiry->answered) return;
  if (!saved.items.empty()) inquiry->unsaved.reserve(inquiry->numbers.size());
  inquiry->unsaved.insert(inquiry->unsaved.end(), saved.items.begin(), saved.items.end());
  if (!saved.items.empty()) confirmed_ = Time::min();
  if (is_drain_open_) {  // A cached copy may be the last, and cannot be promoted here.
    for (const std::uint64_t number : saved.items) store_.retain({saved.route.owner, number});
  }
  inquiry->answered = inquiry->asked;
  if (inquiry->inspects) ++gains_;
  if (inquiry->answered < inquiry->numbers.size()) return ask(*inquiry);
  inquiry->inspects = false;
  close(*inquiry, Inquiry::State::kAnswered);
}

// The owner may only be paused, and its node have refused for a moment.
void Handovers::Inquiry::on_party_failed(const Failure& failure) {
  const bool is_node_down = failure.cause == Cause::kRefused &&
                            handovers.detector_.overdue(party.node) >= Detector::kPatience;
  const State gone = is_node_down ? State::kRefused : State::kSilent;
  handovers.close(*this, failure.cause == Cause::kEnded ? State::kEnded : gone);
}

void Handovers::close(Inquiry& inquiry, Inquiry::State state) {
  inquiry.unlink();
  inquiry.node_watch.reset();
  inquiry.state = state;
  if (state == Inquiry::State::kRefused) inquiry.answered = 0;  // So that it is listed anew.
  if (--open_ == 0 && !is_drain_open_) end_round_of_demoted();
}

void Handovers::release(Inquiry& inquiry) {
  const OwnerId owner = inquiry.party.owner.value_or(OwnerId{});
  // Sets of them could take more heap than is left.
  std::ranges::sort(inquiry.unsaved);
  std::ranges::sort(inquiry.retained_anew);
  for (const std::uint64_t number : inquiry.numbers) {
    if (!std::ranges::binary_search(inquiry.unsaved, number) &&
        !std::ranges::binary_search(inquiry.retained_anew, number)) {
      store_.let_go({owner, number});
    }
  }
}

}  // namespace plasmid
