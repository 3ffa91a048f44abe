#include "node/peers/removals.h"

#include <fmt/format.h>

#include "catalog/enrolment.h"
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
  if (!core_.membership().has_joined()) return reply(fail(not_sent(core_.catalog().failure())));
  const bool is_known = core_.membership().view().find(node) != nullptr;
  if (!is_known || node == core_.context().settings.self) {
    return reply(
        fail(ErrorCode::kInvalidArgument,
             node.to_string() + (is_known ? " is this node; stop it, and it leaves by itself"
                                          : " is not a member; `plasmid status` lists them")));
  }
  Removal& removal = removals_.emplace_back(
      Removal{{core_.enrolment().version(), node, is_forced, false}, std::move(reply)});
  if (is_forced) return ask_catalog(removal);
  const Result<> begun = status_.probe(node, [this, &removal](bool answers) {
    removal.request.only_displaced = answers;
    answers ? ask_catalog(removal)
            : void(removal.until = core_.context().now + core_.context().settings.timeout);
  });
  removal.is_over = !begun;
  if (!begun) removal.reply(begun);
}

void Removals::flush(Time now) {
  removals_.remove_if(std::mem_fn(&Removal::is_over));
  for (Removal& removal : removals_) {
    const bool is_absent = core_.transfer().roster().is_absent(removal.request.address);
    if (removal.until == kNever || (!is_absent && now < removal.until)) continue;
    removal.until = kNever;
    removal.request.only_displaced = !is_absent;
    ask_catalog(removal);
  }
}

void Removals::ask_catalog(Removal& removal) {
  const Address node = removal.request.address;
  const std::vector<wire::JobInfo> jobs = removal.request.only_displaced != 0
                                              ? std::vector<wire::JobInfo>()
                                              : core_.tools().jobs->ended_by_removal_of(node);
  const auto on_reply = [this, &removal, node, jobs](const catalog::Reply& reply) {
    removal.is_over = true;
    if (reply.failure.code == ErrorCode::kInvalidArgument) {
      const std::string names = names_of_jobs(core_.tools().jobs->ledger().made_on(node));
      return removal.reply(
          fail(ErrorCode::kInvalidArgument,
               fmt::format("{} {}; --force would free its workers' objects{}{}", node.to_string(),
                           reply.error.message, names.empty() ? "" : ", and end ", names)));
    }
    if (reply.failure) return removal.reply(fail(reply.error));
    core_.tools().jobs->end_all(jobs);
    log::info("member_removed", "it is gone for good",
              {{"peer", node.to_string()}, {"ended", names_of_jobs(jobs)}});
    removal.reply({});
  };
  removal.pending = core_.catalog().ask(removal.request, catalog::Patience::kTimeout, on_reply);
}

Time Removals::deadline() const {
  const auto first = std::ranges::min_element(removals_, {}, &Removal::until);
  return first == removals_.end() ? kNever : first->until;
}

}  // namespace plasmid
