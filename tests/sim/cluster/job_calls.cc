#include "sim/cluster/job_calls.h"

#include "sim/cluster/client.h"

namespace plasmid::sim {

template <class M>
wire::Tag JobCalls::await(const JobRecord* job, std::function<void(const wire::In<M>&)> on_answer,
                          bool makes_job) {
  const auto on_reply = [=, this, start = world_.run.now()](const wire::Message& reply) {
    const auto rejected = reply.as<wire::Rejected>();
    if (!rejected) return on_answer(reply.as<M>().value());
    const auto code = static_cast<ErrorCode>(rejected->code);
    if (code != ErrorCode::kNodeUnreachable || !world_.views.was_unjoined(client_.node(), start))
      world_.jobs.judge_refusal(job, code, client_.node(), start, makes_job);
  };
  return tags_.emplace_back(client_.expect({.on_any_reply = on_reply}));
}

bool JobCalls::is_waiting() const {
  return std::ranges::any_of(tags_, [&](wire::Tag tag) { return client_.replies_.contains(tag); });
}

JobRecord& JobCalls::make(std::uint64_t copies, bool is_detached,
                          std::function<void(JobRecord&)> on_made) {
  const NodeId node = client_.node();
  JobRecord& job = world_.catalog.jobs().emplace_back(
      JobRecord{JobId{world_.run.dice.between(2, UINT64_MAX)}, copies,
                is_detached ? nullptr : &client_.owner()});
  job.may_have_ended = !is_detached && world_.views.is_removed(node);
  const auto on_done = [=, this, &job, start = world_.run.now()](const auto& /*done*/) {
    world_.news.on_made(job, node, start);
    on_made(job);
  };
  const wire::JobInfo info{.id = job.id,
                           .creator = is_detached ? OwnerId{} : client_.id(),
                           .creator_node = address_of(node),
                           .copies = static_cast<std::uint16_t>(copies)};
  wire::append(client_.outbox(), wire::MakeJob{await<wire::Done>(nullptr, on_done, true), info});
  return job;
}

void JobCalls::end(JobRecord& job) {
  JobNews::on_end_asked(job);
  const auto on_done = [this, &job, start = world_.run.now()](const auto& /*done*/) {
    world_.news.on_ended(job, client_.node(), start);
  };
  wire::append(client_.outbox(), wire::EndJob{await<wire::Done>(nullptr, on_done), job.id});
}

void JobCalls::list() {
  const auto on_list = [this, start = world_.run.now()](const wire::In<wire::JobList>& list) {
    world_.jobs.judge_list_time(client_.node(), start, std::max(start, client_.resumed_at()));
    world_.jobs.judge_jobs(list, client_.node(), start);
  };
  wire::append(client_.outbox(), wire::ListJobs{await<wire::JobList>(nullptr, on_list)});
}

void JobCalls::list_refs(JobRecord& job, ObjectId from, std::vector<Ref> so_far, Time start) {
  const auto on_page = [=, this, &job](const wire::In<wire::RefList>& page) mutable {
    so_far.insert(so_far.end(), page.items.begin(), page.items.end());
    if (page.next != ObjectId{} && !page.gap) return list_refs(job, page.next, so_far, start);
    world_.jobs.judge_list_time(client_.node(), start, std::max(start, client_.resumed_at()));
    world_.jobs.judge_refs(job, so_far, page.gap, client_.node(), start);
  };
  wire::append(client_.outbox(), wire::ListRefs{await<wire::RefList>(&job, on_page), job.id, from});
}

void JobCalls::ask_for_numbers(JobRecord& job, std::uint64_t copies, std::uint64_t count,
                               std::function<void(ObjectId)> on_numbers) {
  const auto on_answer = [=, this, &job](const wire::ShareNumbers& numbers) {
    world_.catalog.add_share(numbers.share, client_.node(), job, copies);
    on_numbers({numbers.share, numbers.first});
  };
  const wire::Tag tag = await<wire::ShareNumbers>(&job, on_answer);
  wire::append(client_.outbox(),
               wire::AskShare{tag, job.id, job.id == kStandingJob ? copies : 0, count});
}

}  // namespace plasmid::sim
