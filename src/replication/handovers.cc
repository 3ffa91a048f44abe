#include "replication/handovers.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

namespace plasmid {
namespace {

constexpr std::size_t kCopiesForLine = 64;  // What a look at a line counts as.
constexpr Duration kBetweenSteps = std::chrono::microseconds(100);

template <class Queue>
void move_to_back(Queue& from, Queue& to) {
  if (from.empty()) return;
  if (to.empty()) return from.swap(to);
  for (; !from.empty(); from.pop_front()) to.push_back(from.front());
}

}  // namespace

// A drain's time does not grow with --timeout.
Duration Handovers::owners_time_to_answer() const {
  return std::min<Duration>(context_.length_of(kAskAfter), std::chrono::seconds(1));
}

// A primary or a retained copy is hidden from workers while it is fetched anew, after its disk has
// failed. No drain waits for an owner on this node, whose objects end with the node, nor for a
// path's dataset.
bool Handovers::takes_part(const Line& line, const Copy& copy) const {
  if (!is_draining_) return copy.retained;
  const bool stays = line.node() == kSelf || copy.is_in_dataset();
  if (stays && !line.is_share) return false;
  return copy.is_visible() || copy.primary || copy.retained;
}

void Handovers::on_witnesses(const wire::In<wire::Witnesses>& witnesses) {
  auto& [owner, nodes] = witnesses_ = {witnesses.route.owner, {}};
  for (const Address& address : witnesses.items | std::views::take(wire::kMostCopies)) {
    const PeerId node = peers_.id_of(address);
    if (node != kSelf && std::ranges::count(nodes, node) == 0) {
      nodes.push_back(node);
    }
  }
}

void Handovers::on_demote(const wire::In<wire::Demote>& hint) {
  auto [named_by, witnesses] = std::exchange(witnesses_, {});
  if (named_by != hint.route.owner) witnesses.clear();
  damaged_.on_demote(hint.route.owner, hint.items, witnesses.size(), hint.copies);
  Line* line = line_of(hint.route.owner);
  if (line == nullptr) return;
  line->is_steward_late = false;
  line->moved_at = context_.now;
  // No steward's word lowers the number.
  const std::uint64_t copies =
      line->is_share ? std::max<std::uint8_t>(copies_of(line->owner), 1) : hint.copies;
  const bool names_too_few = !witnesses.empty() && witnesses.size() < copies;
  const bool is_surplus =
      moves_itself(*line) ? witnesses.size() >= copies : line->is_share || !names_too_few;
  const std::size_t most = window();
  for (const std::uint64_t number : hint.items) {
    const ObjectId id{line->owner, number};
    const Copy* copy = store_.find(id);
    // A steward repeats its hint until it hears why that is not followed. A mere answer needs no
    // report, which would only bring another try at a promotion.
    const bool stays = line->is_share && copy != nullptr && shares_.stays_at_home(*copy);
    if (is_surplus && (stays || copy == nullptr || !copy->primary)) report(id);
    if (stays) continue;
    // It may have vouched since an earlier handover began, so that one's answers are void.
    if (is_surplus && demote(id) && !is_draining_) {
      line->open.size() < most ? static_cast<void>(begin(*line, number)) : add(*line, number);
    }
    Handover* handover = find_in(line->open, number);
    if (handover == nullptr || !handover->awaits_witnesses()) continue;
    if (copies == 0 || copy == nullptr) {
      succeed(*line, number);
    } else if (moves_itself(*line)) {
      move(*line, number, &witnesses);
    } else if (witnesses.size() >= copies ||
               (is_draining_ && names_too_few && handover->is_last())) {
      handover->copies = static_cast<std::uint8_t>(std::min<std::uint64_t>(copies, UINT8_MAX));
      handover->asked = static_cast<std::uint8_t>(std::min(witnesses.size(), copies));
      for (const PeerId node : witnesses | std::views::take(copies)) {
        vouches_.ask(node, ref_of(*line, *copy), handover->serial);
      }
    }
  }
}

bool Handovers::demote(const ObjectId& id) {
  if (!store_.demote(id)) return false;
  report(id);
  return true;
}

// The copies of a node that stops go with it, and no steward counts on them meanwhile.
void Handovers::report(const ObjectId& id) {
  if (!will_exit_) shares_.note_change(id);
}

void Handovers::retain_until_saved(const ObjectId& id) {
  const Copy* copy = store_.find(id);
  Line* line = copy == nullptr || copy->primary ? nullptr : line_of(id.owner);
  if (line == nullptr) return;
  store_.retain(id);
  // It may be among those that a drain has yet to release.
  if (!is_draining_ && !line->confirmed.empty()) {
    line->confirmed.clear();
    line->must_scan = true;
  }
  const Handover* handover = find_in(line->open, id.number);
  line->has_kept_copies = true;
  if (!takes_part(*line, *copy)) return;
  // To begin again would void the answer of a taker that is still fetching.
  if (handover != nullptr && (handover->awaits_witnesses() || handover->makes_first_copy())) return;
  add(*line, id.number);
  line->may_repeat = true;
}

// Not at once, since the node that it came from may still ask for a vouch.
void Handovers::pass_on(const ObjectId& id) {
  to_pass_on_.emplace_back(context_.now + context_.settings.timeout, id);
  wake_at_ = context_.now;
}

void Handovers::add(Line& line, std::uint64_t number) {
  line.open.erase(number);
  enqueue(line, number);
}

// Every copy on a node whose heap is full may be demoted at once, so only some are listed.
void Handovers::enqueue(Line& line, std::uint64_t number) const {
  if (is_draining_ || line.waiting.size() < kCopiesInStep) return line.waiting.push_back(number);
  line.must_scan = true;
}

void Handovers::ask_again(PeerId node) {
  List<Line, AtNode>* lines = find_stable(by_node_, node);
  if (lines == nullptr) return;
  for (Line& line : *lines) {
    if (moves_itself(line)) continue;
    requeue_unanswered(line, context_.now);
    wake(line);
  }
}

void Handovers::begin_drain() {
  is_draining_ = true;
  began_ = context_.now;
  stage_ = Stage::kInMemory;
  queued_.clear();
  last_refusal_ = {};
  view_seen_ = 0;
  vouches_.clear();
  erase_all();
  scan_all();
}

void Handovers::end_drain(bool has_succeeded) {
  is_draining_ = false;
  stage_ = Stage::kFurtherCopies;
  damaged_.clear();
  queued_.clear();
  vouches_.clear();
  if (!has_succeeded) erase_all();
  for (const auto& [owner, line] : lines_) {
    line->open.clear();
    line->put_off.clear();
    wake(*line);
  }
  scan_all();
}

void Handovers::follow_damage() {
  std::erase_if(leases_.damaged_in_drain(), [this](const ObjectId& id) {
    const Copy* copy = store_.find(id);
    const bool is_back = is_draining_ && copy != nullptr && copy->is_visible();
    if (is_back) retain_until_saved(id);
    const auto node = shares_.is_share(id.owner) ? std::optional(kSelf) : leases_.node_of(id.owner);
    if (is_draining_ && node && (node != kSelf || shares_.is_share(id.owner)))
      damaged_.add(id, *node);
    return is_back || !context_.draining;
  });
  damaged_.ask_owners();
}

// The lines of one node take their turns together, so that the messages to it share their packets.
void Handovers::scan_all() {
  std::vector<std::pair<PeerId, OwnerId>> owners;
  for (const auto& holdings : store_.shares()) {
    if (const auto node = node_of(holdings.owner)) owners.emplace_back(*node, holdings.owner);
  }
  std::ranges::sort(owners);
  for (const auto& [node, owner] : owners) line_of(owner)->must_scan = true;
}

Time Handovers::deadline() const {
  const bool has_new_view = !lines_.empty() && view_seen_ != shares_.version();
  if (has_new_view || vouches_.has_answers()) return context_.now;
  return std::min(wake_at_, agenda_.deadline());
}

template <class Act>
void Handovers::take_due(Delayed& delayed, Act act) {
  for (; !delayed.empty() && delayed.front().first <= context_.now; delayed.pop_front()) {
    act(delayed.front().second);
  }
}

void Handovers::flush() {
  if (deadline() > context_.now) return;
  step_left_ = kCopiesInStep;
  if (std::exchange(view_seen_, shares_.version()) != shares_.version()) {
    takers_seen_ = roster_.others_staying();
    for (Line& line : awaiting_view_) {
      move_to_back(line.short_of_nodes, line.put_off);
      move_to_back(line.stranded, line.waiting);
    }
    wake_all(awaiting_view_);
  }
  take_due(to_pass_on_, [this](const ObjectId& id) {
    if (demote(id)) retain_until_saved(id);
  });
  take_due(to_report_, [this](const ObjectId& id) { report(id); });
  agenda_.wake_the_due(context_.now);
  take_answers();
  start_queued();
  agenda_.take_ready([this](Line& line) { advance(line); }, [this] { return step_left_ > 0; });
  wake_at_ = agenda_.has_ready() ? context_.now + kBetweenSteps : kNever;
  for (const Delayed* delayed : {&to_pass_on_, &to_report_}) {
    if (!delayed->empty()) wake_at_ = std::min(wake_at_, delayed->front().first);
  }
  if (!agenda_.has_ready()) advance_stage();
  vouches_.send();
}

void Handovers::advance(Line& line) {
  if (!store_.holds_any_of(line.owner)) return erase(line);
  follow_steward(line);
  if (!is_draining_) release(line);
  scan(line);
  if (stage_ >= Stage::kSpilled) move_to_back(line.spilled, line.waiting);
  if (stage_ >= Stage::kUnaskedCache) move_to_back(line.unasked, line.waiting);
  if (line.ask_again_at <= context_.now) {
    if (std::exchange(line.may_repeat, false)) {
      std::ranges::sort(line.stranded);
      line.stranded.erase(std::ranges::unique(line.stranded).begin(), line.stranded.end());
    }
    move_to_back(line.stranded, line.waiting);
    move_to_back(line.refused_by_all, line.put_off);
    requeue_unanswered(line, context_.now - owners_time_to_answer());
    line.ask_again_at = context_.now + owners_time_to_answer();
  }
  if (moves_itself(line)) remind_steward(line);
  open_more(line, false);
  if (stage_ == Stage::kFurtherCopies && line.waiting.empty()) open_more(line, true);
  step_left_ -= std::min(step_left_, kCopiesForLine);
  if (!schedule(line)) erase(line);
}

void Handovers::release(Line& line) {
  for (; step_left_ > 0 && !line.confirmed.empty(); --step_left_, line.confirmed.pop_front()) {
    store_.let_go({line.owner, line.confirmed.front()});
  }
}

void Handovers::scan(Line& line) {
  if (step_left_ == 0 || (!is_draining_ && line.waiting.size() >= kCopiesInStep)) return;
  if (!line.scan_from && std::exchange(line.must_scan, false)) line.scan_from = 0;
  if (!line.scan_from) return;
  std::size_t seen = 0;
  line.scan_from =
      store_.for_some_copies_of(line.owner, *line.scan_from, step_left_, [&](const Copy& copy) {
        ++seen;
        if (!takes_part(line, copy)) return;
        line.waiting.push_back(copy.id.number);
        line.has_kept_copies = line.has_kept_copies || copy.primary || copy.retained;
      });
  step_left_ -= std::min(seen, step_left_);
}

// A worker goes on saving them. Meanwhile they make way, since some may have nowhere to go.
void Handovers::requeue_unanswered(Line& line, Time begun_by) {
  boost::unordered::erase_if(line.open, [&](auto& entry) {
    auto& [number, handover] = entry;
    if (!handover.awaits_witnesses() || handover.began > begun_by) return false;
    handover.is_last() ? enqueue(line, number) : line.put_off.push_back({number, handover.backer});
    line.is_steward_late = true;
    return true;
  });
}

// Half a window at a time, so that the batches stay large.
void Handovers::open_more(Line& line, bool is_further) {
  const auto has_more = [&] { return is_further ? !line.put_off.empty() : !line.waiting.empty(); };
  if (!has_more()) return;
  const std::size_t most = window();
  if (line.open.size() > most / 2) return;
  Numbers primaries;
  Numbers others;
  std::size_t seen = 0;
  for (; line.open.size() < most && has_more() && seen < kCopiesInStep; ++seen) {
    const auto [number, backer, is_sole_witness] =
        is_further ? line.put_off.front() : Backed{line.waiting.front(), kSelf};
    is_further ? line.put_off.pop_front() : line.waiting.pop_front();
    const Copy* copy = store_.find({line.owner, number});
    if (copy == nullptr || !takes_part(line, *copy) || line.open.contains(number)) continue;
    if (stage_ == Stage::kInMemory && !copy->is_in_memory()) {
      line.spilled.push_back(number);
      continue;
    }
    Handover& handover = begin(line, number);
    handover.backer = backer;
    handover.is_for_further_copies = is_further;
    const bool needs_no_hints = copy->primary && (copies_of(line.owner) <= 1 || is_sole_witness);
    if (moves_itself(line) && (needs_no_hints || line.is_steward_late)) {
      move(line, number, nullptr);
      // One question finds out whether the steward is back.
      if (line.is_steward_late && others.empty()) others.push_back(number);
    } else {
      (copy->primary ? primaries : others).push_back(number);
      if (will_exit_ && !is_further && has_stalled(line)) do_without_worker(line, *copy);
    }
  }
  if (seen == kCopiesInStep) step_left_ = 0;
  const bool wants_one = is_draining_ && !is_further;
  ask_owner(line, primaries, {.has_no_primaries = false, .wants_one = wants_one});
  ask_owner(line, others, {.has_no_primaries = true, .wants_one = wants_one});
}

Handovers::Handover& Handovers::begin(Line& line, std::uint64_t number) {
  line.has_questions = true;
  return line.open[number] = {.serial = ++last_serial_, .began = context_.now};
}

void Handovers::ask_owner(Line& line, const Numbers& numbers, wire::Leaving question) {
  if (numbers.empty() || (line.is_share && !shares_.is_share(line.owner))) return;
  line.has_asked = true;
  question.route = line.is_share ? shares_.find(line.owner)->route() : wire::Route{line.owner};
  question.is_in_service = line.is_share ? !is_draining_ : !context_.draining;
  for_each_part(numbers, wire::kMostItems,
                [&](auto part) { peers_.send(line.node(), question, part); });
}

// Unless it can turn to another node, a refusal ends the handover. The next begins by telling the
// owner which witness has failed.
void Handovers::take_answers() {
  std::map<std::pair<OwnerId, PeerId>, Numbers> refused;
  for (const Vouches::Answer& answer : vouches_.take_answers()) {
    const auto& [id, serial, witness, refusal] = answer;
    Line* found = find_stable(lines_, id.owner);
    Handover* handover = found == nullptr ? nullptr : find_in(found->open, id.number);
    if (handover == nullptr || handover->serial != serial) continue;
    Line& line = *found;
    wake(line);
    note_answer(*handover, answer);
    const Copy* copy = store_.find(id);
    if (copy == nullptr || !takes_part(line, *copy)) {
      line.open.erase(id.number);
    } else if (handover->is_guess) {
      if (!handover->is_last()) {
        set_aside(line, id.number);
      } else if (--handover->asked == 0) {
        do_without_worker(line, *copy);
      }
    } else if (refusal && handover->tried) {
      takers_.on_refused(*handover->tried, witness);
      find_takers(line, *copy);
    } else if (refusal) {
      store_.retain(id);  // A cached copy may be the last.
      line.has_kept_copies = true;
      const PeerId backer = handover->backer;
      begin(line, id.number).backer = backer;
      refused[{id.owner, witness}].push_back(id.number);
    } else if (++handover->vouches == handover->copies) {
      ++successes_;
      succeed(line, id.number);
    } else if (handover->tried) {
      find_takers(line, *copy);
    } else if (handover->vouches == handover->asked) {
      set_aside(line, id.number);
    }
  }
  for (const auto& [by, numbers] : refused) {
    ask_owner(*lines_.at(by.first), numbers,
              {.doubted = peers_.address(by.second), .has_no_primaries = true});
  }
}

// Answers age by the clock, so that those which lay in a socket through a pause do not count. A
// drain instead calls its witnesses once more at the end.
void Handovers::succeed(Line& line, std::uint64_t number) {
  constexpr int kMostLapses = 16;
  const Duration age = context_.now - line.open.at(number).began;
  line.open.erase(number);
  if (is_draining_) {
    // A steward that heard of this before the new primary would order yet another copy.
    if (line.is_share && store_.demote({line.owner, number})) {
      to_report_.emplace_back(context_.now + (owners_time_to_answer() / 4),
                              ObjectId{line.owner, number});
    }
    const Copy* copy = store_.find({line.owner, number});
    if (copy != nullptr && copy->retained) line.confirmed.push_back(number);
  } else if (age <= context_.settings.timeout / 2 * (1 << line.lapses)) {
    store_.let_go({line.owner, number});
  } else {
    if (std::exchange(line.lapsed_at, context_.now) != context_.now) {
      line.lapses = std::min(line.lapses + 1, kMostLapses);
    }
    add(line, number);
  }
}

Ref Handovers::ref_of(const Line& line, const Copy& copy) const {
  if (line.is_share) return shares_.ref_of(copy);
  return {copy.id, copy.size, copy.checksum, peers_.address(line.node()), context_.settings.self};
}

}  // namespace plasmid
