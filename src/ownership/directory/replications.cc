#include "ownership/directory/replications.h"

#include <algorithm>

#include "ownership/directory/live_copies.h"

namespace plasmid {
namespace {

// It names a holder besides the home, to which a reader can turn without asking the owner.
Failure success_of(const Record& record, const Holders& holders) {
  for (const Location& at : record.locations) {
    if (at.role() == Role::kKept && !at.is_home()) return {.node = holders.address(at.holder())};
  }
  return {};
}

}  // namespace

void Replications::add(const wire::In<wire::Replicate>& request, Ticks age) {
  const auto is_the_same = [&](const Waiting& call) {
    return call.answer.tag == request.tag && call.answer.route.node == request.route.node;
  };
  if (std::ranges::any_of(calls_, is_the_same)) return;  // A node repeats its call after a reset.
  calls_.push_back({{request.route, request.tag},
                    {request.items.begin(), request.items.end()},
                    request.enough,
                    age,
                    holders_.next_probe()});
}

void Replications::on_advancing(std::uint64_t number) {
  for (Waiting& call : calls_) {
    if (call.beats_excused == 0 || call.is_excused) continue;
    if (std::ranges::find(call.numbers, number) != call.numbers.end()) call.beats_excused = 0;
  }
}

void Replications::beat() {
  for (Waiting& call : calls_) {
    ++call.beats;
    if (call.is_excused) {
      ++call.beats_excused;
    } else if (!call.was_too_full && !call.was_parted) {
      call.beats_excused = 0;  // A node has come back, and the copying has gone on.
    }
  }
}

void Replications::flush() {
  calls_.remove_if([this](Waiting& call) {
    call.is_excused = false;
    if (!collect_outcomes(call)) return false;
    forget_stale_successes(call);
    if (!collect_outcomes(call)) return false;
    wire::append(outbox_, call.answer, call.outcomes);
    // A copy that is still missing is a repair's, and so needs no commit.
    for (std::size_t i = 0; i < call.numbers.size(); ++i) {
      Record* record = call.outcomes[i] ? nullptr : records_.find(call.numbers[i]);
      if (record == nullptr) continue;
      record->is_being_put = false;
      for (Location& at : record->locations) {  // A later call must not take it for forwarded.
        if (at.is_witness() && !record->is_saved()) at.set(Role::kKept);
      }
    }
    return true;
  });
}

// A node that is taken for dead may be back, and gets the time to say so. It has had that time once
// the put or scatter has lasted a timeout, and the node has been away for one.
bool Replications::is_hopeful(const Waiting& call) const {
  if (call.beats >= kBeatsToGiveUp) return false;
  return call.age + call.beats < kBeatsToGiveUp ? holders_.any_down() : holders_.any_may_return();
}

// However long the call has lasted, a node that refuses dials may do so only for a moment. That
// time is given once for each setback, or one refusing node after another could keep the call
// waiting.
bool Replications::excuse(Waiting& call, const Failure& failure) const {
  if (!holders_.any_refused_lately() || call.beats_excused >= kBeatsToGiveUp) return false;
  call.is_excused = true;
  call.excused_for = call.outcomes.size();
  const bool is_parted =
      failure.code == ErrorCode::kObjectLost && !holders_.is_down_at(failure.node);
  call.was_parted = call.was_parted || is_parted;
  call.was_too_full = call.was_too_full || failure.code == ErrorCode::kStoreFull;
  return true;
}

// True once it has them all.
bool Replications::collect_outcomes(Waiting& call) const {
  while (call.outcomes.size() < call.numbers.size()) {
    const std::optional<Failure> outcome = outcome_of(call.numbers[call.outcomes.size()], call);
    if (!outcome) return false;
    if (!*outcome && call.excused_for == call.outcomes.size()) call.beats_excused = 0;
    if (outcome->cause == Cause::kNoRoom) call.no_room = outcome;
    call.outcomes.push_back(*outcome);
  }
  return true;
}

// An object can lose a primary while the call waits for a later one.
void Replications::forget_stale_successes(Waiting& call) const {
  for (std::size_t i = 0; i < call.outcomes.size(); ++i) {
    const Record* record = records_.find(call.numbers[i]);
    if (!call.outcomes[i] && record != nullptr && !call.is_met_by(*record)) call.outcomes.resize(i);
  }
}

std::optional<Failure> Replications::outcome_of(std::uint64_t number, Waiting& call) const {
  const Record* record = records_.find(number);
  if (record == nullptr) {
    return Failure{ErrorCode::kObjectFreed, Cause::kNone, call.answer.route.node};
  }
  const bool is_stuck = !repairs_.is_working_on(number);
  // However its primaries were chosen, they span the racks unless no further rack will take one.
  if (!is_stuck && record->is_saved() && LiveCopies(holders_, *record).could_spread())
    return std::nullopt;
  if (call.is_met_by(*record)) return success_of(*record, holders_);
  call.awaits_nobody =
      is_stuck && (call.awaits_nobody || holders_.confirm_the_dead(call.first_probe));
  if (!call.awaits_nobody && is_hopeful(call)) return std::nullopt;
  // Once one object has found no room, the others fail with it. Otherwise each could cost a
  // --full-timeout of its own.
  if (!is_stuck) return call.no_room;
  Failure failure = repairs_.why_stuck(number);
  if (!call.awaits_nobody && excuse(call, failure)) return std::nullopt;
  // The caller has the bytes and is alive, so ObjectLost or OwnerDied would mislead it. The real
  // cause is an unreachable node, unless a disk has failed.
  const bool is_lost =
      failure.code == ErrorCode::kObjectLost && failure.cause != Cause::kDiskFailed;
  if (is_lost || failure.code == ErrorCode::kOwnerDied) failure.code = ErrorCode::kNodeUnreachable;
  return failure;
}

}  // namespace plasmid
