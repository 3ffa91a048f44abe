// All the parts of one list of a job's objects, or of the datasets that were put.
#pragma once

#include <vector>

#include "client/session.h"
#include "plasmid/listing.h"

namespace plasmid {

struct JobListing {
  bool is_whole() const { return !gap && lost.empty(); }
  // REQUIRES: !is_whole()
  Error error(PartialList found) const;

  std::vector<Ref> refs;
  std::vector<Ref> lost;
  wire::Gap gap;
};

// If it `is_hasty`, it waits for no silent node.
Result<JobListing> list_job(Session& session, JobId job, Deadline& deadline, bool is_hasty = false);

// As Client::job. One that is `for_load` is provisional. If it is detached, it is instead shared:
// this gives any detached job that has the label already.
Result<Job> make_job(Session& session, std::string_view label, const JobOptions& options,
                     bool for_load);
std::string id_text(JobId job);

// The job, and then its shuffles. Gives kJobEnded only on the catalog's word.
Result<std::vector<wire::JobInfo>> list_family(Session& session, JobId job, Deadline& deadline);

}  // namespace plasmid
