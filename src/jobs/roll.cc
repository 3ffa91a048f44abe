#include "jobs/roll.h"

#include <algorithm>
#include <ranges>

namespace plasmid::jobs {
namespace {

constexpr std::size_t kMostNamed = wire::kMostUnheardNamed;

}  // namespace

Roll::Roll(Cluster& cluster, const wire::Route& share, bool is_founder, wire::NumberRange window,
           std::shared_ptr<Survey> survey)
    : cluster_(cluster),
      share_(share),
      is_founder_(is_founder),
      window_(window),
      survey_(std::move(survey)) {
  on_new_view();
}

// Readers ask the members that are down for themselves, but only so many.
bool Roll::knows_members() const {
  return cluster_.is_caught_up() ||
         (cluster_.roster.membership().has_joined() && cluster_.roster.closed() <= kMostNamed);
}

Roll::Member& Roll::member(PeerId node) {
  const auto found = members_.find(node);
  if (found != members_.end()) return found->second;
  return members_.emplace(node, Member{cluster_.life_of(node)}).first->second;
}

void Roll::ask(PeerId node) {
  Member& asked = member(node);
  asked.asked_at = cluster_.context.now;
  awaited_.insert(node);
  cluster_.peers.send(node, wire::RollCall{share_, asked.term, call_, window_, is_founder_});
}

void Roll::recount(PeerId node) {
  member(node) = {cluster_.life_of(node), cluster_.next_tag() | (std::uint64_t{1} << 63), false};
  away_.erase(node);
  silent_.erase(node);
  unrecorded_.erase(node);
  uncounted_.insert(node);
  unsettle();
  quiet_for_ = 0;
  ask(node);
}

void Roll::count_in(PeerId node) {
  if (survey_ && !members_.contains(node)) recount(node);
}

// A verdict needs the word of every member.
void Roll::count_everyone() {
  if (std::exchange(survey_, {})) on_new_view();
}

// Reports of an old term may still be on their way when a new one begins.
bool Roll::accepts(PeerId from, const wire::Holdings& report) {
  if (!members_.contains(from)) {
    void_calls();  // None has asked it, and its report may be ahead of the view.
    if (!is_founder_ || away_.contains(from)) recount(from);
  }
  const Member& reporter = member(from);
  if (report.term == reporter.term) return true;
  if (reporter.has_begun) recount(from);
  return false;
}

void Roll::on_report(PeerId from, const wire::In<wire::Holdings>& report, bool is_all_recorded) {
  member(from).has_begun = true;
  if (!is_all_recorded) unrecorded_.insert(from);
  report.has_provisional != 0 ? void(provisional_.insert(from)) : void(provisional_.erase(from));
  for (std::size_t i = 0; i < report.items.size() && !sought_.empty(); ++i) {
    sought_.erase(report.items[i].number);
  }
  if (awaited_.contains(from)) quiet_for_ = 0;
  if (report.call > 0) uncounted_.erase(from);
  if (report.call >= call_) awaited_.erase(from);
  member(from).answered_call = std::max(member(from).answered_call, report.call);
  silent_.erase(from);
  // Readers try the silent for themselves, so each call need not sit through their silence again.
  if (is_calling_ && std::ranges::includes(silent_, awaited_)) end_call();
}

bool Roll::has_counted(PeerId node) const {
  const bool is_known = members_.contains(node) || (is_founder_ && !away_.contains(node));
  return is_known && !uncounted_.contains(node) && !unrecorded_.contains(node);
}

bool Roll::awaits_only_the_silent() const {
  if (survey_ && survey_->is_moving() && !survey_->awaits_only_the_silent()) return false;
  return std::ranges::all_of(uncounted_, [this](PeerId node) {
    return silent_.contains(node) || cluster_.shares.is_silent(cluster_.peers.address(node));
  });
}

// The first reader's call begins at once. Those that follow share one in each tick.
bool Roll::has_missed(std::uint64_t number) {
  constexpr std::size_t kMostSought = 1 << 18;
  count_everyone();
  unsought_for_ = 0;
  if (const std::uint64_t* call = find_in(sought_, number)) {
    return *call <= ended_call_ && cluster_.is_caught_up();
  }
  if (sought_.size() == kMostSought) return false;
  const bool is_first = sought_.empty() && !is_calling_;
  sought_.emplace(number, call_ + 1);
  wants_call_ = true;
  if (is_first) begin_call();
  return false;
}

bool Roll::is_settled_by(std::uint64_t call) const {
  const std::uint64_t needed = std::max(call, unsettled_in_ + 1);
  return call_ >= needed && is_complete() &&
         std::ranges::all_of(std::views::values(members_),
                             [&](const Member& of) { return of.answered_call >= needed; });
}

void Roll::settle(std::uint64_t call) {
  count_everyone();
  if (call_ < std::max(call, unsettled_in_ + 1))
    is_calling_ ? void(wants_call_ = true) : begin_call();
}

Address Roll::first_awaited() const {
  return awaited_.empty() ? Address{} : cluster_.peers.address(*awaited_.begin());
}

void Roll::begin_call() {
  ++call_;
  is_calling_ = true;
  wants_call_ = false;
  quiet_for_ = 0;
  for (const PeerId node : cluster_.present()) {
    if (!away_.contains(node) && is_founder_) member(node);
  }
  for (const PeerId node : std::views::keys(members_)) ask(node);
}

void Roll::end_call() {
  is_calling_ = false;
  ended_call_ = call_;
  silent_ = awaited_;
}

std::vector<PeerId> Roll::unheard(std::span<const std::uint64_t> numbers,
                                  bool is_for_verdict) const {
  std::vector<PeerId> nodes(unrecorded_.begin(), unrecorded_.end());
  std::ranges::copy(provisional_ | std::views::take(kMostNamed), std::back_inserter(nodes));
  const bool is_busy = is_calling_ || is_counting();
  if (is_busy && !is_for_verdict) return nodes;
  // One that has answered these objects' own call has spoken for them, whatever it has missed
  // since.
  std::uint64_t needed = 0;
  for (const std::uint64_t number : numbers) {
    const auto call = sought_.find(number);
    needed = std::max(needed, call != sought_.end() ? call->second : UINT64_MAX);
  }
  if (is_busy) needed = std::min(needed, ended_call_);
  const auto was_silent = [&](PeerId node) { return members_.at(node).answered_call < needed; };
  std::ranges::copy(awaited_ | std::views::filter(was_silent) | std::views::take(kMostNamed),
                    std::back_inserter(nodes));
  // Just after a heal, the reader may reach a member that the view still has down, or has had back
  // only since the roster's last refresh.
  std::vector<std::pair<Time, PeerId>> down;
  for (const Address& node : cluster_.roster.nodes().last(cluster_.roster.closed())) {
    const membership::Member* member = cluster_.roster.view().find(node);
    if (member == nullptr || member->state() == membership::State::kGone) continue;
    if (!member->is_absent() && std::ranges::binary_search(cluster_.roster.everyone(), node))
      continue;
    down.emplace_back(member->absent_since, cluster_.peers.id_of(node));
  }
  std::ranges::sort(down, std::greater());
  std::ranges::copy(down | std::views::take(kMostNamed) | std::views::values,
                    std::back_inserter(nodes));
  return nodes;
}

// News of a new member outlasts a cut of half a timeout.
bool Roll::is_recent(Time left_at) const {
  return left_at >
         cluster_.context.now - cluster_.context.length_of(membership::kDownAfter + kAskAfter);
}

bool Roll::has_just_left(const Address& node) const {
  const membership::Member* known = cluster_.roster.view().find(node);
  return known != nullptr && is_recent(known->handed_on_at);
}

// A member that has left without answering may have handed a copy to one that had answered. And one
// that is new may have taken a copy from either. So both void what calls have shown.
void Roll::on_new_view() {
  unsettle();
  bool is_void = false;
  std::erase_if(members_, [&](const auto& entry) {
    if (cluster_.is_present(entry.second.life)) return false;
    is_void = awaited_.erase(entry.first) > 0 || is_void;
    uncounted_.erase(entry.first);
    unrecorded_.erase(entry.first);
    provisional_.erase(entry.first);
    if (is_founder_) away_.insert(entry.first);
    return true;
  });
  if (survey_) return survey_->follow_view();
  const std::vector<PeerId> nodes =
      is_founder_ ? std::vector(away_.begin(), away_.end()) : cluster_.present();
  for (const PeerId node : nodes) {
    if (members_.contains(node) || cluster_.is_absent(node)) continue;
    recount(node);
    is_void = true;
  }
  // A founder's roll lacks the nodes that have never reported and were absent at its last call.
  const auto is_new = [this](PeerId node) {
    return !members_.contains(node) && !cluster_.is_absent(node);
  };
  if (is_void || (!sought_.empty() && std::ranges::any_of(cluster_.present(), is_new))) {
    void_calls();
  }
}

void Roll::void_calls() {
  unsettle();
  sought_ = {};
  is_calling_ = wants_call_ = false;
}

void Roll::tick() {
  ++quiet_for_;
  if (is_calling_ && quiet_for_ >= kAskAfter) return end_call();
  if (++unsought_for_ > kTicksPerTimeout) sought_ = {};
  if (wants_call_ && !is_calling_) return begin_call();
  for (const PeerId node : awaited_) {
    if (cluster_.must_repeat(node, member(node).asked_at)) ask(node);
  }
}

void Roll::recount_if_heap_is_back() {
  if (unrecorded_.empty() || !window_.is_all() || !cluster_.store.has_ample_heap()) return;
  for (const PeerId node : std::exchange(unrecorded_, {})) recount(node);
}

}  // namespace plasmid::jobs
