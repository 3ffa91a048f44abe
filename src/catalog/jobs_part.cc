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

std::uint64_t number_in_life(OwnerId share) {
  return wire::number_of(share) % wire::number_of(OwnerId{wire::kImageShareBit});
}

}  // namespace

const wire::JobInfo* JobsPart::living(JobId id) const {
  const auto found = jobs_.find(id);
  return found == jobs_.end() ? wire::built_in_job(id) : &found->second.info;
}

// A node can make a job or a share before it has been admitted, and may never be.
std::optional<std::uint64_t> JobsPart::numberer_of(OwnerId share) {
  const MembersPart& members = host_.members();
  if (std::exchange(numbered_at_, members.version()) != members.version()) {
    first_numbers_.clear();
    for (const auto& [life, row] : members.lives())
      first_numbers_.emplace(wire::first_number_of(life), life);
    for (const auto& [life, maker] : makers_)
      first_numbers_.emplace(wire::first_number_of(life), life);
  }
  const auto after = first_numbers_.upper_bound(number_in_life(share));
  if (after == first_numbers_.begin()) return std::nullopt;
  const auto [first, life] = *std::prev(after);
  return number_in_life(share) - first < kMostNumbersOfLife ? std::optional(life) : std::nullopt;
}

bool JobsPart::is_of_this_cluster(OwnerId share) { return numberer_of(share).has_value(); }

// A founder that has been welcomed since the start has seen nothing that this history lacks.
bool JobsPart::knows_of_founding(OwnerId share) {
  const std::optional<std::uint64_t> founder = numberer_of(share);
  if (!founder || !unheard_.contains(*founder)) return founder.has_value();
  const Maker* maker = find_in(makers_, *founder);
  return maker != nullptr && number_in_life(share) <= maker->founded;
}

void JobsPart::on_loaded() {
  host_.members().on_change([this](const MembersPart::Life& life) {
    if (life.fate == wire::LifeFate::kMember) return;
    for (const JobId id : driven_from({life.incarnation})) {
      if (jobs_.contains(id) && jobs_.at(id).info.is_provisional()) end(id);
    }
  });
  for (const auto& [incarnation, life] : host_.members().lives()) {
    if (!life.has_ended()) unheard_.insert(incarnation);
  }
}

bool JobsPart::is_of_this_cluster(JobId job) {
  constexpr std::uint64_t kUndoesJobOf = 0xf1de83e19937733d;
  const std::uint64_t number = static_cast<std::uint64_t>(job) * kUndoesJobOf;
  return number < wire::number_of(OwnerId{wire::kImageShareBit}) &&
         is_of_this_cluster(wire::share_of(number, 0));
}

void JobsPart::note_founder(std::uint64_t incarnation, OwnerId share) {
  if (!makers_.contains(incarnation)) numbered_at_.reset();
  Maker& maker = makers_[incarnation];
  maker.founded = std::max(maker.founded, number_in_life(share));
  note_maker(incarnation, maker.sequence);
}

std::vector<JobId> JobsPart::driven_from(const std::set<std::uint64_t>& lives) const {
  std::vector<JobId> driven;
  for (const auto& [id, job] : jobs_) {
    if (lives.contains(job.maker) && job.info.creator != OwnerId{}) driven.push_back(id);
  }
  return driven;
}

std::string JobsPart::names_of_driven(const std::set<std::uint64_t>& lives) const {
  constexpr std::size_t kMostNamed = 8;
  const std::vector<JobId> ids = driven_from(lives);
  std::vector<std::string> names;
  for (const JobId id : ids | std::views::take(kMostNamed)) names.push_back(living(id)->name());
  if (ids.size() > kMostNamed) names.push_back(fmt::format("{} more", ids.size() - kMostNamed));
  return fmt::to_string(fmt::join(names, ", "));
}

void JobsPart::end_driven(const std::set<std::uint64_t>& lives) {
  for (const JobId id : driven_from(lives)) end(id);
}

void JobsPart::save(const Job& job) {
  const wire::JobInfo& info = job.info;
  Fields value;
  value.add(info.quota).add(info.creator).add(info.creator_node).add(info.copies);
  value.add(info.has_default_copies).add(info.made_at_ns).add_list(info.label_text());
  value.add(job.maker).add(clock_.count()).add(info.parent).add(info.has_named_copies);
  host_.put(kLivingJobs, Fields().add(info.id), value);
}

void JobsPart::save_counters() {
  host_.put(kJobCounters, {}, Fields().add(clock_.count()).add(announcements_));
}

