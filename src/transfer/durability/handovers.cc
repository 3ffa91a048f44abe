#include "transfer/durability/handovers.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace plasmid {
namespace {

// In open handovers: what all owners share in a drain, in service and with scarce heap, and what
// each may have.
constexpr std::size_t kDrainWindow = 16'384;
constexpr std::size_t kServiceWindow = 4096;
constexpr std::size_t kScarceWindow = 2048;
constexpr std::size_t kLeastWindow = 32;
// The copies that one round of the event loop scans or releases.
constexpr std::size_t kCopiesInStep = 65'536;
constexpr Duration kBetweenSteps = std::chrono::microseconds(100);

// A drain has a deadline that does not grow with --timeout.
Duration owners_time_to_answer(const Context& context) {
  return std::min<Duration>(context.length_of(kAskAfter), std::chrono::seconds(1));
}

void move_to_back(std::deque<std::uint64_t>& from, std::deque<std::uint64_t>& to) {
  for (; !from.empty(); from.pop_front()) to.push_back(from.front());
}

}  // namespace

// Null if none of that owner's copies is visible.
Handovers::Line* Handovers::line_of(OwnerId owner) {
  const bool is_share = shares_.is_share(owner);
  const std::optional<PeerId> node = is_share ? shares_.steward_of(owner) : leases_.node_of(owner);
  if (!node) return nullptr;
  wake_at_ = context_.now;
  return &lines_.try_emplace(owner, detector_, owner, *node, is_share).first->second;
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
  Line* line = line_of(hint.route.owner);
  if (line == nullptr) return;
  auto [named_by, witnesses] = std::exchange(witnesses_, {});
  if (named_by != line->owner) witnesses.clear();
  line->is_steward_late = false;
  // No steward's word lowers the number.
  const std::uint64_t copies =
      line->is_share ? std::max<std::uint8_t>(copies_of(line->owner), 1) : hint.copies;
  const bool is_surplus = !moves_itself(*line) || witnesses.size() >= copies;
  const std::size_t most = window();
  for (const std::uint64_t number : hint.items) {
    const ObjectId id{line->owner, number};
    const Copy* copy = store_.find(id);
    // A steward repeats its hint until it hears why that is not followed.
    const bool stays = line->is_share && copy != nullptr && shares_.stays_at_home(*copy);
    if (stays || copy == nullptr || !copy->primary) shares_.note_change(id);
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
    } else if (witnesses.size() >= copies) {
      handover->copies = static_cast<std::uint8_t>(copies);
      for (const PeerId node : witnesses | std::views::take(copies)) {
        vouches_.ask(node, ref_of(*line, *copy), handover->serial);
      }
    }
  }
}

bool Handovers::demote(const ObjectId& id) {
  if (!store_.demote(id)) return false;
  shares_.note_change(id);
  return true;
}

void Handovers::retain_until_saved(const ObjectId& id) {
  const Copy* copy = store_.find(id);
  Line* line = copy == nullptr || copy->primary ? nullptr : line_of(id.owner);
  if (line == nullptr) return;
  store_.retain(id);
  // It may be among those that a drain has yet to release.
  if (!is_draining_ && !std::exchange(line->confirmed, {}).empty()) line->must_scan = true;
  const Handover* handover = find_in(line->open, id.number);
  line->has_kept_copies = true;
  if (takes_part(*line, *copy) && (handover == nullptr || !handover->awaits_witnesses())) {
    add(*line, id.number);
  }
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
  for (auto& [owner, line] : lines_) {
    if (line.node() != node || moves_itself(line)) continue;
    requeue_unanswered(line, context_.now);
    wake_at_ = context_.now;
  }
}

void Handovers::begin_drain() {
  is_draining_ = saves_last_copies_ = true;
  view_seen_ = 0;
  vouches_.clear();
  lines_.clear();
  scan_all();
}

