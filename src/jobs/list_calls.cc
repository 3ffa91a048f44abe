#include "jobs/list_calls.h"

#include <algorithm>
#include <ranges>

#include "jobs/jobs.h"

namespace plasmid::jobs {
namespace {

constexpr std::size_t kMostRefsInReply = 32'768;
constexpr std::size_t kMostLostInReply = 8192;
constexpr std::uint64_t kMostCollected = 16 * kMiB;  // By all of a node's lists.

// It stands for an object of which only the number is known, or for a doubt.
Ref handle_for(const wire::Route& share, std::uint64_t number) {
  return {{share.owner, number}, 0, 0, share.node, share.node, RefKind::kOfJob};
}

}  // namespace

void ListJobsCall::start() {
  if (jobs_.publisher().has_news()) ticket_ = jobs_.publisher().hurry(waiter_);
  review();
}

void ListJobsCall::review() {
  if (is_asking_catalog()) return;
  if (!jobs_.publisher().has_published(ticket_) && age_ < kBriefly)
    return jobs_.publisher().wait(waiter_);
  waiter_.unlink();
  const auto on_reply = [this](const catalog::Reply& reply) {
    const auto list = reply.as<wire::JobList>();
    list ? Call::reply<wire::JobList>(list->items) : fail(reply.error);
  };
  ask_catalog_in_turn(wire::AskJobTotals{}, on_reply);
}

void ListRefsCall::start() {
  next_ = list_.from;
  slices_.clear();
  refs_.clear();
  turn_.leave();
  lost_.clear();
  missing_.clear();
  heard_.clear();
  has_slices_ = is_confirming_ = needs_verdict_ = must_start_again_ = false;
  ++attempt_;
  read_catalog();
}

void ListRefsCall::read_catalog() {
  if (is_asking_catalog()) return;
  ask_catalog_in_turn(wire::ReadShares{list_.job, next_},
                      [this](const catalog::Reply& reply) { on_slices(reply); });
}

// Any reading since the call began will do, so a closed share's is kept, and its verdict with it.
void ListRefsCall::on_slices(const catalog::Reply& reply) {
  const auto end = reply.as<wire::ReadUpTo>();
  if (!end) return fail(reply.error);
  std::deque<Slice> slices;
  for (Bytes rest = reply.messages; const auto message = wire::take_message(rest);) {
    const auto said = message->as<wire::ShareSlice>();
    if (!said) continue;
    Slice& slice = slices.emplace_back(Slice{*said});
    for (std::size_t i = 0; i < said->items.size(); ++i)
      (i < said->saved ? slice.live : slice.freed).add(said->items[i]);
    slice.live.remove(slice.freed);
    if (said->share.owner == end->next.owner) slice.end = end->next.number;
  }
  const bool is_same = !slices_.empty() && !slices.empty() &&
                       slices.front().head.share.owner == slices_.front().head.share.owner;
  if (is_same && slices_.front().head.is_open == 0) return;
  const bool is_as_before = is_same && slices.front().head.is_open != 0;
  if (!is_as_before) ++attempt_;
  slices_ = std::move(slices);
  after_slices_ = end->next;
  if (!std::exchange(has_slices_, true)) share_began_ = beats_;
  if (!is_as_before) ask_for_page();
}

// A part of more than a page only saves time. Its refs are in a vector that may double, and then in
// the worker's outbox.
bool ListRefsCall::is_part_full() {
  if (refs_.size() >= kMostRefsInReply || lost_.size() >= kMostLostInReply) return true;
  if (refs_.size() < wire::kMostRefsInPage) return false;
  const std::uint64_t bytes = 3 * (refs_.size() + wire::kMostRefsInPage) * sizeof(Ref);
  std::uint64_t& of_all = cluster_.tools.lines.collected;
  collected_.emplace(of_all, bytes);
  return of_all > std::min(kMostCollected, cluster_.tools.heap.limit() / 8) ||
         !cluster_.tools.heap.has_room_for(HeapBudget::Use::kSaving);
}

// Once its time is up, a list takes what it can get, to give it with the error.
void ListRefsCall::ask_for_page() {
  for (; !slices_.empty(); slices_.pop_front()) {
    const wire::Route& route = slices_.front().head.share;
    if (next_.owner != route.owner) next_ = {route.owner, 0};
    if (is_part_full()) break;
    const PeerId steward = cluster_.shares.steward_of(cluster_.shares.learn(route).id);
    const Address& address = cluster_.peers.address(steward);
    const Ticks last_tick = list_.has_gap != 0 ? kBriefly : impatient_at_ + 1;
    if (!is_impatient() ||
        (beats_ < std::max(last_tick, moving_until_) && !cluster_.is_suspect(steward))) {
      const std::uint64_t attempt = needs_verdict_ && !is_impatient() ? attempt_ : 0;
      if (turn_.take(route.owner))
        cluster_.peers.send(steward, wire::AskRefs{route, number_, next_.number, attempt});
      return;
    }
    missing_.push_back(address);
  }
  turn_.leave();
  if (slices_.empty()) next_ = after_slices_;
  confirm_losses();
}

// `plasmid top` lists the datasets, and must show something whatever the timeout.
Ticks ListRefsCall::patience() const {
  const Duration brief = brief_timeout(context_.settings);
  const Duration timeout = list_.job == wire::kDatasetJob ? brief : context_.settings.timeout;
  return ticks_length(timeout, Detector::kVerdictAfter - 1) / tick_length(brief);
}

void ListRefsCall::on_beat() {
  ++beats_;
  const bool is_in_line = (has_slices_ ? turn_ : catalogs_turn_)
                              .has_excuse_since(std::exchange(beat_at_, context_.now));
  if (is_in_line && !has_page_) renew_patience();
  // A new question gives a catalog that has left the last one unanswered no new timeout.
  const Time away =
      std::max(cluster_.catalog.away_since(), list_.has_gap != 0 ? Time() : asked_at_);
  if (is_asking_catalog() && away != kNever && cluster_.catalog.gives_up_at(away) <= context_.now)
    return fail(not_sent(cluster_.catalog.failure()));
  // A list that has met a loss gives the catalog only what is left of its own time.
  const bool is_out_of_time = is_confirming_ && beats_ > std::max(impatient_at_, moving_until_);
  if (is_out_of_time && asked_ && cluster_.catalog.away_since() != kNever)
    return fail(not_sent(cluster_.catalog.failure()));
  if (must_start_again_) return start();
  if (!has_slices_ || is_confirming_) return;
  if (!std::exchange(has_moved_, false) && !is_impatient() && !is_in_line) read_catalog();
  ask_for_page();
}

// Returns the number up to which the page has been judged.
std::uint64_t ListRefsCall::find_losses(const wire::In<wire::RefPage>& page,
                                        std::vector<Ref>& lost) const {
  const Slice& slice = slices_.front();
  std::uint64_t end = std::min(page.next > next_.number ? page.next : UINT64_MAX, slice.end);
  if (page.is_founder == 0) {
    Set<std::uint64_t> recorded;
    for (const Ref& ref : page.items) recorded.insert(ref.id.number);
    for (auto number = slice.live.next(next_.number); number && *number < end;
         number = slice.live.next(*number + 1)) {
      if (recorded.contains(*number)) continue;
      lost.push_back(handle_for(slice.head.share, *number));
      if (lost.size() == kMostLostInReply) end = *number + 1;
    }
    if (end == UINT64_MAX && slice.head.doubt != 0)
      lost.push_back(handle_for(slice.head.share, slice.head.doubt));
  }
  for (const Ref& ref : page.items.last(page.lost)) {
    if (ref.id.number < end && !slice.freed.contains(ref.id.number)) lost.push_back(ref);
  }
  return end;
}

// A steward that knows other members than this node may have missed their copies.
void ListRefsCall::on_answer(PeerId from, const wire::In<wire::RefPage>& page) {
  if (slices_.empty() || is_confirming_ || page.from != next_ || page.lost > page.items.size())
    return;
  turn_.on_answered();
  has_page_ = true;
  const Slice& slice = slices_.front();
  std::vector<Ref> lost;
  const std::uint64_t end = find_losses(page, lost);
  const bool lacks_founder = slice.head.is_open != 0 && page.is_founder == 0;
  const bool is_verdict = page.attempt == attempt_ && page.lives == cluster_.roster.present_lives();
  if (lacks_founder || (!lost.empty() && !is_verdict)) {
    if (lacks_founder) jobs_.closer().look();
    if (!is_impatient())
      return lacks_founder || std::exchange(needs_verdict_, true) ? void() : ask_for_page();
    missing_.push_back(lacks_founder               ? slice.head.share.node
                       : page.awaited != Address{} ? page.awaited
                                                   : cluster_.peers.address(from));
    lost.clear();
  }
  std::ranges::copy_if(
      page.items.first(page.items.size() - page.lost), std::back_inserter(refs_),
      [&](const Ref& ref) { return ref.id.number < end && !slice.freed.contains(ref.id.number); });
  if (lost_.empty()) judged_lives_ = page.lives;
  lost_.insert(lost_.end(), lost.begin(), lost.end());
  go_on_from(end);
}

void ListRefsCall::go_on_from(std::uint64_t number) {
  stop_asking_catalog();
  has_moved_ = true;
  has_page_ = false;
  next_.number = number;
  if (number == slices_.front().end) {
    slices_.pop_front();
    needs_verdict_ = false;
    allow_for_round_trip();
  } else {
    renew_patience();
  }
  ask_for_page();
}

// The round trips to many stewards are no silence. The first few still come out of the timeout, as
// do all long waits, so that an error is not late.
void ListRefsCall::allow_for_round_trip() {
  const Ticks took = std::min(beats_ - std::exchange(share_began_, beats_), kBriefly);
  in_round_trips_ += took;
  if (in_round_trips_ > kAskAfter && !is_impatient()) impatient_at_ += took;
}

void ListRefsCall::renew_patience() {
  if (is_impatient()) {
    moving_until_ = beats_ + kAskAfter;
  } else {
    impatient_at_ = beats_ + patience();
  }
}

// The objects may have been freed since the catalog was read. And a node that is cut off from the
// others finds everything lost, which its user would then free.
void ListRefsCall::confirm_losses() {
  if (lost_.empty()) return finish_part();
  is_confirming_ = true;
  stop_asking_catalog();
  std::map<std::uint64_t, Address> down;
  for (const auto& [address, member] : cluster_.roster.view().members()) {
    if (member.state() == membership::State::kDown)
      down.emplace(member.record.incarnation, address);
  }
  const auto lives = std::views::keys(down);
  hearing_ = cluster_.catalog.ask(wire::AskHeard{}, std::vector(lives.begin(), lives.end()),
                                  catalog::Patience::kForever, [this, down](const auto& reply) {
                                    const auto heard = reply.template as<wire::Company>();
                                    if (!heard) return fail(reply.error);
                                    for (const std::uint64_t life : heard->items)
                                      heard_.push_back(down.at(life));
                                  });
  std::map<OwnerId, std::vector<std::uint64_t>> by_share;
  for (const Ref& ref : lost_) by_share[ref.id.owner].push_back(ref.id.number);
  std::vector<wire::ShareRun> runs;
  for (const auto& [share, numbers] : by_share) {
    for (const NumberSet::Run& run : NumberSet::of(numbers).runs()) runs.push_back({share, run});
  }
  asked_ = cluster_.catalog.ask(wire::AskUnfreed{list_.job}, runs, catalog::Patience::kTimeout,
                                [this](const catalog::Reply& reply) { on_unfreed(reply); });
}

// The view may have been behind the catalog: just after a heal, or if a drain has left its copies
// to a member that had only just joined. Of such a member, this node has heard by now.
void ListRefsCall::on_unfreed(const catalog::Reply& reply) {
  const auto unfreed = reply.as<wire::SavedNumbers>();
  if (!unfreed) return fail(reply.error);
  std::map<OwnerId, NumberSet> by_share;
  for (const auto& [share, run] : unfreed->items) by_share[share].add(run);
  std::erase_if(lost_,
                [&](const Ref& ref) { return !by_share[ref.id.owner].contains(ref.id.number); });
  for (const auto& [address, member] : cluster_.roster.view().members()) {
    if (!member.is_absent() && !std::ranges::binary_search(cluster_.roster.everyone(), address))
      heard_.push_back(address);
  }
  if (!lost_.empty() && (!heard_.empty() || judged_lives_ != cluster_.roster.present_lives())) {
    must_start_again_ = beats_ + 1 < impatient_at_ && list_.has_gap == 0;
    if (must_start_again_) return;
    if (heard_.empty()) heard_.push_back(lost_.front().owner_node);
    missing_.insert(missing_.end(), heard_.begin(), heard_.end());
    lost_.clear();
  }
  finish_part();
}

void ListRefsCall::finish_part() {
  refs_.insert(refs_.end(), lost_.begin(), lost_.end());
  wire::append(outbox(), wire::RefList{tag_, next_, lost_.size(), wire::Gap::without(missing_)},
               refs_);
  mark_answered();
}

}  // namespace plasmid::jobs
