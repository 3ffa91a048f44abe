// A worker's calls that make, end and list jobs. Their answers go before the checks from here.
#pragma once

#include <functional>

#include "sim/cluster/world.h"
#include "wire/job_calls.h"

namespace plasmid::sim {

class Client;

class JobCalls {
 public:
  JobCalls(Client& client, World& world) : client_(client), world_(world) {}

  JobRecord& make(std::uint64_t copies, bool is_detached, std::function<void(JobRecord&)> on_made);
  void end(JobRecord& job);
  void list();
  void list_refs(JobRecord& job) { list_refs(job, {}, begin_listing()); }
  // The first step of a put.
  void ask_for_numbers(JobRecord& job, std::uint64_t copies, std::uint64_t count,
                       std::function<void(ObjectId first)> on_numbers);

  bool is_waiting() const;

 private:
  // The call may be refused if `job` has ended, or if no other node can record it.
  template <class M>
  wire::Tag await(const JobRecord* job, std::function<void(const wire::In<M>&)> on_answer,
                  bool may_be_invalid = false);
  JobChecks::Listing begin_listing() const;
  void list_refs(JobRecord& job, ObjectId from, JobChecks::Listing so_far);
  void accept(const Ref& lost);

  Client& client_;
  World& world_;
  std::vector<wire::Tag> tags_;
};

}  // namespace plasmid::sim
