// Holds the answers about jobs and their objects against the truth, and the stores at rest. The
// invariants I2 to I5 are those of journal/jobs.md. Primaries checks I1.
#pragma once

#include <set>
#include <string>

#include "sim/checks/job_news.h"
#include "sim/checks/views.h"
#include "wire/job_calls.h"

namespace plasmid::sim {

class JobChecks {
 public:
  JobChecks(Run& run, const Outages& outages, Catalog& catalog, const Primaries& primaries,
            const JobNews& news, const Views& views)
      : run_(run),
        outages_(outages),
        catalog_(catalog),
        primaries_(primaries),
        news_(news),
        views_(views) {}

  // REQUIRES of these four: the item is a job's object.
  void judge_no_holder(const Call& call, const Call::Item& item);
  void judge_read(const Call& call, const Call::Item& item);
  void judge_loss(const Call& call, const Call::Item& item, const Failure& failure);
  // Whether a put or a free may have found too few nodes.
  bool lacks_nodes(const Call& call, const Call::Item& item) const;

  // These are for a call that began on `node` at `start`.
  void judge_put(const Object& object, NodeId node, Time start);
  void judge_mend(const Object& object, std::uint64_t copies, const Failure& failure, NodeId node,
                  Time start);
  bool is_in_last_step(NodeId node) const;
  // `job` is the one that the call needed to be living, if any.
  void judge_refusal(const JobRecord* job, ErrorCode code, NodeId node, Time start);
  // These are in listings.cc.
  struct Listing {
    NodeId node;
    Time start;
    std::vector<Ref> refs{};
    std::vector<Ref> lost{};
    wire::Gap gap{};
  };
  void judge_jobs(const wire::In<wire::JobList>& list, NodeId node, Time start);
  void judge_refs(const JobRecord& job, const Listing& listing);
  // `waits_from` is the call's start, or the end of its worker's own pause.
  void judge_list_time(NodeId node, Time start, Time waits_from);

  // What is amiss for a cluster at rest, or empty.
  std::string unrepaired() const;
  std::string surplus() const;
  std::string unfreed() const;

 private:
  void judge_gap(std::string_view gap, NodeId node, Time start);
  void judge_counts(const JobRecord& job, const wire::JobTotal& total, NodeId node, Time start);
  void judge_lost(const JobRecord& job, const Ref& handle, const Listing& listing);
  bool is_published(const Object& object, Time when) const;
  bool was_freed(const Object& object, Time when) const;
  bool lacked_catalog(NodeId node, Time start) const;
  bool was_retired(NodeId node, NodeId reader, Time start) const;
  bool was_in_reach_throughout(const Call& call, const Call::Item& item) const;
  bool was_hindered_anywhere(Time since) const;
  static bool must_be_known(const JobRecord& job);
  bool is_running(NodeId node) const { return outages_.broken_since({node, node}) == kNever; }

  Run& run_;
  const Outages& outages_;
  Catalog& catalog_;
  const Primaries& primaries_;
  const JobNews& news_;
  const Views& views_;
};

}  // namespace plasmid::sim