void Handovers::end_drain(bool has_succeeded) {
  is_draining_ = saves_last_copies_ = false;
  vouches_.clear();
  if (!has_succeeded) lines_.clear();
  for (auto& [owner, line] : lines_) line.open.clear();
  scan_all();
}

void Handovers::add_replacements() {
  std::erase_if(leases_.damaged_in_drain(), [this](const ObjectId& id) {
    const Copy* copy = store_.find(id);
    const bool is_back = is_draining_ && copy != nullptr && copy->is_visible();
    if (is_back) retain_until_saved(id);
    return is_back || !context_.draining;
  });
}

void Handovers::scan_all() {
  for (const auto& holdings : store_.shares()) {
    if (Line* line = line_of(holdings.owner)) line->must_scan = true;
  }
}

std::uint64_t Handovers::unconfirmed() const {
  std::uint64_t count = 0;
  for (const auto& [owner, line] : lines_) {
    if (line.is_scanning()) return std::max<std::uint64_t>(store_.objects(), 1);
    count += line.put_off.size() + line.refused_by_all.size() + line.short_of_nodes.size();
    if (!is_excused(line)) count += line.waiting.size() + line.open.size();
  }
  return count;
}

std::uint64_t Handovers::short_of_nodes() const {
  if (takers_seen_ != takers_.count()) return 0;  // The view has changed, and flush() is to come.
  std::uint64_t count = 0;
  for (const auto& [owner, line] : lines_) count += line.short_of_nodes.size();
  return count;
}

std::uint64_t Handovers::of_silent_owners() const {
  std::uint64_t count = 0;
  for (const auto& [owner, line] : lines_) {
    if (!line.is_share && !is_excused(line) && detector_.overdue(*line.watch) >= kAskAfter)
      count += line.waiting.size() + line.open.size();
  }
  return count;
}

// The owner's node has been silent for a timeout and refuses connections, which a firewall may do
// too. So only cached copies whose home is that node are excused: if it lives, so do the primaries.
bool Handovers::is_excused(const Line& line) const {
  if (line.has_kept_copies || !leases_.are_homes_with(line.owner)) return false;
  if (detector_.overdue(line.node()) < Detector::kPatience) return false;
  const Cause trouble = detector_.blame(ErrorCode::kOwnerDied, line.node()).cause;
  return trouble == Cause::kRefused;
}

Time Handovers::deadline() const {
  const bool has_new_view = !lines_.empty() && view_seen_ != shares_.version();
  return has_new_view || vouches_.has_answers() ? context_.now : wake_at_;
}

void Handovers::flush() {
  if (deadline() > context_.now) return;
  wake_at_ = kNever;
  step_left_ = kCopiesInStep;
  if (std::exchange(view_seen_, shares_.version()) != shares_.version()) follow_view();
  take_answers();
  for (auto next = lines_.begin(); next != lines_.end();) {
    next = advance(next->second) ? std::next(next) : lines_.erase(next);
  }
  if (saves_last_copies_ && std::ranges::none_of(std::views::values(lines_), has_last_copies)) {
    saves_last_copies_ = false;
    wake_at_ = context_.now;
  }
  vouches_.send();
}

void Handovers::follow_view() {
  takers_seen_ = takers_.count();
  for (auto& [owner, line] : lines_) {
    if (!shares_.is_share(owner)) continue;
    move_to_back(line.short_of_nodes, line.waiting);
    if (shares_.steward_of(owner) == line.node()) continue;
    line.watch.emplace(detector_, Party{shares_.steward_of(owner)});
    line.is_steward_late = false;
  }
}

// One that waits for room does not hold up the others.
bool Handovers::has_last_copies(const Line& line) {
  const auto is_moving = [](const Handover& handover) {
    return !handover.tried || handover.tried->terms != wire::Keep::kReplica;
  };
  if (!line.is_share) return false;
  if (line.open.empty()) return line.is_scanning() || !line.waiting.empty();
  return std::ranges::any_of(std::views::values(line.open), is_moving);
}

