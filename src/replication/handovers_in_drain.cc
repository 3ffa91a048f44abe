// The part of Handovers that orders a drain's work, moves jobs' objects, and counts what is left.
#include <algorithm>
#include <ranges>

#include "replication/handovers.h"

namespace plasmid {

// What is left

void Handovers::Left::add(const Left& part, std::int64_t times) {
  for (const auto field : {&Left::scanning, &Left::unconfirmed, &Left::short_of_nodes, &Left::last,
                           &Left::of_workers, &Left::expired, &Left::refused}) {
    this->*field += part.*field * times;
  }
}

Handovers::Left Handovers::count(const Line& line) const {
  if (line.is_scanning()) return {.scanning = 1};
  const auto size = [](const auto&... queues) { return (std::ssize(queues) + ...); };
  Left left{
      .unconfirmed = size(line.unasked, line.stranded, line.refused_by_all, line.short_of_nodes),
      .short_of_nodes = size(line.short_of_nodes)};
  if (is_excused(line)) return left;
  left.unconfirmed += size(line.waiting, line.open, line.spilled, line.put_off);
  left.last = size(line.waiting, line.spilled, line.unasked, line.stranded);
  left.refused = size(line.stranded);
  for (const Handover& handover : std::views::values(line.open)) {
    if (!handover.is_last()) continue;
    ++left.last;
    if (handover.tried && handover.tried->is_last_try()) ++left.refused;
  }
  if (!line.is_share) left.of_workers = left.last;
  if (line.was_refused && leases_.is_orphan(line.owner)) left.expired = left.last;
  return left;
}

// A worker that is excused or an orphan may be back at any moment, so its line is counted each
// time.
const Handovers::Left& Handovers::left() const {
  for_each_member(uncounted_, [this](Line& line) {
    left_.add(line.counted, -1);
    left_.add(line.counted = count(line), 1);
    if (line.counted.expired == 0 && !is_excused(line)) line.ListHook<Uncounted>::unlink();
  });
  return left_;
}

std::uint64_t Handovers::unconfirmed() const {
  if (left().scanning > 0) return std::max<std::uint64_t>(store_.objects(), 1);
  return damaged_.count() + left_.unconfirmed;
}

LastCopies Handovers::last_copies() const {
  LastCopies last;
  if (!is_draining_) {
    for (const Store::Share& held : store_.shares()) {
      if (shares_.is_share(held.owner) || leases_.node_of(held.owner).value_or(kSelf) != kSelf)
        last.count += held.objects;
    }
    return last;
  }
  if (left().scanning > 0)
    return {.count = std::max<std::uint64_t>(store_.objects(), 1), .is_estimate = true};
  last.count = left_.last;
  last.of_workers = left_.of_workers;
  last.expired = left_.expired;
  last.refused = left_.refused;
  return last;
}

std::uint64_t Handovers::short_of_nodes() const {
  if (takers_seen_ != roster_.others_staying())
    return 0;  // The view has changed, and flush() is to come.
  return left().short_of_nodes;
}

std::uint64_t Handovers::of_silent_owners() const {
  std::uint64_t sum = 0;
  for (const auto& [owner, line] : lines_) {
    if (!line->is_share && detector_.overdue(*line->watch) >= kAskAfter)
      sum += count(*line).unconfirmed;
  }
  return sum;
}

// Another life has the name of the worker's node, as after a reboot. That is no proof of its end.
bool Handovers::has_lost_its_node(const Line& line) const {
  const membership::Member* member = roster_.view().find(peers_.address(line.node()));
  return member != nullptr && member->is_heard_of() &&
         !membership::could_own(member->record.incarnation, line.owner) &&
         line.moved_at <= context_.now - context_.length_of(Detector::kPatience);
}

// The worker's node has been replaced, or has been silent for a timeout and refuses connections,
// which a firewall may do too. So only cached copies whose home is that node are excused: if it
// lives, so do the primaries.
bool Handovers::is_excused(const Line& line) const {
  if (line.is_share || line.has_kept_copies || !leases_.are_homes_with(line.owner)) return false;
  if (has_lost_its_node(line)) return true;
  if (detector_.overdue(line.node()) < Detector::kPatience) return false;
  const Cause trouble = detector_.blame(ErrorCode::kOwnerDied, line.node()).cause;
  return trouble == Cause::kRefused;
}

// The order of the work

// The bytes that a handover moves say nothing of the worker.
void Handovers::on_advanced(const ObjectId& id) {
  Line* line = find_stable(lines_, id.owner);
  const Handover* handover = line == nullptr ? nullptr : find_in(line->open, id.number);
  if (line == nullptr || (handover != nullptr && (handover->tried || handover->is_guess))) return;
  line->moved_at = context_.now;
  wake(*line);
}

void Handovers::prepare_to_exit() {
  will_exit_ = true;
  takers_.let_last_copies_take_headroom();
  leases_.new_copies().emplace();
}

bool Handovers::add_new_copies() {
  const std::vector<ObjectId> copies = std::exchange(*leases_.new_copies(), {});
  for (const ObjectId& id : copies) {
    if (Line* line = line_of(id.owner)) line->waiting.push_back(id.number);
  }
  return !copies.empty();
}

bool Handovers::has_stalled(const Line& line) const {
  return !line.is_share && line.moved_at <= context_.now - (2 * owners_time_to_answer());
}

// Only the worker knows how many copies the object should have, so this makes just one. If it
// returns with nothing asked, the handover goes on waiting for the worker, and is begun again.
void Handovers::do_without_worker(Line& line, const Copy& copy) {
  Handover& handover = line.open.at(copy.id.number);
  if (copy.is_homed_with_owner && !copy.primary && !copy.retained) {
    // A primary on the worker's own node has ended with that worker, or will be back with it.
    if (roster_.is_absent(peers_.address(line.node())) || has_lost_its_node(line) ||
        detector_.overdue(line.node()) >= Detector::kPatience) {
      handover.backer = line.node();
      return set_aside(line, copy.id.number);
    }
    handover.is_guess = false;
    if (detector_.is_suspect(line.node())) return;
  }
  handover.is_guess = !copy.primary && ask_homes(line, copy);
  if (handover.is_guess || stage_ < Stage::kOfStalledWorkers) return;
  handover.copies = wire::kMostCopies;
  handover.tried = std::make_unique<Takers::Tried>();
  find_takers(line, copy);
}

// Any node that has a primary shows that a cached copy is not the last. The homes are asked a few
// at a time, until the questions have cost as much as to move the copy would.
bool Handovers::ask_homes(Line& line, const Copy& copy) {
  constexpr std::uint64_t kAtOnce = 4;
  Handover& handover = line.open.at(copy.id.number);
  const Leases::Homes& homes = leases_.homes_of(line.owner);
  const std::uint64_t most = std::min<std::uint64_t>(
      {homes.size(), std::max(kAtOnce, copy.size / (2 * sizeof(wire::Offer))), UINT16_MAX});
  while (handover.asked < kAtOnce && handover.next_home < most) {
    const PeerId home = *homes.nth(handover.next_home++);
    if (home == kSelf || takers_.is_last_resort(home) || roster_.is_absent(peers_.address(home)))
      continue;
    vouches_.ask(home, ref_of(line, copy), handover.serial);
    ++handover.asked;
  }
  return handover.asked > 0;
}

// A worker that is silent, or can find no room, holds up nobody else. Its copies do, once this node
// moves them.
bool Handovers::moves_last_copies(const Line& line) const {
  const bool is_stalled = has_stalled(line);
  if (is_stalled && (!will_exit_ || stage_ < Stage::kOfStalledWorkers)) return false;
  if (line.is_scanning() || (line.open.empty() && !line.waiting.empty())) return true;
  return std::ranges::any_of(std::views::values(line.open), [&](const Handover& handover) {
    return handover.is_last() && (handover.tried ? !handover.tried->is_last_try() : !is_stalled);
  });
}

// While a job's last copy has found no room, a further copy must not take any that comes free.
void Handovers::advance_stage() {
  if (stage_ == Stage::kFurtherCopies) return;
  for (; !may_move_.empty(); may_move_.pop_front()) {
    if (moves_last_copies(may_move_.front())) return;
  }
  if (stage_ == Stage::kOfStalledWorkers) {
    const LastCopies last = last_copies();
    if (last.count > last.of_workers) return;
  }
  stage_ = static_cast<Stage>(static_cast<int>(stage_) + 1);
  wake_at_ = context_.now;
  if (will_exit_ && stage_ == Stage::kOfStalledWorkers) {
    for (Line& line : awaiting_stage_) {
      if (has_stalled(line)) requeue_unanswered(line, context_.now);
    }
  }
  wake_all(awaiting_stage_);
}

void Handovers::note_answer(Handover& handover, const Vouches::Answer& answer) {
  if (!is_draining_) return;
  if (!answer.refusal) {
    if (std::exchange(handover.backer, answer.witness) == kSelf) ++rescues_;
    return;
  }
  if (answer.witness == handover.backer) {
    handover.backer = kSelf;
    handover.is_for_further_copies = false;
    stage_ = std::min(stage_, Stage::kOfStalledWorkers);
  }
  if (handover.is_last() && handover.tried) last_refusal_ = answer.refusal;
}

// For a handover that has all its answers, and too few vouches.
void Handovers::set_aside(Line& line, std::uint64_t number) {
  const Handover& handover = line.open.at(number);
  if (handover.is_last()) {
    line.stranded.push_back(number);
    line.was_refused = true;
    stage_ = std::min(stage_, Stage::kOfStalledWorkers);
  } else if (!line.is_share || !handover.is_for_further_copies) {
    const bool was_named = line.is_share && handover.vouches == 1 && !handover.tried->has_turn;
    line.put_off.push_back({number, handover.backer, was_named});
  } else {
    const bool lacks_nodes = handover.vouches >= takers_seen_;
    (lacks_nodes ? line.short_of_nodes : line.refused_by_all).push_back({number, handover.backer});
  }
  line.open.erase(number);
}

// Jobs' objects

// A steward drops questions during its census, which follows each restart.
void Handovers::remind_steward(Line& line) {
  if (line.remind_at > context_.now) return;
  const Duration pause = owners_time_to_answer() / 8;
  line.remind_at = context_.now + pause;
  line.has_questions = false;
  Numbers unanswered;
  for (const auto& [number, handover] : line.open) {
    if (!handover.awaits_witnesses()) continue;
    line.has_questions = true;
    if (handover.began <= context_.now - pause) unanswered.push_back(number);
  }
  ask_owner(line, unanswered, {.has_no_primaries = true});
}

// Without hints, a primary is likely to be the last copy, and a cached copy is not.
void Handovers::move(Line& line, std::uint64_t number, const Nodes* hints) {
  const Copy& copy = *store_.find({line.owner, number});
  if (stage_ < Stage::kUnaskedCache && hints == nullptr && !copy.primary && !copy.retained) {
    line.open.erase(number);
    return line.unasked.push_back(number);
  }
  Handover& handover = line.open.at(number);
  handover.copies = std::max<std::uint8_t>(copies_of(line.owner), 1);
  // The default makes do with one copy where only one member stays, as it does for a put.
  const wire::JobInfo& job = shares_.find(line.owner)->job;
  if (job.has_default_copies != 0 && job.has_named_copies == 0 && takers_seen_ == 1 &&
      roster_.has_no_second_member()) {
    handover.copies = 1;
  }
  handover.tried = std::make_unique<Takers::Tried>();
  Nodes& counted = handover.tried->counted;
  const auto ask = [&](PeerId node) {
    if (node == kSelf || counted.size() == handover.copies || takers_.is_last_resort(node)) return;
    if (std::ranges::count(counted, node) > 0) return;
    counted.push_back(node);
    vouches_.ask(node, ref_of(line, copy), handover.serial);
  };
  for (const PeerId node : hints == nullptr ? Nodes() : *hints) {
    if (node != handover.backer) ask(node);
  }
  // It may have been chosen with no hint of where the others are.
  if (!takers_.wastes_a_rack(*handover.tried, handover.backer)) ask(handover.backer);
  find_takers(line, copy);
}

void Handovers::find_takers(Line& line, const Copy& copy) {
  Handover& handover = line.open.at(copy.id.number);
  if (handover.is_queued) return;
  Takers::Tried& tried = *handover.tried;
  while (tried.counted.size() < (handover.is_for_further_copies ? handover.copies : 1)) {
    store_.retain(copy.id);  // A cached copy may be the last.
    if (!std::exchange(tried.has_turn, true) && !(queued_.empty() && vouches_.may_move_more())) {
      handover.is_queued = true;
      return queued_.push_back(copy.id);
    }
    // Until the view has the drain, a question must warn the steward of the new primaries.
    if (line.is_share && !line.has_asked && context_.now < began_ + owners_time_to_answer())
      ask_owner(line, {copy.id.number}, {.has_no_primaries = true});
    const Ref ref = ref_of(line, copy);
    const auto need = !handover.is_last()                    ? Takers::Need::kFurtherCopy
                      : copy.primary && handover.copies == 1 ? Takers::Need::kOnlyCopy
                                                             : Takers::Need::kLastCopy;
    const std::optional<PeerId> taker = takers_.choose(tried, ref, need);
    if (!taker) break;
    tried.counted.push_back(*taker);
    vouches_.ask(*taker, ref, handover.serial, tried.terms, tried.resort);
  }
  if (tried.counted.size() == handover.vouches) set_aside(line, copy.id.number);
}

void Handovers::start_queued() {
  for (; !queued_.empty() && vouches_.may_move_more(); queued_.pop_front()) {
    const ObjectId id = queued_.front();
    Line* found = find_stable(lines_, id.owner);
    Handover* handover = found == nullptr ? nullptr : find_in(found->open, id.number);
    if (handover == nullptr || !std::exchange(handover->is_queued, false)) continue;
    Line& line = *found;
    wake(line);
    const Copy* copy = store_.find(id);
    if (copy != nullptr && takes_part(line, *copy)) {
      find_takers(line, *copy);
    } else {
      line.open.erase(id.number);
    }
  }
}

}  // namespace plasmid
