// Holds each answer against the truth: every error needs a cause (2b, 2c, 3b, 3e), and a success
// must not outlive its object (3b).
#pragma once

#include "sim/checks/jobs.h"
#include "sim/checks/views.h"
#include "wire/failure.h"

namespace plasmid::sim {

class Verdicts {
 public:
  Verdicts(Run& run, const Outages& outages, const Crowding& crowding, JobChecks& jobs,
           const Views& views)
      : run_(run), outages_(outages), crowding_(crowding), jobs_(jobs), views_(views) {}

  void judge(const Call& call, const Call::Item& item, const Failure& failure);
  void judge_allocation(const Call& call, const Failure& failure);
  void judge_rejection(const Call& call, ErrorCode code);
  // The call needs another member, and its node has yet to hear of any (12h).
  bool lacks_members(const Call& call, const Failure& failure) const;

 private:
  void judge_success(const Call& call, const Call::Item& item);
  void judge_of_job(const Call& call, const Call::Item& item, const Failure& failure);
  bool has_cause(const Call& call, const Call::Item& item, const Failure& failure) const;
  bool is_lost(const Call& call, const Call::Item& item) const;
  bool waited_to_refetch(const Call& call, const Call::Item& item) const;
  bool was_unreachable(const Path& path, Time since) const;
  bool was_long_gone(const Call& call, const Object& object) const;

  Run& run_;
  const Outages& outages_;
  const Crowding& crowding_;
  JobChecks& jobs_;
  const Views& views_;
};

}  // namespace plasmid::sim
