#include "jobs/ledger.h"

#include <algorithm>
#include <ranges>

namespace plasmid::jobs {
namespace {

std::vector<JobId> take_some(std::set<JobId>& ids) {
  std::vector<JobId> some;
  while (!ids.empty() && some.size() < wire::kMostJobsAtOnce)
    some.push_back(ids.extract(ids.begin()).value());
  return some;
}

}  // namespace

Ledger::Ledger(Cluster& cluster)
    : cluster_(cluster), next_number_(wire::first_number_of(cluster.context.settings.incarnation)) {
  cluster.catalog.follow(*this);
}

const wire::JobInfo* Ledger::living(JobId id) const {
  const auto found = jobs_.find(id);
  if (found == jobs_.end()) return wire::built_in_job(id);
  const std::optional<wire::JobInfo>& job = found->second.job;
  return job ? &*job : nullptr;
}

catalog::Pending Ledger::make(const wire::JobInfo& job, OnReply then) {
  if (job.creator != OwnerId{}) made_here_.emplace(job.creator, job.id);
  return cluster_.catalog.ask(wire::RecordJob{job, ++makes_, use_length().count()},
                              catalog::Patience::kTimeout,
                              [this, job, then = std::move(then)](const catalog::Reply& reply) {
                                if (reply.failure.code == ErrorCode::kInvalidArgument)
                                  made_here_.erase({job.creator, job.id});
                                merge(reply);
                                then(reply);
                              });
}

// If the creator goes before the answer, the job still ends with it.
catalog::Pending Ledger::detach(JobId id, OwnerId creator, Buffer request, OnReply then) {
  return cluster_.catalog.ask_encoded(
      std::move(request), catalog::Patience::kTimeout,
      [=, this, then = std::move(then)](const catalog::Reply& reply) {
        if (!reply.failure) made_here_.erase({creator, id});
        merge(reply);
        then(reply);
      });
}

catalog::Pending Ledger::look_up(JobId id, OnReply then) {
  return watch(std::span(&id, 1), catalog::Patience::kTimeout, std::move(then));
}

catalog::Pending Ledger::watch(std::span<const JobId> ids, catalog::Patience patience,
                               OnReply then) {
  std::vector<wire::JobQuestion> questions;
  for (const JobId id : ids) {
    wire::JobQuestion& question = questions.emplace_back(wire::JobQuestion{id});
    const auto found = jobs_.find(id);
    if (found == jobs_.end()) continue;
    question.known_at = found->second.known_at;
    question.is_used = found->second.has_untold_use ? 1 : 0;
    // Only such a request is sure to arrive.
    if (patience == catalog::Patience::kForever) found->second.has_untold_use = false;
  }
  return cluster_.catalog.ask(wire::WatchJobs{use_length().count()}, questions, patience,
                              [this, then = std::move(then)](const catalog::Reply& reply) {
                                merge(reply);
                                if (then) then(reply);
                              });
}

void Ledger::merge(const catalog::Reply& reply) {
  const auto states = reply.as<wire::JobStates>();
  if (!states) return;
  if (std::exchange(announcements_, states->announcements) != states->announcements)
    has_missed_announcements_ = true;
  merge(states->items);
}

// A peer's word of an end may overtake the catalog's older word of a life.
void Ledger::merge(std::span<const wire::JobState> states) {
  using Fate = wire::JobState::Fate;
  for (const auto& [job, fate, unused_ns] : states) {
    if (fate == Fate::kEnded) on_ended(job.id);
    if (!wire::is_made_by_worker(job.id) || has_ended(job.id)) continue;
    Entry& entry = jobs_[job.id];
    const bool is_same_label = entry.job && entry.job->label == job.label;
    entry.job.reset();
    if (fate == Fate::kLives) {
      if (!is_same_label) {
        for (const OwnerId share : entry.shares) relabel(share, job);
      }
      entry.job = job;
      if (job.parent != JobId{}) children_.emplace(job.parent, job.id);
      entry.known_at = cluster_.catalog.position();
      entry.recorded_until = cluster_.context.now - Duration(unused_ns);
    } else if (entry.shares.empty()) {
      jobs_.erase(job.id);
    }
  }
}

// A load gives its job another label at its end.
void Ledger::relabel(OwnerId id, const wire::JobInfo& job) {
  if (Share* share = cluster_.shares.find(id)) share->job.label = job.label;
}

void Ledger::add(const Share& share) {
  const JobId id = share.job.id;
  if (!wire::is_made_by_worker(id)) return;
  if (has_ended(id)) return ended_shares_.push_back(share.id);
  Entry& entry = jobs_[id];
  entry.shares.insert(share.id);
  if (entry.job && entry.known_at != wire::CatalogPosition{}) return relabel(share.id, *entry.job);
  entry.job = share.job;
  if (share.job.parent != JobId{}) children_.emplace(share.job.parent, id);
  entry.job->has_named_copies = 0;
  entry.known_at = share.opened_at;
  entry.recorded_until = cluster_.context.now;
  unasked_.insert(id);
}

void Ledger::remove(const Share& share) {
  if (const auto found = jobs_.find(share.job.id); found != jobs_.end())
    found->second.shares.erase(share.id);
}

void Ledger::on_ended(JobId id) {  // NOLINT(misc-no-recursion): a child has no children.
  constexpr std::size_t kMostRemembered = 1024;
  if (!wire::is_made_by_worker(id) || !ended_.insert(id).second) return;
  ended_in_order_.push_back(id);
  ++ends_;
  if (ended_in_order_.size() > kMostRemembered) {
    ended_.erase(ended_in_order_.front());
    ended_in_order_.pop_front();
  }
  unasked_.erase(id);
  while (true) {
    const auto child = children_.lower_bound({id, JobId{}});
    if (child == children_.end() || child->first != id) break;
    on_ended(children_.extract(child).value().second);
  }
  const auto ended = jobs_.extract(id);
  if (!ended) return;
  const Entry& entry = ended.mapped();
  if (entry.job) made_here_.erase({entry.job->creator, id});
  if (entry.job) children_.erase({entry.job->parent, id});
  ended_shares_.insert(ended_shares_.end(), entry.shares.begin(), entry.shares.end());
}

std::vector<JobId> Ledger::ended_since(std::uint64_t& seen) const {
  if (seen == ends_) return {};
  const std::uint64_t count = std::min(ends_ - std::exchange(seen, ends_), ended_in_order_.size());
  return {ended_in_order_.end() - static_cast<std::ptrdiff_t>(count), ended_in_order_.end()};
}

void Ledger::on_catalog_notice(const wire::Message& notice) {
  if (const auto ends = notice.as<wire::JobsEnded>()) {
    for (const JobId id : ends->items) on_ended(id);
  }
  if (const auto states = notice.as<wire::JobStates>()) merge(states->items);
  if (const auto frees = notice.as<wire::AnnouncedFrees>()) announcements_ = frees->announcements;
}

// The first question is put even if it is empty, and ahead of any announcement.
void Ledger::on_catalog_connected() {
  for (const JobId id : std::views::keys(jobs_)) unasked_.insert(id);
  watches_.push_back(watch(take_some(unasked_), catalog::Patience::kForever, {}));
  for (const auto& [driver, id] : resumed_) tell_of_driver(driver, id, true);
}

void Ledger::end_jobs_of(OwnerId creator) {
  const std::pair first{creator, JobId{}};
  const std::pair last{creator, JobId{UINT64_MAX}};
  for (auto made = made_here_.lower_bound(first); made != made_here_.upper_bound(last);
       made = made_here_.erase(made))
    end_later(made->second);
  for (auto resumed = resumed_.lower_bound(first); resumed != resumed_.upper_bound(last);
       resumed = resumed_.erase(resumed))
    tell_of_driver(creator, resumed->second, false);
  taken_up_.erase(taken_up_.lower_bound(first), taken_up_.upper_bound(last));
}

std::vector<PeerId> Ledger::watchers_in(const catalog::Reply& reply) {
  const auto watchers = reply.as<wire::Watchers>();
  if (!watchers || watchers->may_lack_some != 0) return cluster_.present();
  std::vector<PeerId> nodes;
  for (const Address& node : watchers->items) {
    if (!cluster_.shares.is_absent(node)) nodes.push_back(cluster_.peers.id_of(node));
  }
  return nodes;
}

void Ledger::append_unrecorded(Buffer& out) const {
  std::vector ids(unended_.begin(), unended_.end());
  if (ending_) ids.insert(ids.end(), being_ended_.begin(), being_ended_.end());
  for_each_part(ids, wire::kMostJobsAtOnce,
                [&](auto some) { wire::append(out, wire::RecordEnds{}, some); });
}

void Ledger::record_ends() {
  const std::vector<JobId> ids = being_ended_ = take_some(unended_);
  ending_ = cluster_.catalog.ask(wire::RecordEnds{}, ids, catalog::Patience::kForever,
                                 [this, ids](const catalog::Reply& reply) {
                                   if (reply.failure) return;
                                   for (const JobId id : ids) on_ended(id);
                                 });
}

bool Ledger::is_flushed() const {
  return ended_shares_.empty() && (unended_.empty() || ending_) &&
         (unasked_.empty() || !cluster_.catalog.is_connected());
}

void Ledger::flush() {
  while (!watches_.empty() && !watches_.front()) watches_.pop_front();
  while (!unasked_.empty() && cluster_.catalog.is_connected())
    watches_.push_back(watch(take_some(unasked_), catalog::Patience::kForever, {}));
  if (!unended_.empty() && !ending_) record_ends();
}

bool Ledger::is_connected(OwnerId creator) const {
  Worker* worker = find_stable(cluster_.tools.workers, creator);
  return worker != nullptr && worker->owner() != nullptr;
}

// A use that is reported counts for a round and a half, so a node reports one in half a round at
// most. Ids may be made up, and only the catalog's answer removes those.
void Ledger::on_use(JobId id, OwnerId worker) {
  constexpr std::size_t kMostUnasked = 65'536;
  if (!wire::is_made_by_worker(id) || has_ended(id)) return;
  if (unasked_.size() >= kMostUnasked && !jobs_.contains(id)) return;
  const Context& context = cluster_.context;
  Entry& entry = jobs_[id];
  const std::optional<wire::JobInfo>& job = entry.job;
  if (job && job->creator == OwnerId{}) return;
  if ((!job || (job->creator_node == context.settings.self && !is_connected(job->creator))) &&
      is_connected(worker))
    taken_up_.emplace(worker, id);
  if (-unused_for(id) > round_length(context.settings)) return;
  entry.used_until = context.now + use_length();
  entry.has_untold_use = true;
  unasked_.insert(id);
}

Duration Ledger::unused_for(JobId id) const {
  const auto found = jobs_.find(id);
  if (found == jobs_.end()) return {};
  const Entry& entry = found->second;
  if (entry.job && entry.job->creator == OwnerId{}) return {};
  return cluster_.context.now - std::max(entry.recorded_until, entry.used_until);
}

void Ledger::resume(JobId id, OwnerId driver) {
  if (!wire::is_made_by_worker(id) || has_ended(id) || !resumed_.emplace(driver, id).second) return;
  on_use(id, driver);
  if (cluster_.catalog.is_connected()) tell_of_driver(driver, id, true);
}

void Ledger::tell_of_driver(OwnerId driver, JobId id, bool is_connected) {
  if (cluster_.catalog.protocol() < wire::kChecksSince) return;
  watches_.push_back(cluster_.catalog.ask(wire::FollowDriver{driver, is_connected ? 1U : 0U},
                                          std::array{id}, catalog::Patience::kForever, {}));
}

std::string Ledger::name_of(const wire::JobInfo& job) const {
  const wire::JobInfo* top = living(job.top());
  if (top == nullptr || top->creator == OwnerId{}) return job.name();
  const Address& node = top->creator_node;
  const bool is_gone = node == Address{} || cluster_.shares.is_absent(node) ||
                       cluster_.roster.view().has_ended(node, top->creator);
  return job.name() + (is_gone ? " (whose driver is gone or out of reach)" : "");
}

// A job is in use for as long as its creator is connected.
void Ledger::note_connected_creators() {
  std::erase_if(made_here_, [this](const auto& made) { return has_ended(made.second); });
  for (const JobId id : std::views::values(made_here_)) {
    if (living(id) != nullptr) on_use(id);
  }
  std::erase_if(taken_up_, [this](const auto& use) {
    const wire::JobInfo* job = living(use.second);
    return job == nullptr ? !jobs_.contains(use.second)
                          : job->creator_node != cluster_.context.settings.self;
  });
  for (const JobId id : std::views::values(taken_up_)) on_use(id);
  std::erase_if(resumed_, [this](const auto& use) { return !jobs_.contains(use.second); });
  for (const JobId id : std::views::values(resumed_)) on_use(id);
}

}  // namespace plasmid::jobs