// False once the line is empty.
bool Handovers::advance(Line& line) {
  if (!store_.holds_any_of(line.owner)) return false;
  if (!is_draining_) release(line);
  scan(line);
  if (!saves_last_copies_) move_to_back(line.put_off, line.waiting);
  if (line.ask_again_at <= context_.now) {
    move_to_back(line.refused_by_all, saves_last_copies_ ? line.put_off : line.waiting);
    requeue_unanswered(line, context_.now - owners_time_to_answer(context_));
    line.ask_again_at = context_.now + owners_time_to_answer(context_);
  }
  if (moves_itself(line)) remind_steward(line);
  open_more(line);
  const bool has_steps = line.is_scanning() || (line.open.empty() && !line.waiting.empty()) ||
                         (!is_draining_ && !line.confirmed.empty());
  const bool is_busy = has_steps || !line.open.empty() || !line.refused_by_all.empty();
  if (step_left_ == 0 || (has_steps && line.waiting.empty())) {
    wake_at_ = std::min(wake_at_, context_.now + kBetweenSteps);
  }
  if (is_busy)
    wake_at_ = std::min(wake_at_, moves_itself(line) ? line.remind_at : line.ask_again_at);
  return is_busy || !line.confirmed.empty() || !line.put_off.empty() ||
         !line.short_of_nodes.empty();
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
  boost::unordered::erase_if(line.open, [&](const auto& entry) {
    const auto& [number, handover] = entry;
    if (!handover.awaits_witnesses() || handover.began > begun_by) return false;
    enqueue(line, number);
    line.is_steward_late = true;
    return true;
  });
}

// A steward drops questions during its census, which follows each restart.
void Handovers::remind_steward(Line& line) {
  if (line.remind_at > context_.now) return;
  const Duration pause = owners_time_to_answer(context_) / 8;
  line.remind_at = context_.now + pause;
  Numbers unanswered;
  for (const auto& [number, handover] : line.open) {
    if (handover.awaits_witnesses() && handover.began <= context_.now - pause)
      unanswered.push_back(number);
  }
  ask_owner(line, unanswered, false);
}

std::size_t Handovers::window() const {
  const std::size_t ample = is_draining_ ? kDrainWindow : kServiceWindow;
  const std::size_t shared = store_.has_ample_heap() ? ample : kScarceWindow;
  return std::max(shared / lines_.size(), kLeastWindow);
}

// Half a window at a time, so that the batches stay large.
void Handovers::open_more(Line& line) {
  if (line.waiting.empty()) return;
  const std::size_t most = window();
  if (line.open.size() > most / 2) return;
  Numbers primaries;
  Numbers others;
  std::size_t seen = 0;
  for (; line.open.size() < most && !line.waiting.empty() && seen < kCopiesInStep;
       line.waiting.pop_front(), ++seen) {
    const std::uint64_t number = line.waiting.front();
    const Copy* copy = store_.find({line.owner, number});
    if (copy == nullptr || !takes_part(line, *copy) || line.open.contains(number)) continue;
    begin(line, number);
    const bool is_only_primary = copy->primary && copies_of(line.owner) <= 1;
    if (moves_itself(line) && (is_only_primary || line.is_steward_late)) {
      move(line, number, nullptr);
      // One question warns the steward of the new primaries, and finds out whether it is back.
      if (others.empty()) others.push_back(number);
    } else {
      (copy->primary ? primaries : others).push_back(number);
    }
  }
  if (seen == kCopiesInStep) step_left_ = 0;
  ask_owner(line, primaries, true);
  ask_owner(line, others, false);
}

Handovers::Handover& Handovers::begin(Line& line, std::uint64_t number) {
  return line.open[number] = {.serial = ++last_serial_, .began = context_.now};
}

void Handovers::ask_owner(const Line& line, const Numbers& numbers, bool are_primaries,
                          std::optional<PeerId> doubted) {
  const wire::Leaving leaving{
      .route = line.is_share ? shares_.find(line.owner)->route() : wire::Route{line.owner},
      .doubted = doubted ? peers_.address(*doubted) : Address{},
      .has_no_primaries = !are_primaries,
      .is_in_service = line.is_share ? !is_draining_ : !context_.draining};
  for_each_part(numbers, wire::kMostItems,
                [&](auto part) { peers_.send(line.node(), leaving, part); });
}