bool JobsPart::load(Table table, FieldReader& key, FieldReader& value) {
  if (table == kJobCounters) {
    clock_ = Duration(value.take<Duration::rep>());
    announcements_ = value.take<std::uint64_t>();
    return true;
  }
  if (table == kJobMakers) {
    makers_[key.take<std::uint64_t>()] = {value.take<std::uint64_t>(), value.take<std::uint64_t>(),
                                          value.take<std::uint64_t>()};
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
  jobs_[info.id] = {.info = info, .maker = value.take<std::uint64_t>(), .has_lost_watchers = true};
  value.take<Duration::rep>();  // The last use, by `clock_`.
  if (const JobId parent = jobs_[info.id].info.parent = value.take<JobId>(); parent != JobId{})
    children_[{parent, std::string(info.label_text())}] = info.id;
  jobs_[info.id].info.has_named_copies = value.take<std::uint16_t>();
  return table == kLivingJobs && wire::is_made_by_worker(info.id);
}

bool JobsPart::on_request(const Call& call, const wire::Message& request) {
  const wire::Cases cases{
      [&](const wire::RecordJob& record) { make(call, record); },
      [&](const wire::In<wire::FollowDriver>& news) { follow_driver(call, news); },
      [&](const wire::In<wire::WatchJobs>& ask) {
        if (ask.items.size() > wire::kMostJobsAtOnce) return false;
        if (unheard_.erase(call.incarnation) > 0) host_.shares().on_first_heard(call.incarnation);
        nodes_.emplace(call.session, call.node);
        std::vector<wire::JobState> states;
        for (const wire::JobQuestion& question : ask.items) states.push_back(watch(call, question));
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
                     wire::ListFamily, wire::AnnounceFrees, wire::FollowDriver>::dispatch(request,
                                                                                          cases);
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
    save(jobs_[info.id] = {info, call.incarnation});
  }
  nodes_.emplace(call.session, call.node);
  const wire::JobState state = watch(call, {info.id});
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
    save(jobs_[info.id] = {info});
  }
  if (!is_repeat) note_maker(call.incarnation, record.sequence);
  nodes_.emplace(call.session, call.node);
  const wire::JobState state = watch(call, {children_.at(name)});
  host_.reply(call, wire::JobStates{announcements_}, std::span(&state, 1));
}

std::vector<JobId> JobsPart::children_of(JobId id) const {
  std::vector<JobId> ids;
  for (auto next = children_.lower_bound({id, {}});
       next != children_.end() && next->first.first == id; ++next)
    ids.push_back(next->second);
  return ids;
}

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
    states.push_back(watch(call, {each}));
    for (const SessionId watcher : jobs_.at(each).watchers)
      host_.notify(watcher, wire::JobStates{announcements_}, std::span(&states.back(), 1));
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
  Maker& maker = makers_[incarnation];
  maker = {sequence, host_.stamp().revision, maker.founded};
  host_.put(kJobMakers, Fields().add(incarnation),
            Fields().add(sequence).add(maker.revision).add(maker.founded));
  if (makers_.size() <= kMostMakers) return;
  const auto oldest =
      std::ranges::min_element(makers_, {}, [](const auto& of) { return of.second.revision; });
  host_.erase(kJobMakers, Fields().add(oldest->first));
  makers_.erase(oldest);
}

wire::JobState JobsPart::watch(const Call& call, const wire::JobQuestion& question) {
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
  return {job.info};
}

void JobsPart::follow_driver(const Call& call, const wire::In<wire::FollowDriver>& news) {
  for (const JobId id : news.items) {
    const auto found = jobs_.find(id);
    if (found == jobs_.end() || news.driver == OwnerId{}) continue;
    Job& job = found->second;
    const bool is_known = job.maker == call.incarnation && job.info.creator == news.driver;
    if (job.info.creator == OwnerId{} || is_known == (news.is_connected != 0)) continue;
    job.maker = is_known ? 0 : call.incarnation;
    job.info.creator = news.driver;
    job.info.creator_node = is_known ? Address{} : call.node;
    save(job);
    const std::array state{wire::JobState{job.info}};
    for (const SessionId watcher : job.watchers)
      host_.notify(watcher, wire::JobStates{announcements_}, state);
  }
  host_.reply(call, wire::SharesNoted{});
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
  for (const auto& [session, ids] : std::exchange(untold_, {}))
    host_.notify(session, wire::JobsEnded{}, ids);
  if (deadline() <= host_.now()) announce();
}

}  // namespace plasmid::catalog
