#include "core/jobs/ledger.h"

#include <algorithm>
#include <ranges>

namespace plasmid::jobs {

using std::chrono::seconds;

Ledger::Ledger(Cluster& cluster) : cluster_(cluster) {
  std::ranges::copy(std::string_view("detached"), standing_.label.begin());
  std::ranges::copy(std::string_view("datasets"), datasets_.label.begin());
}

const wire::JobInfo* Ledger::living(JobId id) const {
  if (id == kStandingJob) return &standing_;
  if (id == wire::kDatasetJob) return &datasets_;
  const auto found = jobs_.find(id);
  return found == jobs_.end() || found->second.ended_at != kNever ? nullptr : &found->second.job;
}

std::vector<wire::JobInfo> Ledger::all_living() const {
  std::vector<wire::JobInfo> all{standing_};
  for (const auto& [id, entry] : jobs_) {
    if (living(id) != nullptr) all.push_back(entry.job);
  }
  return all;
}

std::vector<wire::JobInfo> Ledger::made_on(const Address& node) const {
  std::vector<wire::JobInfo> made;
  for (const auto& [job, ended_at] : std::views::values(jobs_)) {
    if (ended_at == kNever && job.creator != OwnerId{} && job.creator_node == node)
      made.push_back(job);
  }
  return made;
}

bool Ledger::has_ended(JobId id) const {
  const auto found = jobs_.find(id);
  return found != jobs_.end() && found->second.ended_at != kNever;
}

bool Ledger::is_confirmed(JobId id) const {
  if (!wire::is_made_by_worker(id)) return true;
  const Time lately = cluster_.context.now - cluster_.context.length_of(membership::kDownAfter);
  const auto found = confirmed_at_.find(id);
  return found != confirmed_at_.end() &&
         found->second > std::min(lately, cluster_.roster.membership().lapsed_at());
}

void Ledger::confirm(JobId id) {
  if (jobs_.contains(id)) confirmed_at_[id] = cluster_.context.now;
}

int Ledger::absence_of(const wire::JobInfo& job) const {
  const auto found = absent_rounds_.find({job.creator_node, job.creator});
  return found == absent_rounds_.end() ? 0 : found->second;
}

bool Ledger::is_displaced(const Creator& creator) const {
  const auto& [node, owner] = creator;
  const Settings& own = cluster_.context.settings;
  if (node == own.self) return !membership::could_own(own.incarnation, owner);
  const membership::Member* member = cluster_.roster.view().find(node);
  return member != nullptr && member->is_heard_of() &&
         !membership::could_own(member->record.incarnation, owner);
}

bool Ledger::is_absent(const Creator& creator) const {
  return creator.second != OwnerId{} &&
         (cluster_.shares.is_absent(creator.first) || is_displaced(creator));
}

// Nodes' rounds are out of step, so a count of one may be only a moment old.
void Ledger::on_call(const wire::JobInfo& job) {
  if (absence_of(job) < 2) return;
  absent_rounds_.erase({job.creator_node, job.creator});
  for (const PeerId node : cluster_.present()) cluster_.peers.send(node, wire::AskJob{0, job.id});
}

void Ledger::on_use(JobId id) {
  if (const wire::JobInfo* job = living(id))
    absent_rounds_.erase({job->creator_node, job->creator});
}

void Ledger::on_heard(PeerId node) {
  if (absent_rounds_.empty()) return;
  const Address& address = cluster_.peers.address(node);
  auto next = absent_rounds_.lower_bound({address, OwnerId{}});
  while (next != absent_rounds_.end() && next->first.first == address)
    next = is_displaced(next->first) ? std::next(next) : absent_rounds_.erase(next);
}

std::optional<wire::JobRecord> Ledger::record_of(JobId id) const {
  const auto found = jobs_.find(id);
  if (found == jobs_.end()) return std::nullopt;
  const auto& [job, ended_at] = found->second;
  if (ended_at == kNever)
    return wire::JobRecord{job, 0, 0, static_cast<std::uint16_t>(absence_of(job))};
  const seconds age = std::chrono::floor<seconds>(cluster_.context.now - ended_at);
  return wire::JobRecord{job, 1, 0, 0, static_cast<std::uint32_t>(age.count())};
}

// The end of a driver's node is not the driver's: it may connect again, and go on.
bool Ledger::has_lost_creator(const wire::JobInfo& job) const {
  Worker* creator = find_stable(cluster_.tools.workers, job.creator);
  return creator != nullptr && creator->owner() == nullptr;
}

// An end keeps its age as it is retold, so that all nodes forget it at about the same time.
void Ledger::merge(const wire::JobRecord& record) {
  const JobId id = record.job.id;
  if (!wire::is_made_by_worker(id)) return;
  const bool is_over = record.has_ended != 0 || has_lost_creator(record.job);
  if (jobs_.empty()) choose_neighbours();
  const auto [found, is_new] = jobs_.try_emplace(id, Entry{record.job});
  Entry& entry = found->second;
  inherit_absence(record);
  if (!is_new && (!is_over || entry.ended_at != kNever)) return;
  if (is_over) {
    entry.ended_at = cluster_.context.now - std::min<Duration>(seconds(record.age_s), memory());
    has_new_ends_ = true;
    made_here_.erase({entry.job.creator, id});
  } else if (entry.job.creator != OwnerId{} &&
             entry.job.creator_node == cluster_.context.settings.self) {
    made_here_.emplace(entry.job.creator, id);
  }
  for (Neighbour& neighbour : std::views::values(neighbours_)) neighbour.untold.insert(id);
}

// Or a job could move from one new node to the next for ever. An older node goes by its own count,
// since the other may have been the one that was cut off.
void Ledger::inherit_absence(const wire::JobRecord& record) {
  const Context& context = cluster_.context;
  first_heard_at_ = std::min(first_heard_at_, context.now);
  if (record.absence == 0 || first_heard_at_ < context.now - context.settings.timeout) return;
  const Creator creator{record.job.creator_node, record.job.creator};
  if (!is_absent(creator)) return;
  int& rounds = absent_rounds_[creator];
  rounds = std::max<int>(rounds, record.absence);
}

std::vector<JobId> Ledger::end_jobs_of(OwnerId creator) {
  std::vector<JobId> ended;
  auto made = made_here_.lower_bound({creator, JobId{}});
  while (made != made_here_.end() && made->first == creator) ended.push_back((made++)->second);
  for (const JobId id : ended) end(id);
  return ended;
}

// The next members by address leave nobody out, and the others make the paths short.
void Ledger::choose_neighbours() {
  constexpr std::size_t kSuccessors = 2;
  const Roster& roster = cluster_.roster;
  const Address& self = cluster_.context.settings.self;
  std::vector<PeerId> nodes = cluster_.shares.recorders_of(self);
  const auto open = roster.nodes().first(roster.nodes().size() - roster.closed());
  const std::size_t next = std::ranges::upper_bound(open, self) - open.begin();
  for (std::size_t i = 0; i < std::min(kSuccessors, open.size()); ++i) {
    nodes.push_back(cluster_.peers.id_of(open[(next + i) % open.size()]));
  }
  std::erase_if(neighbours_, [&](const auto& entry) {
    return !cluster_.is_present(entry.first) || std::ranges::count(nodes, entry.first.node) == 0;
  });
  for (const PeerId node : nodes) {
    if (node == kSelf) continue;
    const auto [entry, is_new] = neighbours_.try_emplace(cluster_.life_of(node));
    if (!is_new) continue;
    for (const JobId id : std::views::keys(jobs_)) entry->second.untold.insert(id);
  }
}

void Ledger::on_new_view() {
  if (jobs_.empty()) return;
  choose_neighbours();
  std::erase_if(absent_rounds_, [&](const auto& of) { return !is_absent(of.first); });
}

void Ledger::tell(PeerId node, Neighbour& neighbour) {
  std::vector<wire::JobRecord> records;
  while (!neighbour.untold.empty() && records.size() < wire::kMostJobRecords) {
    const auto record = record_of(neighbour.untold.extract(neighbour.untold.begin()).value());
    if (!record) continue;
    records.push_back(*record);
    neighbour.sent.push_back(record->job.id);
  }
  if (records.empty()) return;
  neighbour.sent_at = cluster_.context.now;
  cluster_.peers.send(node, wire::RecordJobs{neighbour.tag = cluster_.next_tag()}, records);
}

std::uint64_t Ledger::digest() const {
  std::uint64_t digest = 0;
  for (const auto& [id, entry] : jobs_) {
    if (entry.ended_at == kNever) digest ^= checksum_of(bytes_of(id));
  }
  return digest;
}

void Ledger::tell_all(PeerId node) {
  std::vector<wire::JobRecord> records;
  for (const JobId id : std::views::keys(jobs_)) {
    if (const auto record = record_of(id)) records.push_back(*record);
  }
  for_each_part(records, wire::kMostJobRecords,
                [&](auto part) { cluster_.peers.send(node, wire::RecordJobs{0}, part); });
}

void Ledger::on_recorded(PeerId from, wire::Tag tag) {
  for (auto& [life, neighbour] : neighbours_) {
    if (life.node != from || neighbour.tag != tag) continue;
    if (std::exchange(neighbour.sent, {}).size() == wire::kMostJobRecords) tell(from, neighbour);
  }
}

void Ledger::tick() {
  for (auto& [life, neighbour] : neighbours_) {
    if (!neighbour.sent.empty() && !cluster_.must_repeat(life.node, neighbour.sent_at)) continue;
    for (const JobId id : std::exchange(neighbour.sent, {})) neighbour.untold.insert(id);
    tell(life.node, neighbour);
  }
}

bool Ledger::is_told() const {
  return std::ranges::all_of(std::views::values(neighbours_), [](const Neighbour& neighbour) {
    return neighbour.untold.empty() && neighbour.sent.empty();
  });
}

Duration Ledger::memory() const {
  const Settings& settings = cluster_.context.settings;
  return std::max(settings.orphan_time, 10 * settings.timeout);
}

// A node that is out of touch counts no absence. No view tells of a stranger's return, so it is
// asked.
void Ledger::on_round() {
  const Time long_ago = cluster_.context.now - memory();
  std::erase_if(jobs_, [&](const auto& of) { return of.second.ended_at < long_ago; });
  std::erase_if(confirmed_at_, [this](const auto& of) { return !jobs_.contains(of.first); });
  const int round = cluster_.is_caught_up() ? 1 : 0;
  std::map<Creator, int> absent;
  for (const auto& [job, ended_at] : std::views::values(jobs_)) {
    const Creator creator{job.creator_node, job.creator};
    if (ended_at != kNever || !is_absent(creator)) continue;
    absent[creator] = std::min(absence_of(job) + round, kRoundsInOrphanTime + 1);
    if (cluster_.roster.view().find(job.creator_node) == nullptr)
      cluster_.peers.send(cluster_.peers.id_of(job.creator_node),
                          wire::AskJob{cluster_.next_tag(), job.id});
  }
  absent_rounds_ = std::move(absent);
  if (jobs_.empty()) neighbours_.clear();
}

}  // namespace plasmid::jobs