// Without hints, a primary is taken for the last copy, and a cached copy is not.
void Handovers::move(Line& line, std::uint64_t number, const Nodes* hints) {
  const Copy& copy = *store_.find({line.owner, number});
  auto tried = std::make_unique<Takers::Tried>();
  const auto copies = std::max<std::uint8_t>(copies_of(line.owner), 1);
  for (const PeerId node : hints == nullptr ? Nodes() : *hints) {
    if (tried->counted.size() < copies && !takers_.is_last_resort(node)) {
      tried->counted.push_back(node);
    }
  }
  const bool may_be_last =
      copy.primary || copy.retained ? tried->counted.empty() : hints != nullptr && hints->empty();
  if (saves_last_copies_ && !may_be_last) {
    line.open.erase(number);
    return line.put_off.push_back(number);
  }
  Handover& handover = line.open.at(number);
  for (const PeerId node : tried->counted) vouches_.ask(node, ref_of(line, copy), handover.serial);
  handover.copies = copies;
  handover.tried = std::move(tried);
  find_takers(line, copy);
}

void Handovers::find_takers(Line& line, const Copy& copy) {
  Handover& handover = line.open.at(copy.id.number);
  Takers::Tried& tried = *handover.tried;
  while (tried.counted.size() < handover.copies) {
    store_.retain(copy.id);  // A cached copy may be the last.
    const std::optional<PeerId> taker = takers_.choose(tried, copy.size);
    if (!taker) break;
    tried.counted.push_back(*taker);
    vouches_.ask(*taker, ref_of(line, copy), handover.serial, tried.terms);
  }
  if (tried.counted.size() > handover.vouches) return;
  const bool lacks_nodes = handover.vouches >= takers_seen_;
  (lacks_nodes ? line.short_of_nodes : line.refused_by_all).push_back(copy.id.number);
  line.open.erase(copy.id.number);
}

// Unless it can turn to another node, a refusal ends the handover. The next begins by telling the
// owner which witness has failed.
void Handovers::take_answers() {
  std::map<std::pair<OwnerId, PeerId>, Numbers> refused;
  for (const auto& [id, serial, witness, is_given] : vouches_.take_answers()) {
    const auto found = lines_.find(id.owner);
    if (found == lines_.end()) continue;
    Line& line = found->second;
    Handover* handover = find_in(line.open, id.number);
    if (handover == nullptr || handover->serial != serial) continue;
    const Copy* copy = store_.find(id);
    if (copy == nullptr || !takes_part(line, *copy)) {
      line.open.erase(id.number);
    } else if (!is_given && handover->tried) {
      Nodes& counted = handover->tried->counted;
      counted.erase(std::ranges::find(counted, witness));
      handover->tried->refused.push_back(witness);
      find_takers(line, *copy);
    } else if (!is_given) {
      store_.retain(id);  // A cached copy may be the last.
      line.has_kept_copies = true;
      begin(line, id.number);
      refused[{id.owner, witness}].push_back(id.number);
    } else if (++handover->vouches == handover->copies) {
      ++successes_;
      succeed(line, id.number);
    } else if (handover->tried) {
      find_takers(line, *copy);
    }
  }
  for (const auto& [by, numbers] : refused)
    ask_owner(lines_.at(by.first), numbers, false, by.second);
}

// Answers age by the clock, so that those which lay in a socket through a pause do not count. A
// drain instead calls its witnesses once more at the end.
void Handovers::succeed(Line& line, std::uint64_t number) {
  constexpr int kMostLapses = 16;
  const Duration age = context_.now - line.open.at(number).began;
  line.open.erase(number);
  if (is_draining_) {
    if (line.is_share) demote({line.owner, number});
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
