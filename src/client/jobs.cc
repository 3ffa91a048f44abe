// The calls that make, list and end jobs.
#include <fmt/format.h>

#include <algorithm>

#include "client/client_state.h"
#include "client/job_listing.h"
#include "client/put/new_objects.h"

namespace plasmid {
namespace {

Result<JobId> ask_for_job_id(Session& session, Deadline& deadline) {
  Call call(session);
  call.send(wire::AskJobId{});
  return call.wait_for<wire::Done>(deadline, 1).map([](auto ids) { return JobId{ids[0].value}; });
}

Result<> check_job_label(std::string_view label) {
  if (label.size() <= Job::kLongestLabel && label.find('\0') == std::string_view::npos) return {};
  return fail(ErrorCode::kInvalidArgument,
              fmt::format("a job's label has at most {} bytes, and no NUL", Job::kLongestLabel));
}

Job to_job(const Session& session, const wire::JobTotal& total) {
  const bool has_one_for_now =
      total.job.has_default_copies != 0 && !check_copies(session, kDefaultCopies);
  std::map<std::string, Duration> waited;
  for (std::size_t i = 0; i < wire::kReasons.size(); ++i) {
    if (total.usage.waited_ns[i] > 0) waited.emplace(wire::kReasons[i], total.usage.waited_ns[i]);
  }
  return {.id = total.job.id,
          .label = std::string(total.job.label_text()),
          .copies = has_one_for_now ? 1U : total.job.copies,
          .quota = total.job.quota,
          .detached = total.job.creator == OwnerId{},
          .objects = total.objects,
          .bytes = total.bytes,
          .moved_bytes = total.usage.sent_bytes,
          .waited = std::move(waited),
          .lost = total.lost,
          .short_of_copies = total.short_of_copies,
          .in_doubt = total.doubts > 0,
          .lacks_driver = total.job.creator != OwnerId{} && total.job.creator_node == Address{}};
}

}  // namespace

void Session::set_own_job(JobId job, bool lives) {
  if (is_inherited()) return;
  const std::lock_guard lock(mutex_);
  if (lives) {
    own_jobs_.insert(job);
  } else {
    own_jobs_.erase(job);
  }
}

std::string id_text(JobId job) { return fmt::format("{:016x}", static_cast<std::uint64_t>(job)); }

void Session::resume_jobs_of(Session& earlier) {
  const std::scoped_lock locks(mutex_, earlier.mutex_);
  const std::vector jobs(earlier.own_jobs_.begin(), earlier.own_jobs_.end());
  own_jobs_.insert(jobs.begin(), jobs.end());
  for_each_part(jobs, wire::kMostItems,
                [this](auto part) { wire::append(outbox(), wire::ResumeJobs{}, part); });
  send();
}

Result<Job> Client::job(std::string_view label, const JobOptions& options) {
  return make_job(*state_->session(options.wait), label, options, false);
}

Result<Job> make_job(Session& session, std::string_view label, const JobOptions& options,
                     bool for_load) {
  const bool is_shared = for_load && options.detached;
  const std::uint32_t copies = options.copies.value_or(kDefaultCopies);
  const auto valid = check_job_label(label).and_then(
      [&] { return check_copies(session, options.copies.value_or(1)); });
  if (!valid) return fail(valid.error());

  Deadline deadline(options.wait);
  const Result<JobId> id = ask_for_job_id(session, deadline);
  if (!id) return fail(id.error());
  wire::JobInfo job{.id = *id,
                    .quota = options.quota,
                    .creator = options.detached ? OwnerId{} : session.owner(),
                    .creator_node = session.address(),
                    .copies = static_cast<std::uint16_t>(copies),
                    .has_default_copies = static_cast<std::uint16_t>(options.copies ? 0 : 1),
                    .made_at_ns = os::wall_clock_ns(),
                    .parent = is_shared ? *id : JobId{}};
  std::ranges::copy(label, job.label.begin());
  if (for_load && !is_shared) job.make_provisional();
  Call call(session);
  call.send(wire::MakeJob{0, job});
  const auto done = call.wait_for<wire::Done>(deadline, 1);
  if (done && !options.detached) session.set_own_job(job.id, true);
  if (done) job.id = JobId{(*done)[0].value};
  if (done) return to_job(session, {job});
  if (is_shared) return fail(done.error());
  Call undo(session);
  undo.detach();
  undo.send(wire::EndJob{0, job.id});
  return fail(done.error());
}

Result<> Client::end_job(const Job& job, const Wait& wait) {
  const auto session = state_->session(wait);
  if (job.id == kStandingJob) {
    return fail(ErrorCode::kInvalidArgument,
                "the job of detached objects never ends; free what refs() lists of it");
  }
  Deadline deadline(wait);
  Call call(*session);
  call.detach();
  call.send(wire::EndJob{0, job.id});
  session->set_own_job(job.id, false);
  return call.wait_for<wire::Done>(deadline, 0).map([](auto /*none*/) {});
}

Result<std::vector<Job>> Client::jobs(const Wait& wait) {
  const auto session = state_->session(wait);
  Deadline deadline(wait);
  Call call(*session);
  call.send(wire::ListJobs{});
  const auto list = call.wait_for_whole<wire::JobList>(deadline);
  if (!list) return fail(list.error());
  std::vector<Job> jobs(list->items.size());
  std::ranges::transform(list->items, jobs.begin(),
                         [&](const auto& total) { return to_job(*session, total); });
  std::ranges::sort(jobs, {}, [](const Job& job) { return std::tie(job.label, job.id); });
  return jobs;
}

Result<Job> Client::find_job(std::string_view name, const Wait& wait) {
  const Result<std::vector<Job>> living = jobs(wait);
  if (!living) return fail(living.error());
  std::vector<std::string> ids;
  const Job* found = nullptr;
  for (const Job& job : *living) {
    if (id_text(job.id) == name) return job;
    if (job.label == name) ids.push_back(id_text((found = &job)->id));
  }
  if (ids.size() == 1) return *found;
  return fail(ErrorCode::kInvalidArgument,
              ids.empty()
                  ? fmt::format("no job has the id or label '{}'; `plasmid jobs` lists them", name)
                  : fmt::format("{} jobs are labelled '{}'; name one of {}", ids.size(), name,
                                fmt::join(ids, ", ")));
}

Result<std::vector<Ref>> Client::refs(const Job& job, const Wait& wait) {
  Deadline deadline(wait);
  Result<JobListing> listing = list_job(*state_->session(wait), job.id, deadline);
  if (!listing) return fail(listing.error());
  if (listing->is_whole()) return std::move(listing->refs);
  return fail(listing->error({.refs = std::move(listing->refs)}));
}

}  // namespace plasmid
