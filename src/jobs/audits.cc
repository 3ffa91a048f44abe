#include "jobs/audits.h"

#include <algorithm>

#include "core/core.h"
#include "jobs/jobs.h"

namespace plasmid::jobs {

std::uint8_t claim_for(JobId job, std::uint8_t copies) {
  if (copies > 1 || job == JobId{} || wire::is_made_by_worker(job)) return 0;
  return job == kStandingJob ? wire::MemberRecord::kSoleObjects : wire::MemberRecord::kSoleDatasets;
}

membership::Subject subject_of(const wire::JobInfo& job) {
  if (!wire::is_made_by_worker(job.id))
    return {.claims = claim_for(job.id, 1), .is_from_records = job.id == kStandingJob};
  return {static_cast<std::uint32_t>(job.stamp), job.copies, 0, true};
}

membership::Subject subject_of(const wire::JobInfo& job, const Cluster& cluster) {
  membership::Subject subject = subject_of(job);
  subject.stamp = stamp_as_seen_here(cluster.roster.view(), subject.stamp, job.creator_node,
                                     cluster.context.now, cluster.context.settings.timeout);
  return subject;
}

bool Jobs::is_mended(std::uint32_t stamp) {
  const auto is_in_doubt = [this](const membership::Member& holder) {
    const std::optional<PeerId> peer = cluster_.peers.find(holder.record.address);
    const std::uint64_t heard = peer && holder.is_heard_of() ? core_.last_heard_life(*peer) : 0;
    return holder.is_suspect() ||
           (heard != 0 && !membership::could_own(holder.record.incarnation, OwnerId{heard}));
  };
  return reports_.have_stewards() && std::ranges::all_of(stewards_, [&](const auto& entry) {
           const wire::JobInfo& job = cluster_.shares.find(entry.first)->job;
           return (job.id != JobId{} && job.stamp < stamp) || entry.second->is_mended(is_in_doubt);
         });
}

void Jobs::on_ask_mended(PeerId from, const wire::AskMended& ask) {
  if (!audits_.on_ask(from, ask)) return;
  for (const auto& [id, steward] : stewards_) steward->look_again();
}

// Nodes that have drained may evict what this one has.
void Jobs::claim_if_left_alone(const Share& share) {
  if (copies_of(share.id) > 1 && !cluster_.context.draining && !share.has_ended &&
      cluster_.roster.has_no_second_member() && cluster_.store.holds_any_of(share.id))
    audits_.make_do();
}

void Jobs::claim_sole_copies(Share& share) {
  if (copies_of(share.id) > 1) {
    if (std::exchange(share.has_new_damage, false)) audits_.on_damage();
    claim_if_left_alone(share);
  }
  const std::uint8_t claim = claim_for(share.job.id, copies_of(share.id));
  if (cluster_.membership().has_claimed(claim)) return;
  const auto is_primary = [&](const Share::Change& change) {
    const Copy* copy = cluster_.store.find({share.id, change.number});
    return copy != nullptr && copy->primary;
  };
  if (std::ranges::any_of(share.changes, is_primary)) cluster_.membership().set_claim(claim, true);
}

void Audits::make_do() {
  if (membership_.has_claimed(wire::MemberRecord::kMadeDo)) return;
  membership_.set_claim(wire::MemberRecord::kMadeDo, true);
  hurry();
}

void Audits::on_damage() {
  has_untold_damage_ = true;
  hurry();
}

void Audits::follow_drain() {
  has_drain_made_do_ =
      cluster_.context.draining && (has_drain_made_do_ || cluster_.roster.has_no_second_member());
  const auto follow = [this](std::uint8_t claim, bool holds) {
    if (membership_.has_claimed(claim) != holds) membership_.set_claim(claim, holds);
  };
  const bool is_drained = cluster_.tools.transfer.drain().has_succeeded();
  follow(wire::MemberRecord::kReplaced, is_drained && !has_drain_made_do_);
  follow(wire::MemberRecord::kDrained, is_drained);
}

void Audits::hurry() {
  if (cluster_.context.settings.has_fixed_roster) return;
  due_ = cluster_.context.now;
  pause_ = std::chrono::milliseconds(1);
}

void Audits::on_new_view() {
  const bool is_auditor = cluster_.shares.recorders_of({}).front() == kSelf;
  auto next = is_auditor ? membership::next_settlement(membership_.view()) : std::nullopt;
  if (next != settlement_ || ask_.lives != cluster_.roster.lives()) {
    settlement_ = std::move(next);
    rounds_left_ = 2;
    awaited_.clear();
  }
  if (settlement_ || !questions_.empty() || membership_.has_claimed(wire::MemberRecord::kMadeDo))
    hurry();
}

// One that has never been heard of holds nothing, and is settled in its own turn. A suspect is not
// among the lives, so only its return would begin the round anew, and not its going down.
void Audits::begin_round() {
  ask_ = {cluster_.next_tag(), cluster_.roster.lives(), settlement_->stamp};
  for (const Address& node : cluster_.roster.everyone()) {
    const membership::Member& member = *membership_.view().find(node);
    if (member.is_heard_of() && member.state() != membership::State::kSuspect)
      awaited_.emplace(cluster_.peers.id_of(node), Time::min());
  }
}

void Audits::ask() {
  if (!settlement_ || !cluster_.is_caught_up()) return;
  if (awaited_.empty()) begin_round();
  for (auto& [node, asked_at] : awaited_) {
    if (!cluster_.must_repeat(node, asked_at)) continue;
    const Time now = cluster_.context.now;
    if (asked_at > now - cluster_.context.length_of(kAskAfter)) continue;
    asked_at = now;
    cluster_.peers.send(node, ask_);
  }
}

void Audits::on_recorded(PeerId from, wire::Tag tag) {
  if (!settlement_ || tag != ask_.tag || awaited_.erase(from) == 0 || !awaited_.empty()) return;
  if (--rounds_left_ > 0) return ask();
  membership_.say(settlement_->records);
  settlement_.reset();
}

bool Audits::on_ask(PeerId from, const wire::AskMended& ask) {
  const auto open = questions_.find(from);
  const bool is_new = open == questions_.end() || open->second.ask.tag != ask.tag;
  questions_.insert_or_assign(from, Question{ask, cluster_.context.now});
  hurry();
  return is_new;
}

void Audits::on_claim(PeerId from, const wire::RecordClaim& claim) {
  if (claim.record.address == cluster_.peers.address(from))
    membership_.say(std::span(&claim.record, 1));
  cluster_.peers.send(from, wire::Recorded{claim.tag});
}

// An auditor that still waits asks again in each timeout. It may have a member down that is only
// suspect here, and whose shares therefore have no heir yet.
void Audits::answer() {
  const Time long_ago = cluster_.context.now - (2 * cluster_.context.settings.timeout);
  std::erase_if(questions_, [&](const auto& entry) {
    const auto& [ask, asked_at] = entry.second;
    const auto stamp = static_cast<std::uint32_t>(ask.stamp);
    if (ask.lives != cluster_.roster.present_lives() || !is_mended_(stamp) ||
        !may_settle(membership_.view(), stamp, cluster_.roster.self(), forgot_until_))
      return asked_at < long_ago;
    cluster_.peers.send(entry.first, wire::Recorded{ask.tag});
    return true;
  });
}

// The next member may fall just after the repairs, so they are looked at often while they are
// young.
void Audits::on_time() {
  if (due_ > cluster_.context.now) return;
  const Time now = cluster_.context.now;
  if (damage_told_at_ <= now - cluster_.context.length_of(kAskAfter) &&
      std::exchange(has_untold_damage_, false)) {
    damage_told_at_ = now;
    membership_.say_copies_went();
  }
  ask();
  answer();
  const bool makes_up = membership_.has_claimed(wire::MemberRecord::kMadeDo) &&
                        !cluster_.roster.has_no_second_member();
  if (makes_up && membership_.is_caught_up() && cluster_.roster.everyone().size() > 1 &&
      is_mended_(0))
    membership_.set_claim(wire::MemberRecord::kMadeDo, false);
  pause_ = std::min(pause_ * 5 / 4, cluster_.context.length_of(1));
  const bool is_busy = settlement_ || !questions_.empty() || makes_up || has_untold_damage_;
  due_ = is_busy ? cluster_.context.now + pause_ : kNever;
}

}  // namespace plasmid::jobs
