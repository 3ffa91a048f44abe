#include "requests/question_lines.h"

#include <algorithm>

namespace plasmid {
namespace {

constexpr std::size_t kOpenWithParty = 4;
constexpr std::size_t kUnreadOfCloggedWorker = 256 * kKiB;
// As they arrive, and again in the worker's outbox.
constexpr std::uint64_t kHeapForOwnersAnswer = 192 * kKiB;
constexpr std::uint64_t kHeapForCatalogsAnswer = kMiB;
constexpr Duration kBetweenLooksAtParked = std::chrono::milliseconds(1);

}  // namespace

bool QuestionLines::Ticket::take(OwnerId party) {
  if (party != party_) {
    leave();
    was_overdue_ = false;
  }
  party_ = party;
  if (is_waiting()) return false;
  if (has_turn_) {
    if (!std::exchange(has_asked_, true) || lines_.lines_.at(party)->waiting.empty()) return true;
    if (lines_.context_.now < turn_began_ + lines_.context_.length_of(kAskAfter)) return false;
    leave();
    was_overdue_ = true;
  }
  return has_asked_ = lines_.enter(*this);
}

void QuestionLines::Ticket::on_answered() {
  was_overdue_ = false;
  lines_.moved_at_ = lines_.context_.now;
  if (Line* line = find_stable(lines_.lines_, party_)) line->moved_at = lines_.context_.now;
  leave();
}

void QuestionLines::Ticket::leave() {
  if (!has_turn_ && !is_waiting()) return;
  unlink();
  if (std::exchange(has_turn_, false)) {
    --lines_.lines_.at(party_)->open;
    --lines_.open_;
  }
  lines_.ready_.push_back(party_);
}

bool QuestionLines::Ticket::has_excuse_since(Time then) const {
  if (!is_waiting()) return false;
  if (is_parked_ && lines_.is_clogged(worker_)) return true;
  return !was_overdue_ &&
         (is_parked_ ? lines_.moved_at_ : lines_.lines_.at(party_)->moved_at) >= then;
}

bool QuestionLines::is_clogged(OwnerId worker) const {
  return unread_(worker) > kUnreadOfCloggedWorker;
}

// With a full heap the questions go one at a time, and a silent party holds up the next for a tick.
bool QuestionLines::has_room_for(const Ticket& ticket) {
  const std::uint64_t bytes =
      ticket.party_ == kCatalog ? kHeapForCatalogsAnswer : kHeapForOwnersAnswer;
  return !is_clogged(ticket.worker_) &&
         (open_ == 0 || turn_given_at_ <= context_.now - context_.length_of(1) ||
          heap_.take(std::min(bytes, heap_.limit() / 256), HeapBudget::Use::kReading));
}

bool QuestionLines::enter(Ticket& ticket) {
  Line& line = find_or_make(lines_, ticket.party_);
  ticket.is_parked_ = false;
  if (line.open < kOpenWithParty && line.waiting.empty()) return give_turn(ticket, line);
  line.waiting.push_back(ticket);
  return false;
}

bool QuestionLines::give_turn(Ticket& ticket, Line& line) {
  if (!has_room_for(ticket)) {
    ticket.is_parked_ = true;
    find_or_make(parked_, ticket.worker_).push_back(ticket);
    ready_.push_back(ticket.party_);  // Its line may be of no more use.
    return false;
  }
  ++line.open;
  ++open_;
  ticket.has_turn_ = true;
  ticket.has_asked_ = false;
  ticket.turn_began_ = turn_given_at_ = context_.now;
  return true;
}

void QuestionLines::serve(OwnerId party) {
  Line* line = find_stable(lines_, party);
  if (line == nullptr) return;
  while (line->open < kOpenWithParty && !line->waiting.empty()) {
    Ticket& next = take_front(line->waiting);
    if (give_turn(next, *line)) next.on_turn_();
  }
  if (line->open == 0) lines_.erase(party);
}

// Nothing says when a worker has read, so this looks, and less often the longer it is in vain.
void QuestionLines::unpark_some() {
  constexpr int kAtOnce = 64;
  std::vector<OwnerId> workers;
  for (const auto& [worker, tickets] : parked_) workers.push_back(worker);
  for (const OwnerId worker : workers) {
    List<Ticket>& tickets = *parked_.at(worker);
    for (int left = kAtOnce; left > 0 && !tickets.empty() && has_room_for(tickets.front());
         --left) {
      Ticket& next = take_front(tickets);
      if (enter(next)) next.on_turn_();
    }
    if (tickets.empty()) parked_.erase(worker);
  }
  const Duration idle = context_.now - std::max(moved_at_, context_.now - context_.length_of(1));
  look_at_ = context_.now + std::max(kBetweenLooksAtParked, idle / 4);
}

void QuestionLines::flush() {
  if (!parked_.empty() && (look_at_ <= context_.now || (open_ == 0 && !ready_.empty())))
    unpark_some();
  for (const OwnerId party : std::exchange(ready_, {})) serve(party);
}

}  // namespace plasmid
