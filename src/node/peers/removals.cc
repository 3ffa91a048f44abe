#include "node/peers/removals.h"

#include <fmt/format.h>

#include "jobs/jobs.h"
#include "node/log.h"

namespace plasmid {
namespace {

std::string names_of_jobs(std::span<const wire::JobInfo> jobs) {
  constexpr std::size_t kMostNamed = 8;
  std::vector<std::string> names;
  for (const wire::JobInfo& job : jobs.first(std::min(jobs.size(), kMostNamed)))
    names.push_back(job.name());
  if (jobs.size() > kMostNamed) names.push_back(fmt::format("{} more", jobs.size() - kMostNamed));
  return fmt::to_string(fmt::join(names, ", "));
}

}  // namespace

void Removals::begin(const Address& node, bool is_forced, Reply reply) {
  core_.membership().expect_if_seed(node);
  const membership::Member* member = core_.membership().view().find(node);
  if (member == nullptr || node == core_.context().settings.self) {
    return reply(fail(ErrorCode::kInvalidArgument,
                      node.to_string() +
                          (member == nullptr ? " is not a member; `plasmid status` lists them"
                                             : " is this node; stop it, and it leaves by itself")));
  }
  const Removal removal{node, member->record.incarnation, std::move(reply)};
  if (is_forced) return carry_out(removal);
  const Result<> begun = status_.probe(node, std::bind_front(&Removals::on_probed, this, removal));
  if (!begun) removal.reply(begun);
}

void Removals::on_probed(Removal removal, bool answers) {
  if (!answers) {
    removal.until = core_.context().now + core_.context().settings.timeout;
    return waiting_.push_back(std::move(removal));
  }
  if (core_.membership().remove_displaced(removal.node)) {
    log::info("member_removed", "its earlier lives are gone", {{"peer", removal.node.to_string()}});
    return removal.reply({});
  }
  refuse(removal, "is running; stop it, and it leaves by itself");
}

void Removals::flush(Time now) {
  waiting_.remove_if([&](const Removal& removal) { return decide(removal, now); });
}

// More members went down together with it than are still up.
bool Removals::may_be_cut_off_from(const membership::Member& member) const {
  const membership::Membership& membership = core_.membership();
  if (membership.is_cut_off() && membership.is_caught_up()) return false;  // None of them runs.
  std::ptrdiff_t balance = 0;
  for (const membership::Member& other : membership.members()) {
    const Duration apart = std::chrono::abs(other.absent_since - member.absent_since);
    if (!other.is_absent()) ++balance;
    if (other.state() == membership::State::kDown && other.is_heard_of() &&
        apart <= 2 * core_.context().settings.timeout) {
      --balance;
    }
  }
  return balance < 0;
}

bool Removals::decide(const Removal& removal, Time now) {
  const membership::Membership& membership = core_.membership();
  const membership::Member* member = membership.view().find(removal.node);
  const bool may_judge =
      member != nullptr && !(member->is_absent() && may_be_cut_off_from(*member));
  if (member == nullptr || member->record.incarnation != removal.life) {
    refuse(removal, "has just come back");
  } else if (member->state() == membership::State::kGone || (member->is_absent() && may_judge)) {
    carry_out(removal);
  } else if (now >= removal.until) {
    refuse(removal, may_judge
                        ? "is running, though it did not answer this node"
                        : "may be running, since this node has lost most of its members at once");
  } else {
    return false;
  }
  return true;
}

void Removals::carry_out(const Removal& removal) {
  const std::vector<wire::JobInfo> ended = core_.tools().jobs->remove_member(removal.node);
  log::info("member_removed", "it is gone for good",
            {{"peer", removal.node.to_string()}, {"ended", names_of_jobs(ended)}});
  removal.reply({});
}

void Removals::refuse(const Removal& removal, std::string_view why) const {
  const std::string jobs = names_of_jobs(core_.tools().jobs->ledger().made_on(removal.node));
  removal.reply(
      fail(ErrorCode::kInvalidArgument,
           fmt::format("{} {}; --force would free its workers' objects{}{}",
                       removal.node.to_string(), why, jobs.empty() ? "" : ", and end ", jobs)));
}

}  // namespace plasmid
