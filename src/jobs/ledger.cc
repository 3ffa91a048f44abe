#include "jobs/ledger.h"

#include <algorithm>
#include <ranges>

#include "wire/dataset_names.h"

namespace plasmid::jobs {

using std::chrono::milliseconds;

Ledger::Ledger(Cluster& cluster)
    : cluster_(cluster),
      random_(checksum_of(bytes_of(std::array<std::uint64_t, 2>{
          cluster.context.settings.incarnation, hash_value(cluster.context.settings.self)}))) {
  std::ranges::copy(std::string_view("detached"), standing_.label.begin());
  std::ranges::copy(std::string_view("datasets"), datasets_.label.begin());
}

const wire::JobInfo* Ledger::living(JobId id) const {
  if (id == kStandingJob) return &standing_;
  if (id == wire::kDatasetJob) return &datasets_;
  const auto found = jobs_.find(id);
  return found == jobs_.end() ? nullptr : &found->second.job;
}

std::vector<wire::JobInfo> Ledger::all_living() const {
  std::vector<wire::JobInfo> all{standing_};
  for (const Entry& entry : std::views::values(jobs_)) all.push_back(entry.job);
  return all;
}

std::vector<wire::JobInfo> Ledger::made_on(const Address& node) const {
  std::vector<wire::JobInfo> made = all_living();
  std::erase_if(made, [&](const wire::JobInfo& job) {
    return job.creator == OwnerId{} || job.creator_node != node;
  });
  return made;
}

// It never comes near the numbers of datasets' shares.
std::uint64_t Ledger::take_number() {
  while (!next_number_ || ends_.contains(*next_number_) || numbers_.contains(*next_number_) ||
         !wire::is_made_by_worker(Ends::job_of(*next_number_))) {
    next_number_ = random_.below(Ends::number_of(OwnerId{wire::kImageShareBit}) / 64 * 63);
  }
  return (*next_number_)++;
}

bool Ledger::is_confirmed(JobId id) const {
  if (!wire::is_made_by_worker(id)) return true;
  const Time lately = cluster_.context.now - cluster_.context.length_of(membership::kDownAfter);
  const auto found = jobs_.find(id);
  return found != jobs_.end() &&
         found->second.confirmed_at > std::min(lately, cluster_.roster.membership().lapsed_at());
}

void Ledger::confirm(JobId id) {
  if (const auto found = jobs_.find(id); found != jobs_.end())
    found->second.confirmed_at = cluster_.context.now;
}

void Ledger::on_use(JobId id, OwnerId worker) {
  const auto found = jobs_.find(id);
  if (found == jobs_.end()) return;
  note_use(found->second, cluster_.context.orphan_clock);
  const wire::JobInfo& job = found->second.job;
  if (job.creator != OwnerId{} && job.creator_node == cluster_.context.settings.self &&
      is_connected(job.creator) != true && is_connected(worker) == true)
    taken_up_.emplace(worker, id);
}

// The neighbours' word is at most half a round behind this node's.
void Ledger::note_use(Entry& entry, Duration at) {
  if (entry.job.creator == OwnerId{}) return;
  entry.used_at = entry.told_use ? std::max(entry.used_at, at) : at;
  if (entry.told_use && at - *entry.told_use < round_length(cluster_.context.settings) / 2) return;
  entry.told_use = at;
  for (Neighbour& neighbour : std::views::values(neighbours_))
    neighbour.untold.jobs.insert(entry.job.id);
}

Duration Ledger::unused_for(JobId id) const {
  const auto found = jobs_.find(id);
  if (found == jobs_.end() || found->second.job.creator == OwnerId{}) return {};
  return cluster_.context.orphan_clock - found->second.used_at;
}

std::optional<wire::JobRecord> Ledger::record_of(JobId id) const {
  if (has_ended(id)) return wire::JobRecord{{id}, 1};
  const auto found = jobs_.find(id);
  if (found == jobs_.end()) return std::nullopt;
  wire::JobRecord record{found->second.job};
  if (!found->second.told_use) return record;
  record.knows_use = 1;
  record.unused_ms = static_cast<std::uint32_t>(
      std::clamp<Duration::rep>(unused_for(id) / milliseconds(1), 0, UINT32_MAX));
  return record;
}

std::optional<bool> Ledger::is_connected(OwnerId creator) const {
  Worker* worker = find_stable(cluster_.tools.workers, creator);
  return worker == nullptr ? std::nullopt : std::optional(worker->owner() != nullptr);
}

// The end of a driver's node is not the driver's: it may connect again, and go on.
void Ledger::merge(const wire::JobRecord& record, PeerId from) {
  const wire::JobInfo& job = record.job;
  if (!wire::is_made_by_worker(job.id) || has_ended(job.id)) return;
  if (record.has_ended != 0 || is_connected(job.creator) == false)
    return add_ends(ends_.run_for(Ends::number_of(job.id)), from);
  if (empty()) choose_neighbours();
  const Context& context = cluster_.context;
  const auto [found, is_new] = jobs_.try_emplace(job.id, Entry{job, context.orphan_clock});
  if (record.knows_use != 0 || record.is_new != 0)
    note_use(found->second, context.orphan_clock - milliseconds(record.unused_ms));
  if (!is_new) return;
  cluster_.membership().note_job(static_cast<std::uint32_t>(job.stamp));
  numbers_.insert(Ends::number_of(job.id));
  if (job.creator != OwnerId{} && job.creator_node == context.settings.self)
    made_here_.emplace(job.creator, job.id);
  for (Neighbour& neighbour : std::views::values(neighbours_)) {
    neighbour.untold.jobs.insert(job.id);
    if (is_owed(from)) neighbour.debt.incur(context.now);
  }
}

void Ledger::add_ends(const wire::EndedRun& ended, PeerId from) {
  record_ends(ended, is_owed(from));
}

void Ledger::end_share(OwnerId share) {
  record_ends(ends_.run_for(Ends::number_of(share)), !cluster_.context.draining);
}

// Each job or share that lives may split a run in three.
void Ledger::record_ends(const wire::EndedRun& ended, bool is_owed) {
  constexpr std::uint64_t kHeapForRun = 32 * 256;  // They take 1/32 of it.
  const std::size_t most =
      std::clamp<std::uint64_t>(cluster_.tools.heap.limit() / kHeapForRun, 1024, 65'536) +
      (2 * (jobs_.size() + cluster_.shares.all().size()));
  if (empty()) choose_neighbours();
  const Ends::Runs added = ends_.add(ended, most);
  forget_living(ended.run);
  if (added.empty()) return;
  has_new_ends_ = true;
  for (Neighbour& neighbour : std::views::values(neighbours_)) {
    Ends::Runs& untold = neighbour.untold.ends;
    untold.insert(untold.end(), added.begin(), added.end());
    if (untold.size() > (2 * ends_.run_count()) + 64) untold = ends_.all();
    if (is_owed) neighbour.debt.incur(cluster_.context.now);
  }
}

void Ledger::forget_living(const NumberSet::Run& ended) {
  auto next = numbers_.lower_bound(ended.first * NumberSet::kWordBits);
  while (next != numbers_.end() && *next / NumberSet::kWordBits < ended.end) {
    const std::uint64_t number = *next++;
    if (((ended.bits >> (number % NumberSet::kWordBits)) & 1U) == 0) continue;
    const JobId id = Ends::job_of(number);
    made_here_.erase({jobs_.extract(id).mapped().job.creator, id});
    numbers_.erase(number);
    for (Neighbour& neighbour : std::views::values(neighbours_)) neighbour.untold.jobs.erase(id);
  }
}

std::vector<JobId> Ledger::end_jobs_of(OwnerId creator) {
  std::vector<JobId> ended;
  auto made = made_here_.lower_bound({creator, JobId{}});
  while (made != made_here_.end() && made->first == creator) ended.push_back((made++)->second);
  for (const JobId id : ended) end(id);
  taken_up_.erase(taken_up_.lower_bound({creator, JobId{}}),
                  taken_up_.upper_bound({creator, JobId{UINT64_MAX}}));
  return ended;
}

// The next members by address leave nobody out, and the others make the paths short. A guest, or a
// node that was taken off the list, has no such predecessors, so the members after it tell it.
void Ledger::choose_neighbours() {
  const Roster& roster = cluster_.roster;
  const Address& self = cluster_.context.settings.self;
  const auto open = roster.nodes().first(roster.nodes().size() - roster.closed());
  const auto successors_of = [&](const Address& node) {
    const std::size_t next = std::ranges::upper_bound(open, node) - open.begin();
    return open.empty() ? std::array{self, self}
                        : std::array{open[next % open.size()], open[(next + 1) % open.size()]};
  };
  std::vector<PeerId> nodes = cluster_.shares.recorders_of(self);
  for (const Address& node : successors_of(self)) nodes.push_back(cluster_.peers.id_of(node));
  for (const auto& [address, member] : roster.view().members()) {
    if (member.counts() || !member.is_heard_of() || member.is_absent()) continue;
    if (std::ranges::count(successors_of(address), self) > 0)
      nodes.push_back(cluster_.peers.id_of(address));
  }
  std::erase_if(neighbours_, [&](const auto& entry) {
    return !cluster_.is_present(entry.first) || std::ranges::count(nodes, entry.first.node) == 0;
  });
  for (const PeerId node : nodes) {
    if (node == kSelf) continue;
    const auto [entry, is_new] = neighbours_.try_emplace(cluster_.life_of(node));
    if (!is_new || empty()) continue;
    Neighbour& neighbour = entry->second;
    for (const JobId id : std::views::keys(jobs_)) neighbour.untold.jobs.insert(id);
    neighbour.untold.ends = ends_.all();
    neighbour.debt.incur(cluster_.context.now);
    tell(node, neighbour);
  }
}

void Ledger::on_new_view() {
  if (!empty()) choose_neighbours();
}

// The ends go first, since the neighbour may be spreading those jobs' lives.
void Ledger::tell(PeerId node, Neighbour& neighbour) {
  News& untold = neighbour.untold;
  News& sent = neighbour.sent;
  const auto ends = std::span(untold.ends).last(std::min(untold.ends.size(), wire::kMostEndedRuns));
  sent.ends.assign(ends.begin(), ends.end());
  untold.ends.resize(untold.ends.size() - ends.size());
  if (untold.ends.empty()) untold.ends.shrink_to_fit();
  std::vector<wire::JobRecord> records;
  while (!untold.jobs.empty() && records.size() < wire::kMostJobRecords) {
    const auto record = record_of(untold.jobs.extract(untold.jobs.begin()).value());
    if (!record) continue;
    records.push_back(*record);
    sent.jobs.insert(record->job.id);
  }
  neighbour.debt.on_sent(untold.empty());
  if (sent.empty()) return neighbour.debt.on_confirmed(cluster_.context.now);
  neighbour.sent_at = cluster_.context.now;
  if (!sent.ends.empty()) cluster_.peers.send(node, wire::RecordEnds{}, sent.ends);
  cluster_.peers.send(node, wire::RecordJobs{neighbour.tag = cluster_.next_tag()}, records);
}

std::uint64_t Ledger::digest() const {
  std::uint64_t digest = 0;
  for (const JobId id : std::views::keys(jobs_)) digest ^= checksum_of(bytes_of(id));
  return digest;
}

void Ledger::tell_all(PeerId node) {
  const Ends::Runs ends = ends_.all();
  for_each_part(ends, wire::kMostEndedRuns,
                [&](auto part) { cluster_.peers.send(node, wire::RecordEnds{}, part); });
  std::vector<wire::JobRecord> records;
  for (const JobId id : std::views::keys(jobs_)) {
    if (const auto record = record_of(id)) records.push_back(*record);
  }
  for_each_part(records, wire::kMostJobRecords,
                [&](auto part) { cluster_.peers.send(node, wire::RecordJobs{0}, part); });
}

void Ledger::on_recorded(PeerId from, wire::Tag tag) {
  for (auto& [life, neighbour] : neighbours_) {
    if (life.node != from || neighbour.tag != tag || neighbour.sent.empty()) continue;
    neighbour.debt.on_confirmed(cluster_.context.now);
    const News sent = std::exchange(neighbour.sent, {});
    if (sent.jobs.size() == wire::kMostJobRecords || sent.ends.size() == wire::kMostEndedRuns)
      tell(from, neighbour);
  }
}

void Ledger::tick() {
  for (auto& [life, neighbour] : neighbours_) {
    if (!neighbour.sent.empty() && !cluster_.must_repeat(life.node, neighbour.sent_at)) continue;
    News sent = std::exchange(neighbour.sent, {});
    neighbour.untold.jobs.merge(sent.jobs);
    std::ranges::copy(sent.ends, std::back_inserter(neighbour.untold.ends));
    tell(life.node, neighbour);
  }
}

bool Ledger::is_told() const {
  return std::ranges::all_of(std::views::values(neighbours_), [](const Neighbour& neighbour) {
    return neighbour.untold.empty() && neighbour.sent.empty();
  });
}

bool Ledger::is_handed_on() const {
  return is_told() || Debt::are_settled(neighbours_ | std::views::values |
                                            std::views::transform(&Neighbour::debt),
                                        cluster_.context);
}

// A job is in use for as long as its creator is connected.
void Ledger::note_connected_creators() {
  for (const auto& [creator, id] : made_here_) {
    if (is_connected(creator) == true) on_use(id);
  }
  std::erase_if(taken_up_, [this](const auto& use) { return !jobs_.contains(use.second); });
  for (const JobId id : std::views::values(taken_up_)) on_use(id);
}

}  // namespace plasmid::jobs
