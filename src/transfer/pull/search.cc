#include "transfer/pull/search.h"

#include <algorithm>

#include "wire/job_messages.h"

namespace plasmid {
namespace {

using std::chrono::milliseconds;

// The first Lookup asks for only this many holders. A whole swarm may be searching, and one of
// these will nearly always do.
constexpr std::uint32_t kFirstHolders = 8;
constexpr std::size_t kMostAskedAtOnce = 16;
// For reports that are already on their way to reach the owner.
constexpr Duration kReportGrace = milliseconds(250);
// For a swarm's last blocks to cross a few hops.
constexpr Duration kSwarmGrace = milliseconds(600);

}  // namespace

PeerId Search::Tools::second_holder_of(const Ref& ref) {
  if (!ref.has_second()) return kSelf;
  const bool is_stale = std::exchange(seconds_version, roster.version()) != roster.version();
  if (is_stale || seconds.size() > 2 * roster.nodes().size()) seconds.clear();
  const auto [entry, is_new] = seconds.try_emplace(ref.second, kSelf);
  if (!is_new) return entry->second;
  for (const Address& member : roster.nodes()) {
    if (ref.is_second(member)) return entry->second = peers.id_of(member);
  }
  return kSelf;
}

Search::Search(Tools& tools, const Ref& ref, PeerId holder)
    : tools_(tools),
      ref_(ref),
      owner_{ref.is_of_job() ? tools.roster.shares().steward_of(ref)
                             : tools.peers.id_of(ref.owner_node),
             ref.id.owner},
      home_(tools.peers.id_of(ref.home)),
      started_(tools.context.now),
      late_by_(std::min(tools.detector.overdue(holder), Detector::kMostLate)),
      trouble_since_(started_),
      owner_watch_(std::in_place, tools.detector, ref.is_of_job() ? Party{owner_.node} : owner_),
      lookup_(ref.id),
      loss_{ErrorCode::kObjectLost, Cause::kNoCopy, ref.home} {
  lookup_.most_holders = kFirstHolders;
  if (home_ == kSelf) note_denial_by_home();  // This node is never asked, since it has no copy.
}

// An object moves by being copied and then dropped, so a later denial by another candidate may mean
// that the object has come to this one.
bool Search::may_have_gained(const Candidate& candidate) const {
  return candidate.denied_at < last_denial_ && candidate.watch.node() != last_denier_;
}

void Search::ask(const Party& party, bool is_unsure) {
  if (is_unsure) ++guesses_;
  if (const auto known = candidates_.find(party.node); known != candidates_.end()) {
    Candidate& candidate = known->second;
    lists_a_denier_ = lists_a_denier_ || (!is_unsure && candidate.denied_at != Time::min());
    const Time lately = tools_.context.now - tools_.context.length_of(kAskAfter);
    if (candidate.denied_at > lately && !may_have_gained(candidate)) return;
    return put_question(candidate);
  }
  const Time unlisted_at = is_unsure ? tools_.context.now : listed_;
  if (candidates_.size() < kMostAskedAtOnce) return add_candidate(party, unlisted_at);
  const auto index = static_cast<std::size_t>(party.node);
  is_reserve_.resize(std::max(is_reserve_.size(), index + 1));
  is_named_.resize(is_reserve_.size());
  is_named_[index] = true;
  if (is_reserve_[index]) return;
  is_reserve_[index] = true;
  reserves_.push_back({{tools_.detector, party}, unlisted_at});
  tools_.detector.probe_now(party, late_by_);
}

void Search::add_candidate(const Party& party, Time unlisted_at) {
  const auto [entry, is_new] =
      candidates_.try_emplace(party.node, tools_.detector, party, lookup_.object, unlisted_at);
  if (!is_new) return;
  tools_.detector.probe_now(party, late_by_);
  put_question(entry->second);
}

// The number of candidates doubles each time, so hundreds of former holders cost a few round trips.
// A new list is worth waiting for each time, since the owner may have found most of them out.
void Search::call_up_reserves(Time since) {
  const Detector& detector = tools_.detector;
  const auto may_answer = [&](const auto& entry) {
    return !is_denied(entry.second, since) && detector.overdue(entry.second.watch) == 0;
  };
  if (reserves_.empty() || std::ranges::any_of(candidates_, may_answer)) return;
  if (answered_ < last_denial_ && detector.overdue(*owner_watch_) == 0) return;
  std::vector<Reserve> left;
  std::size_t wanted = std::max<std::size_t>(candidates_.size(), kFirstHolders);
  for (const Reserve& reserve : reserves_) {
    if (wanted == 0 || detector.overdue(reserve.watch) > 0) {
      left.push_back(reserve);
    } else {
      add_candidate(reserve.watch.party(), reserve.unlisted_at);
      --wanted;
    }
  }
  reserves_.swap(left);
}

void Search::on_claim(PeerId peer, Time asked) {
  const auto found = candidates_.find(peer);
  if (found == candidates_.end()) return;
  last_seen_ = std::max(last_seen_, asked);
  found->second.has_ever_claimed = true;
  note_answer(found->second);
  enlist(find_or_make(tools_.claimants, peer), found->second);
  found->second.denied_at = Time::min();
}

void Search::on_denial(PeerId peer, const Failure& why, Time asked) {
  const auto found = candidates_.find(peer);
  if (found == candidates_.end()) return;
  Candidate& candidate = found->second;
  note_answer(candidate);
  if (candidate.has_claimed()) last_seen_ = tools_.context.now;
  if (candidate.denied_at == Time::min()) {
    last_denial_ = tools_.context.now;
    last_denier_ = peer;
    if (loss_.code != ErrorCode::kObjectCorrupt) loss_ = why;
  }
  candidate.unlink();
  candidate.denied_at = std::max(candidate.denied_at, asked);
  if (peer == home_) note_denial_by_home();
}

void Search::note_denial_by_home() {
  const Context& context = tools_.context;
  Denials& run = tools_.by_homes[home_];
  if (run.last < context.now - context.settings.timeout) run.first = context.now;
  run.last = context.now;
  trouble_since_ = std::min(trouble_since_, run.first);
}

void Search::on_reset(PeerId peer) {
  const auto found = candidates_.find(peer);
  if (found == candidates_.end()) return;
  found->second.unlink();
  put_question(found->second);
}

// Corruption is the most telling cause, whatever happens after it.
void Search::note_damage(const Failure& why) {
  if (loss_.code != ErrorCode::kObjectCorrupt) loss_ = why;
}

// A steward names only so many of the members that it has not heard. All are then asked, once.
bool Search::is_cut_short() {
  const Context& context = tools_.context;
  if (std::exchange(guesses_, 0) < wire::kMostUnheardNamed || !ref_.is_of_job() ||
      wire::is_image(ref_))
    return false;
  if (sought_at_ == Time::min()) {
    sought_at_ = context.now;
    tools_.roster.shares().seek(ref_.id);
  }
  return sought_at_ > context.now - context.length_of(kBriefly);
}

void Search::on_listed(wire::Fate fate, bool is_complete, Time asked) {
  if (fate == wire::Fate::kDamaged) note_damage({ErrorCode::kObjectCorrupt, {}, loss_.node});
  answered_ = asked;
  // A steward that still counts on a node that has said no may not have heard where the copy went.
  const bool is_behind = std::exchange(lists_a_denier_, false);
  const bool is_final = ref_.is_of_job() ? is_complete && !is_behind
                                         : is_complete || lookup_.most_holders == wire::kMostItems;
  if (!is_cut_short() && is_final) listed_ = asked;
  // A crowd that asked for every holder as soon as a late answer came would make the owner later
  // still. So the first few are given their time, though the answer has used it up.
  const Time now = tools_.context.now;
  ask_for_all_at_ = (now - asked > tools_.context.length_of(1) ? now : asked) + grace() / 2;
  if (!is_complete) lookup_.most_holders = wire::kMostItems;
  if (is_complete) dismiss_unnamed_reserves();
  is_named_.assign(is_named_.size(), false);
}

void Search::dismiss_unnamed_reserves() {
  std::vector<Reserve> named;
  for (const Reserve& reserve : reserves_) {
    const auto index = static_cast<std::size_t>(reserve.watch.node());
    is_reserve_[index] = is_named_[index];
    if (is_named_[index]) named.push_back(reserve);
  }
  reserves_.swap(named);
}

bool Search::is_crowded() const { return candidates_.size() > kMostAskedAtOnce; }

void Search::put_question(Candidate& candidate) {
  if (!std::exchange(candidate.owes_answer, true)) ++owed_answers_;
  tools_.questions.ask({candidate.watch.node()}, candidate.question);
}

void Search::note_answer(Candidate& candidate) {
  if (std::exchange(candidate.owes_answer, false)) --owed_answers_;
}

void Search::remove(PeerId peer) {
  const auto found = candidates_.find(peer);
  if (found == candidates_.end()) return;
  note_answer(found->second);
  candidates_.erase(found);
}

Duration Search::grace() const { return std::min(kReportGrace, tools_.context.length_of(1)); }

// A list of holders is final if the owner was asked for it after the time returned. By then the
// owner knows of every copy that was made before the call began, and why holders have denied
// theirs. Reports may be held back for a few ticks.
Time Search::final_list_due(Time since, const Prospects& swarm) const {
  const Context& context = tools_.context;
  const Time reported = since + context.length_of(kReportWithin + 1);
  const Time drained = swarm.last_block + std::min(kSwarmGrace, context.length_of(kConnectWithin));
  // A member that is back from retirement was in no list, and may have the last copy.
  if (ref_.is_of_job()) return std::max({since, last_denial_, drained, tools_.roster.grew_at()});
  // A gather's later slices begin their searches when the holder has long been silent, or has long
  // been denying. Any copy that was made from it has been reported by then, and a grace for each
  // slice would add up.
  const auto is_absent = [&](const auto& entry) { return tools_.detector.is_down(entry.first); };
  if (!candidates_.empty() && std::ranges::all_of(candidates_, is_absent))
    return std::max({since + grace(), last_denial_, drained});
  const bool is_late = std::ranges::any_of(candidates_, [&](const auto& entry) {
    return tools_.detector.has_timed_out(entry.first, since);
  });
  return std::max({last_denial_, is_late ? since : trouble_since_ + grace(), reported, drained});
}

// A node that is out of touch may be its own steward, and then never has a final list.
bool Search::has_lost_steward(Time since) const {
  const Context& context = tools_.context;
  if (owner_.node != kSelf) return tools_.detector.has_timed_out(owner_.node, since);
  const membership::Membership& membership = tools_.roster.membership();
  return !membership.is_caught_up() &&
         membership.in_touch_at() <= context.now - context.length_of(Detector::kVerdictAfter) &&
         context.tick_at(since) + Detector::kPatience <= context.ticks;
}

// It answers, but cannot tell, and every holder that it names has had the call's whole time. So it
// is for a gather's later slice, which must not wait anew.
bool Search::has_outwaited_steward(Time since) const {
  const auto has_timed_out = [&](const auto& entry) {
    return tools_.detector.has_timed_out(entry.first, since);
  };
  return waits_from(since) > since && answered_ != Time::min() && listed_ < since &&
         !candidates_.empty() && std::ranges::all_of(candidates_, has_timed_out);
}

// A steward's life proves nothing, since it may not take itself for one. Nor does its death, since
// an heir will follow. So the wait for its final list is simply as long as any verdict takes.
Ticks Search::patience_with_steward(Time since, const Prospects& swarm) const {
  const Context& context = tools_.context;
  Time from = std::max({since, swarm.last_block, last_seen_});
  // Or each slice of a long call would wait anew for a steward that only this node cannot reach.
  if (!has_lost_steward(since) && !has_outwaited_steward(since)) {
    from = std::max(from, waits_from(since));
  } else if (last_round_ && last_round_->is_answered && round_at_ >= std::max(from, last_denial_)) {
    return context.tick_at(from) + Detector::kPatience;
  }
  // A steward that is working through a long line of questions is only slow.
  const bool is_in_line = lookup_.is_open() && asked_at_ < context.now - context.length_of(1);
  if (is_in_line && answered_ < from) from = std::max(from, tools_.questions.last_answer(owner_));
  return std::max({context.tick_at(since) + Detector::kVerdictAfter,
                   context.tick_at(from) + Detector::kPatience,
                   context.tick_at(started_) + kAskAfter + kBriefly + 1});  // To ask the members.
}

// A steward calls no roll while it reaches a holder, though this node may not. It may also be cut
// from one that this node does reach.
bool Search::is_steward_of_no_help(Time since) const {
  const Context& context = tools_.context;
  if (sought_at_ != Time::min() || listed_ >= since ||
      started_ > context.now - context.length_of(2 * kAskAfter))
    return false;
  return std::ranges::all_of(candidates_, [&](const auto& entry) {
    const auto& [peer, candidate] = entry;
    return is_denied(candidate, since) ||
           (tools_.detector.overdue(candidate.watch) > kAskAfter &&
            !tools_.roster.membership().is_congested(tools_.peers.address(peer)));
  });
}

// One copy in reach is enough, even if this node can reach no steward that knows of it.
void Search::seek_without_steward(Time since) {
  if (wire::is_image(ref_)) return;  // Its readers share a census.
  const Context& context = tools_.context;
  if (round_at_ < std::max(since, last_denial_) &&
      (has_lost_steward(since) || has_outwaited_steward(since))) {
    round_at_ = context.now;
    last_round_ = tools_.roster.shares().seek_in_round(ref_.id);
  }
  const Time heard = std::max(answered_, tools_.questions.last_answer(owner_));
  const Time lately = context.now - context.length_of(kAskAfter);
  if (std::max({started_, heard, sought_at_}) > lately && !is_steward_of_no_help(since)) return;
  if (tools_.detector.presumes_alive(owner_.node)) return;
  // To ask every member would jam a link that has only stalled. Once that carries anything again,
  // the members must have their time before a verdict.
  OwnLink& own_link = tools_.detector.own_link();
  const bool is_urgent = context.tick_at(since) + (kTicksPerTimeout / 2) < context.ticks;
  if (!own_link.may_blame(lately + context.length_of(1)) && (!is_urgent || own_link.is_stalled()))
    return;
  sought_at_ = context.now;
  tools_.roster.shares().seek(ref_.id);
}

void Search::follow_steward() {
  const PeerId steward = tools_.roster.shares().steward_of(ref_);
  if (steward == owner_.node) return tools_.questions.remind(owner_);
  owner_.node = steward;
  owner_watch_.emplace(tools_.detector, Party{steward});
  answered_ = listed_ = Time::min();
  lookup_.unlink();
}

// The object can arrive for as long as any party that could deliver it has not failed.
Ticks Search::deadline(Time since, const Prospects& swarm) const {
  const Detector& detector = tools_.detector;
  Ticks deadline = 0;
  const auto await = [&](const Detector::Watch& party) {
    deadline = std::max(deadline, detector.expiry(party, since));
  };
  const auto await_briefly = [&](const Detector::Watch& party, Time from) {
    deadline = std::max(deadline, detector.short_expiry(party, from));
  };
  if (ref_.is_of_job()) {
    if (listed_ < final_list_due(since, swarm)) deadline = patience_with_steward(since, swarm);
  } else if (listed_ < since) {
    await(*owner_watch_);
  } else if (listed_ < final_list_due(since, swarm)) {
    await_briefly(*owner_watch_, std::max(waits_from(since), swarm.last_block));
  }
  // A gather's later slices begin their searches late, when a holder may already have failed the
  // call. The short wait must not give it new time.
  const Time began = waits_from(since);
  const auto await_unlikely = [&](const Detector::Watch& holder) {
    const Ticks end =
        std::min(detector.short_expiry(holder, began), detector.expiry(holder, since));
    deadline = std::max(deadline, end);
  };
  // A holder that the owner first named after the call began gets only a short wait. Otherwise
  // repairs could extend the deadline without end, by naming one dead node after another.
  const auto await_holder = [&](const Detector::Watch& holder, Time unlisted_at) {
    unlisted_at >= began ? await_unlikely(holder) : await(holder);
  };
  for (const auto& [peer, candidate] : candidates_) {
    const bool is_mute = !candidate.has_ever_claimed && detector.overdue(candidate.watch) > 0;
    if (ref_.is_of_job() && is_mute && !is_denied(candidate, since)) {
      // An heir names it late, but all members were asked while there was no steward.
      const Ticks expiry = detector.expiry(candidate.watch, since);
      deadline = std::max(deadline, std::min(expiry, patience_with_steward(since, swarm)));
    } else if (!is_denied(candidate, since)) {
      await_holder(candidate.watch, candidate.unlisted_at);
    } else if (candidate.question.is_open() && may_have_gained(candidate)) {
      await_unlikely(candidate.watch);
    }
  }
  for (const Reserve& reserve : reserves_) await_holder(reserve.watch, reserve.unlisted_at);
  for (const Detector::Watch* feeder : swarm.feeders) {
    await_briefly(*feeder, std::max(since, swarm.last_block));
  }
  return deadline;
}

// ObjectLost needs a recent list of holders from the owner. Without one the error is OwnerDied. A
// list is too old if the owner fell silent right after giving it, since reports of new copies may
// still have been on their way to the owner.
Failure Search::verdict(Time since) const {
  if (ref_.is_of_job() && tools_.roster.nodes().size() <= 1 &&
      !tools_.roster.membership().has_joined())
    return {ErrorCode::kNodeUnreachable, Cause::kNotJoined, tools_.context.settings.self};
  if (ref_.is_of_job()) return blame_holders(since);
  const Ticks silence = tools_.detector.overdue(*owner_watch_) + Detector::kProbeAfter;
  const bool is_stale = listed_ < since + grace() && silence >= Detector::kPatience;
  if (listed_ < since || is_stale) return tools_.detector.blame_owner(*owner_watch_);
  return blame_holders(since);
}

Failure Search::blame_holders(Time since) const {
  if (loss_.code == ErrorCode::kObjectCorrupt) return loss_;
  Failure failure = loss_;
  for (const auto& [peer, candidate] : candidates_) {
    if (is_denied(candidate, since)) continue;
    failure = tools_.detector.blame(ErrorCode::kObjectLost, peer);
    if (candidate.unlisted_at == Time::min() && failure.node == loss_.node) break;
  }
  return failure;
}

Time Search::next_lookup(Time since, const Prospects& swarm) const {
  // If a candidate is on the owner's node, its answer takes no longer than the owner's would, and
  // may make the lookup needless.
  const auto beside_owner = candidates_.find(owner_.node);
  const bool may_be_beside_owner = beside_owner != candidates_.end() &&
                                   !beside_owner->second.has_claimed() &&
                                   beside_owner->second.denied_at == Time::min();
  if (lookup_.is_open() || may_be_beside_owner) return kNever;
  if (answered_ < std::max(since, last_denial_)) return tools_.context.now;
  if (listed_ < answered_) return ask_for_all_at_;
  // A job's lost object can be put again, so a verdict must not rest on a list that is ticks old.
  const Context& context = tools_.context;
  const bool is_near = ref_.is_of_job() && deadline(since, swarm) <= context.ticks + kAskAfter;
  const Time refresh = answered_ + context.length_of(is_near ? 1 : kAskAfter);
  const Time final = final_list_due(since, swarm);
  return listed_ < final ? std::min(refresh, final) : refresh;
}

Time Search::pursue(Time since, const Prospects& swarm) {
  const Context& context = tools_.context;
  tools_.pursued_at = context.now;
  if (ref_.is_of_job()) {
    seek_without_steward(since);
    follow_steward();
  }
  const Time due = next_lookup(since, swarm);
  const bool is_due = due <= context.now;
  if (is_due && answered_ == Time::min())
    tools_.detector.probe_now(owner_watch_->party(), late_by_);
  if (is_due) {
    asked_at_ = context.now;
    tools_.questions.ask(owner_, lookup_);
  }
  for (auto& [peer, candidate] : candidates_) {
    // A denial from before the call began is no answer to it.
    const bool is_stale = candidate.has_claimed() ? is_due : !is_denied(candidate, since);
    if (is_stale) put_question(candidate);
  }
  call_up_reserves(since);
  const Ticks pause = reserves_.empty() && !is_crowded() && !ref_.is_of_job() ? kAskAfter : 1;
  Duration wait = context.length_of(pause);
  if (last_round_) wait = std::clamp(context.now - round_at_, wait / 32, wait);
  return std::min(is_due ? kNever : due, context.now + wait);
}

WaitReason Search::wait_reason() const {
  if (tools_.detector.overdue(*owner_watch_) > 1) return {WaitReason::Kind::kOwner, owner_.node};
  for (const auto& [peer, candidate] : candidates_) {
    if (candidate.denied_at == Time::min()) return {WaitReason::Kind::kHolder, peer};
  }
  return {WaitReason::Kind::kHolder, tools_.peers.id_of(loss_.node)};
}

}  // namespace plasmid
