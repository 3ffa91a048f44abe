#include "sim/cluster/job_calls.h"

#include "sim/cluster/client.h"
#include "wire/job_records.h"

namespace plasmid::sim {

template <class M>
wire::Tag JobCalls::await(const JobRecord* job, std::function<void(const wire::In<M>&)> on_answer,
                          bool may_be_invalid) {
  const auto on_reply = [=, this, start = world_.run.now()](const wire::Message& reply) {
    const auto rejected = reply.as<wire::Rejected>();
    if (!rejected) return on_answer(reply.as<M>().value());
    const auto code = static_cast<ErrorCode>(rejected->code);
    if (code == ErrorCode::kInvalidArgument && may_be_invalid) return;
    // A stopping node refuses new puts in its last step, and no other call.
    const bool is_late_put =
        std::is_same_v<M, wire::ShareNumbers> && world_.jobs.is_in_last_step(client_.node());
    const bool may_be_unreachable = is_late_put || world_.views.was_unjoined(client_.node(), start);
    if (code != ErrorCode::kNodeUnreachable || !may_be_unreachable)
      world_.jobs.judge_refusal(job, code, client_.node(), start);
  };
  return tags_.emplace_back(client_.expect({.on_any_reply = on_reply}));
}

bool JobCalls::is_waiting() const {
  return std::ranges::any_of(tags_, [&](wire::Tag tag) { return client_.replies_.contains(tag); });
}

JobRecord& JobCalls::make(std::uint64_t copies, bool is_detached,
                          std::function<void(JobRecord&)> on_made) {
  const NodeId node = client_.node();
  // Its node might have given this id, had it got that far.
  const std::uint64_t number = wire::first_number_of(world_.views.started_as(node)) + (1U << 20U) +
                               world_.catalog.jobs().size();
  JobRecord& job = world_.catalog.jobs().emplace_back(
      JobRecord{wire::job_of(number), copies, is_detached ? nullptr : &client_.owner()});
  job.may_have_ended = !is_detached && world_.views.is_removed(node);
  const auto on_done = [=, this, &job, start = world_.run.now()](const auto& /*done*/) {
    world_.news.on_made(job, node, start);
    on_made(job);
  };
  const wire::JobInfo info{.id = job.id,
                           .creator = is_detached ? OwnerId{} : client_.id(),
                           .creator_node = address_of(node),
                           .copies = static_cast<std::uint16_t>(copies)};
  wire::append(client_.outbox(), wire::MakeJob{await<wire::Done>(nullptr, on_done), info});
  return job;
}

void JobCalls::end(JobRecord& job) {
  JobNews::on_end_asked(job);
  const auto on_done = [this, &job, start = world_.run.now()](const auto& /*done*/) {
    world_.news.on_ended(job, client_.node(), start);
  };
  // A job whose making has not returned may be from a node that never joined.
  const wire::Tag tag = await<wire::Done>(nullptr, on_done, job.made == nullptr);
  wire::append(client_.outbox(), wire::EndJob{tag, job.id});
}

void JobCalls::list() {
  const auto on_list = [this, start = world_.run.now()](const wire::In<wire::JobList>& list) {
    world_.jobs.judge_list_time(client_.node(), start, std::max(start, client_.resumed_at()));
    world_.jobs.judge_jobs(list, client_.node(), start);
  };
  wire::append(client_.outbox(), wire::ListJobs{await<wire::JobList>(nullptr, on_list)});
}

JobChecks::Listing JobCalls::begin_listing() const { return {client_.node(), world_.run.now()}; }

void JobCalls::list_refs(JobRecord& job, ObjectId from, JobChecks::Listing so_far) {
  const auto on_page = [=, this, &job](const wire::In<wire::RefList>& page) mutable {
    so_far.refs.insert(so_far.refs.end(), page.items.begin(), page.items.end() - page.lost);
    so_far.lost.insert(so_far.lost.end(), page.items.end() - page.lost, page.items.end());
    so_far.gap = page.gap;
    if (page.next != ObjectId{} && !page.gap) return list_refs(job, page.next, so_far);
    world_.jobs.judge_list_time(so_far.node, so_far.start,
                                std::max(so_far.start, client_.resumed_at()));
    world_.jobs.judge_refs(job, so_far);
    if (page.gap || so_far.lost.empty() || !world_.run.dice.one_in(3)) return;
    for (const Ref& lost : so_far.lost) accept(lost);
  };
  wire::append(client_.outbox(), wire::ListRefs{await<wire::RefList>(&job, on_page), job.id, from});
}

void JobCalls::accept(const Ref& lost) {
  if (lost.id.number < wire::kFirstDoubt) {
    if (Object* object = world_.catalog.find(lost.id); object && object->is_saved)
      client_.free({object});
    return;
  }
  if (world_.catalog.has_owner(lost.id.owner)) {
    Time& accepted = world_.catalog.owner(lost.id.owner).doubt_accepted;
    accepted = std::min(accepted, world_.run.now());
  }
  wire::append(client_.outbox(), wire::Free{wire::route_of(lost), client_.expect({})},
               std::array{lost.id.number});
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
