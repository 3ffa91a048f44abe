#include "catalog/jobs_part.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/timeouts.h"
#include "catalog/keys_part.h"
#include "catalog/members_part.h"
#include "catalog/shares_part.h"
#include "wire/repair_messages.h"
#include "wire/save_messages.h"

namespace plasmid::catalog {
namespace {

constexpr std::uint64_t kMostNumbersOfLife = 1 << 28;

constexpr Table kLivingJobs = Table::kJobs;
constexpr Table kJobMakers = Table::kJobs + 1;
constexpr Table kJobCounters = Table::kJobs + 2;

bool is_valid_use(std::int64_t use_ns) {
  return use_ns >= 0 && Duration(use_ns) < std::chrono::years(100);
}

}  // namespace

const wire::JobInfo* JobsPart::living(JobId id) const {
  const auto found = jobs_.find(id);
  return found == jobs_.end() ? wire::built_in_job(id) : &found->second.info;
}

// A node can make a job or a share before it has been admitted, and may never be.
bool JobsPart::is_of_this_cluster(OwnerId share) {
  const MembersPart& members = host_.members();
  if (std::exchange(numbered_at_, members.version()) != members.version()) {
    first_numbers_.clear();
    for (const auto& [life, row] : members.lives())
      first_numbers_.insert(wire::first_number_of(life));
    for (const auto& [life, maker] : makers_) first_numbers_.insert(wire::first_number_of(life));
  }
  const std::uint64_t number =
      wire::number_of(share) % wire::number_of(OwnerId{wire::kImageShareBit});
  const auto after = first_numbers_.upper_bound(number);
  return after != first_numbers_.begin() && number - *std::prev(after) < kMostNumbersOfLife;
}

bool JobsPart::is_of_this_cluster(JobId job) {
  constexpr std::uint64_t kUndoesJobOf = 0xf1de83e19937733d;
  const std::uint64_t number = static_cast<std::uint64_t>(job) * kUndoesJobOf;
  return number < wire::number_of(OwnerId{wire::kImageShareBit}) &&
         is_of_this_cluster(wire::share_of(number, 0));
}

void JobsPart::note_founder(std::uint64_t incarnation) {
  if (!host_.members().lives().contains(incarnation) && !makers_.contains(incarnation))
    note_maker(incarnation, 0);
}

std::vector<JobId> JobsPart::driven_from(std::uint64_t incarnation) const {
  std::vector<JobId> driven;
  for (const auto& [id, job] : jobs_) {
    if (job.maker == incarnation && job.info.creator != OwnerId{}) driven.push_back(id);
  }
  return driven;
}

std::string JobsPart::names_of_driven(std::uint64_t incarnation) const {
  constexpr std::size_t kMostNamed = 8;
  const std::vector<JobId> ids = driven_from(incarnation);
  std::vector<std::string> names;
  for (const JobId id : ids | std::views::take(kMostNamed)) names.push_back(living(id)->name());
  if (ids.size() > kMostNamed) names.push_back(fmt::format("{} more", ids.size() - kMostNamed));
  return fmt::to_string(fmt::join(names, ", "));
}

void JobsPart::end_driven(std::uint64_t incarnation) {
  for (const JobId id : driven_from(incarnation)) end(id);
}

void JobsPart::save(const Job& job) {
  const wire::JobInfo& info = job.info;
  Fields value;
  value.add(info.quota).add(info.creator).add(info.creator_node).add(info.copies);
  value.add(info.has_default_copies).add(info.made_at_ns).add_list(info.label_text());
  value.add(job.maker).add(job.used_until.count()).add(info.parent);
  host_.put(kLivingJobs, Fields().add(info.id), value);
}

void JobsPart::save_counters() {
  saved_clock_ = clock_;
  host_.put(kJobCounters, {}, Fields().add(clock_.count()).add(announcements_));
}

bool JobsPart::load(Table table, FieldReader& key, FieldReader& value) {
  if (table == kJobCounters) {
    saved_clock_ = clock_ = Duration(value.take<Duration::rep>());
    announcements_ = value.take<std::uint64_t>();
    return true;
  }
  if (table == kJobMakers) {
    makers_[key.take<std::uint64_t>()] = {value.take<std::uint64_t>(), value.take<std::uint64_t>()};
    return true;
  }
  wire::JobInfo info{.id = key.take<JobId>(),
                     .quota = value.take<std::uint64_t>(),
                     .creator = value.take<OwnerId>(),
                     .creator_node = value.take<Address>(),
                     .copies = value.take<std::uint16_t>(),
                     .has_default_copies = value.take<std::uint16_t>(),
                     .made_at_ns = value.take<std::int64_t>()};
  value.take_list<std::string>().copy(info.label.data(), info.label.size());
  jobs_[info.id] = {.info = info,
                    .maker = value.take<std::uint64_t>(),
                    .used_until = Duration(value.take<Duration::rep>()),
                    .has_lost_watchers = true};
  if (const JobId parent = jobs_[info.id].info.parent = value.take<JobId>(); parent != JobId{})
    children_[{parent, std::string(info.label_text())}] = info.id;
  return table == kLivingJobs && wire::is_made_by_worker(info.id);
}

bool JobsPart::on_request(const Call& call, const wire::Message& request) {
  advance_clock();
  const wire::Cases cases{
      [&](const wire::RecordJob& record) {
        if (is_valid_use(record.use_ns)) make(call, record);
        return is_valid_use(record.use_ns);
      },
      [&](const wire::In<wire::WatchJobs>& ask) {
        if (!is_valid_use(ask.use_ns) || ask.items.size() > wire::kMostJobsAtOnce) return false;
        nodes_.emplace(call.session, call.node);
        std::vector<wire::JobState> states;
        for (const wire::JobQuestion& question : ask.items)
          states.push_back(watch(call, question, Duration(ask.use_ns)));
        host_.reply(call, wire::JobStates{announcements_}, states);
        return true;
      },
      [&](const wire::In<wire::RecordEnds>& ends) { end(call, ends.items); },
      [&](const wire::In<wire::DetachJob>& ask) { return detach(call, ask.job, ask.items); },
      [&](const wire::ListFamily& list) { list_family(call, list.job); },
      [&](const wire::In<wire::AnnounceFrees>& frees) {
        if (frees.items.size() > wire::kMostShareRuns ||
            !std::ranges::all_of(frees.items, &NumberSet::Run::is_valid, &wire::ShareRun::run))
          return false;
        unannounced_.insert(unannounced_.end(), frees.items.begin(), frees.items.end());
        announcers_.push_back(call);
        return true;
      },
  };
  return wire::Kinds<wire::RecordJob, wire::WatchJobs, wire::RecordEnds, wire::DetachJob,
                     wire::ListFamily, wire::AnnounceFrees>::dispatch(request, cases);
}

void JobsPart::make(const Call& call, const wire::RecordJob& record) {
  wire::JobInfo info = record.job;
  if (info.parent != JobId{} && info.parent != info.id) return make_child(call, record);
  // The parts of a load share a job. Each names itself as the parent, to find it by its label.
  const auto is_namesake = [&](const auto& job) {
    const wire::JobInfo& other = job.second.info;
    return other.label == info.label && other.creator == OwnerId{} && other.parent == JobId{};
  };
  const auto shared = std::exchange(info.parent, {}) == JobId{}
                          ? jobs_.end()
                          : std::ranges::find_if(jobs_, is_namesake);
  const Maker* maker = find_in(makers_, call.incarnation);
  if (shared != jobs_.end()) {
    info.id = shared->first;
  } else if (maker == nullptr || record.sequence > maker->sequence) {
    if (!wire::is_made_by_worker(info.id) || jobs_.contains(info.id) || info.copies < 1 ||
        info.copies > wire::kMostCopies) {
      return host_.refuse(call, ErrorCode::kInvalidArgument,
                          "a job needs a new id, and 1 to 255 copies");
    }
    note_maker(call.incarnation, record.sequence);
    save(jobs_[info.id] = {info, call.incarnation, clock_});
  }
  nodes_.emplace(call.session, call.node);
  const wire::JobState state = watch(call, {info.id, {}, 1}, Duration(record.use_ns));
  host_.reply(call, wire::JobStates{announcements_}, std::span(&state, 1));
}

// Finds the child, or makes it. A repeat must not revive the id of one that has ended since.
void JobsPart::make_child(const Call& call, const wire::RecordJob& record) {
  const wire::JobInfo* parent = living(record.job.parent);
  const std::pair name(record.job.parent, std::string(record.job.label_text()));
  const Maker* maker = find_in(makers_, call.incarnation);
  const bool is_repeat = maker != nullptr && record.sequence <= maker->sequence;
  if (parent == nullptr || (is_repeat && !children_.contains(name)))
    return host_.refuse(call, ErrorCode::kJobEnded, "the job has ended, or is another cluster's");
  if (!children_.contains(name)) {
    if (!wire::is_made_by_worker(record.job.id) || jobs_.contains(record.job.id) ||
        parent->parent != JobId{} || parent->id == wire::kDatasetJob) {
      return host_.refuse(call, ErrorCode::kInvalidArgument, "that job cannot have a shuffle");
    }
    wire::JobInfo info = *parent;
    info.id = children_[name] = record.job.id;
    info.parent = parent->id;
    info.label = record.job.label;
    save(jobs_[info.id] = {info, 0, clock_});
  }
  if (!is_repeat) note_maker(call.incarnation, record.sequence);
  nodes_.emplace(call.session, call.node);
  const wire::JobState state = watch(call, {children_.at(name), {}, 1}, Duration(record.use_ns));
  host_.reply(call, wire::JobStates{announcements_}, std::span(&state, 1));
}

std::vector<JobId> JobsPart::children_of(JobId id) const {
  std::vector<JobId> ids;
  for (auto next = children_.lower_bound({id, {}});
       next != children_.end() && next->first.first == id; ++next)
    ids.push_back(next->second);
  return ids;
}

// Other nodes go on with what they knew until they next ask, which they do before they drop an
// orphan.
bool JobsPart::detach(const Call& call, JobId id, std::span<const char> label) {
  if (label.size() > plasmid::Job::kLongestLabel || !wire::is_made_by_worker(id)) return false;
  if (host_.shares().refuses_as_ended(call, id)) return true;
  wire::JobInfo& info = jobs_.at(id).info;
  if (info.parent != JobId{}) return false;
  info.label = {};
  std::ranges::copy(label, info.label.begin());
  std::vector<JobId> family = children_of(id);
  family.push_back(id);
  std::vector<wire::JobState> states;
  nodes_.emplace(call.session, call.node);
  for (const JobId each : family) {
    jobs_.at(each).info.creator = {};
    save(jobs_.at(each));
    states.push_back(watch(call, {each}, {}));
  }
  host_.reply(call, wire::JobStates{announcements_}, states);
  return true;
}

void JobsPart::list_family(const Call& call, JobId id) {
  if (host_.shares().refuses_as_ended(call, id)) return;
  std::vector<wire::JobTotal> family{{*living(id)}};
  for (const JobId child : children_of(id)) family.push_back({*living(child)});
  host_.reply(call, wire::JobList{}, family);
}

// A make is repeated only while its call waits, so only the latest makers are remembered.
void JobsPart::note_maker(std::uint64_t incarnation, std::uint64_t sequence) {
  constexpr std::size_t kMostMakers = 4096;
  if (!makers_.contains(incarnation)) numbered_at_.reset();
  const Maker maker = makers_[incarnation] = {sequence, host_.stamp().revision};
  host_.put(kJobMakers, Fields().add(incarnation), Fields().add(sequence).add(maker.revision));
  if (makers_.size() <= kMostMakers) return;
  const auto oldest =
      std::ranges::min_element(makers_, {}, [](const auto& of) { return of.second.revision; });
  host_.erase(kJobMakers, Fields().add(oldest->first));
  makers_.erase(oldest);
}

wire::JobState JobsPart::watch(const Call& call, const wire::JobQuestion& question, Duration use) {
  using Fate = wire::JobState::Fate;
  if (const wire::JobInfo* built_in = wire::built_in_job(question.job)) return {*built_in};
  const auto found = jobs_.find(question.job);
  if (found == jobs_.end()) {
    const bool was_known =
        question.known_at != wire::CatalogPosition{} && host_.has_in_history(question.known_at);
    return {{question.job}, was_known ? Fate::kEnded : Fate::kUnknown};
  }
  Job& job = found->second;
  if (job.watchers.size() > 2 * nodes_.size()) {
    job.has_lost_watchers = true;
    for (auto next = job.watchers.begin(); next != job.watchers.end();)
      next = nodes_.contains(*next) ? std::next(next) : job.watchers.erase(next);
  }
  job.watchers.insert(call.session);
  Job& top = jobs_.contains(job.info.parent) ? jobs_.at(job.info.parent) : job;
  if (question.is_used != 0 && top.info.creator != OwnerId{} && top.used_until < clock_ + use) {
    top.used_until = clock_ + use;
    save(top);
  }
  return {job.info, Fate::kLives, (clock_ - top.used_until).count()};
}

// A job that has ended before may not have been told of yet.
void JobsPart::end(const Call& call, std::span<const JobId> ids) {
  if (ids.size() == 1 && !jobs_.contains(ids[0]) && !is_of_this_cluster(ids[0]))
    return host_.refuse(call, ErrorCode::kInvalidArgument,
                        "no node of this cluster has made that job: is it another cluster's?");
  std::set<Address> nodes;
  bool may_lack_some = false;
  std::vector<JobId> with_children;
  for (const JobId id : ids) {
    if (jobs_.contains(id)) std::ranges::copy(children_of(id), std::back_inserter(with_children));
    with_children.push_back(id);
  }
  for (const JobId id : with_children) {
    const auto found = jobs_.find(id);
    may_lack_some = may_lack_some || found == jobs_.end() || found->second.has_lost_watchers;
    if (found == jobs_.end()) continue;
    for (const SessionId watcher : found->second.watchers) {
      const auto node = nodes_.find(watcher);
      if (node != nodes_.end()) nodes.insert(node->second);
      may_lack_some = may_lack_some || node == nodes_.end();
    }
    end(id);
  }
  host_.reply(call, wire::Watchers{may_lack_some}, std::vector(nodes.begin(), nodes.end()));
}

void JobsPart::end(JobId id) {  // NOLINT(misc-no-recursion): a child has no children.
  const auto ended = jobs_.extract(id);
  if (!ended) return;
  for (const JobId child : children_of(id)) end(child);
  const wire::JobInfo& info = ended.mapped().info;
  children_.erase({info.parent, std::string(info.label_text())});
  for (const SessionId watcher : ended.mapped().watchers) untold_[watcher].push_back(id);
  host_.erase(kLivingJobs, Fields().add(id));
  host_.shares().on_job_ended(id);
  host_.keys().on_job_ended(id);
}

// Nodes speak at least twice in a timeout, so a longer gap was an outage.
void JobsPart::advance_clock() {
  const Time now = host_.now();
  const Duration passed = now - std::min(now, std::exchange(clock_at_, now));
  if (passed <= host_.options().timeout && !nodes_.empty()) clock_ += passed;
}

// One message to each node serves all who ask meanwhile. Otherwise a dead steward would have every
// node's frees go to every other node singly.
void JobsPart::announce() {
  constexpr std::chrono::microseconds kPauseForNode{50};
  announce_at_ = host_.now() + std::min<Duration>(kPauseForNode * (std::ssize(nodes_) - 1),
                                                  tick_length(host_.options().timeout));
  ++announcements_;
  save_counters();
  for (const auto& [session, node] : nodes_)
    host_.notify(session, wire::AnnouncedFrees{announcements_}, unannounced_);
  unannounced_ = {};
  for (const Call& call : std::exchange(announcers_, {})) host_.reply(call, wire::SharesNoted{});
}

void JobsPart::flush() {
  advance_clock();
  if (!jobs_.empty() && clock_ - saved_clock_ > 6 * host_.options().timeout) save_counters();
  for (const auto& [session, ids] : std::exchange(untold_, {}))
    host_.notify(session, wire::JobsEnded{}, ids);
  if (deadline() <= host_.now()) announce();
}

}  // namespace plasmid::catalog
