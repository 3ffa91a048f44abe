// The part of SharesPart that stores nothing.
#include <algorithm>
#include <ranges>

#include "base/timeouts.h"
#include "catalog/jobs_part.h"
#include "catalog/members_part.h"
#include "catalog/shares_part.h"

namespace plasmid::catalog {

// The view knows a process by a lower incarnation each time that it rejoins after a removal.
std::uint64_t SharesPart::process_of(std::uint64_t incarnation) const {
  const auto& lives = host_.members().lives();
  const auto next = lives.lower_bound(incarnation);
  return next != lives.end() && next->second.in_view() <= incarnation ? next->first : incarnation;
}

// A node that runs speaks at least twice in a timeout. It may be named as the view knows it.
bool SharesPart::hears(std::uint64_t incarnation) const {
  constexpr Ticks kSilentAfter = 12;
  incarnation = process_of(incarnation);
  const MembersPart::Life* life = host_.members().find(incarnation);
  if (life != nullptr && life->has_ended()) return false;
  const SessionId* session = host_.session_of(incarnation);
  return session != nullptr && host_.now() - host_.heard_at(*session) <
                                   ticks_length(host_.options().timeout, kSilentAfter);
}

// Just after a start, it cannot tell who is silent.
bool SharesPart::may_hear(std::uint64_t incarnation) const {
  return host_.now() - loaded_at_ < ticks_length(host_.options().timeout, kAskAfter) ||
         hears(incarnation);
}

// A founder that is cut from the catalog alone goes on putting, and no closer closes its shares.
bool SharesPart::is_out_of_date(const Share& share) const {
  if (!share.is_open || closed_writer_of(share) != nullptr) return false;
  const SessionId* session = host_.session_of(share.founder);
  const Time heard_at = session != nullptr
                            ? host_.heard_at(*session)
                            : std::max(loaded_at_, writers_.at(share.founder).hung_up_at);
  return heard_at <= host_.now() - host_.options().timeout;
}

const SharesPart::Writer* SharesPart::closed_writer_of(const Share& share) const {
  const Writer* writer = share.is_open ? &writers_.at(share.founder) : nullptr;
  return writer != nullptr && writer->closed_at != 0 ? writer : nullptr;
}

// Each put that it has not published has that many witnesses, which may be just the missing ones.
bool SharesPart::may_lack_puts(OwnerId id, const Writer& writer) const {
  return writer.missing.size() >= wire::witnesses_needed(id, writer.company_size);
}

std::uint64_t SharesPart::doubt_of(OwnerId id, const Share& share) const {
  const Writer* writer = closed_writer_of(share);
  if (writer == nullptr || !may_lack_puts(id, *writer)) return 0;
  const std::uint64_t doubt = wire::kFirstDoubt + writer->closed_at;
  return doubt == share.accepted ? 0 : doubt;
}

// An heir has no record of an object whose every copy went with the founder.
std::uint64_t SharesPart::lost_of(const Share& share) {
  const std::uint64_t live = share.numbers.live();
  if (share.steward == share.founder) return std::min(live, share.counts.lost);
  const std::uint64_t held =
      share.counts.objects - std::min(share.counts.objects, share.counts.lost);
  return live - std::min(live, held);
}

bool SharesPart::on_question(const Call& call, const wire::Message& request) {
  const auto tell_those = [&](std::span<const std::uint64_t> lives, auto is_such) {
    Lives those;
    std::ranges::copy_if(lives, std::back_inserter(those), is_such);
    host_.reply(call, wire::Company{}, those);
  };
  const wire::Cases cases{
      [&](const wire::In<wire::AskFrees>& ask) { answer(call, ask); },
      [&](const wire::In<wire::Unfollow>& ended) { unfollow(call, ended.items); },
      [&](const wire::AskAbandoned& ask) {
        ask.leaver != 0 ? tell_companions(call, ask.leaver) : tell_abandoned(call);
      },
      [&](const wire::In<wire::AskWriters>& ask) {
        tell_those(ask.items, [this](std::uint64_t life) { return writers_.contains(life); });
      },
      [&](const wire::In<wire::AskHeard>& ask) {
        tell_those(ask.items, [this](std::uint64_t life) { return may_hear(life); });
      },
      [&](const wire::ReadShares& read) { answer(call, read); },
      [&](const wire::In<wire::AskUnfreed>& ask) { return answer(call, ask); },
      [&](const wire::AskJobTotals& /*ask*/) { tell_totals(call); },
  };
  return wire::Kinds<wire::AskFrees, wire::Unfollow, wire::AskAbandoned, wire::AskWriters,
                     wire::AskHeard, wire::ReadShares, wire::AskUnfreed,
                     wire::AskJobTotals>::dispatch(request, cases);
}

void SharesPart::answer(const Call& call, const wire::In<wire::AskFrees>& ask) {
  wire::FreedNumbers head;
  std::vector<wire::ShareRun> items;
  for (; head.done < ask.items.size() && items.size() < wire::kMostShareRuns; ++head.done) {
    const auto [id, known_at] = ask.items[head.done];
    Share* share = find_in(shares_, id);
    if (share == nullptr) {
      if (known_at == wire::CatalogPosition{} ? host_.jobs().knows_of_founding(id)
                                              : host_.has_in_history(known_at))
        items.push_back({id});
      continue;
    }
    if (ask.follows != 0 && followed_[call.session].insert(id).second) {
      share->followers.push_back(call.session);
      if (share->steward != call.incarnation) recounts_[call.session].push_back(id);
    }
    const std::size_t most = wire::kMostShareRuns - items.size();
    const auto runs = share->numbers.freed().runs(most + 1, head.done == 0 ? ask.from_word : 0);
    for (const NumberSet::Run& run : runs | std::views::take(most)) items.push_back({id, run});
    if (runs.size() <= most) continue;
    head.next_word = runs.back().first;
    break;
  }
  host_.reply(call, head, items);
}

void SharesPart::unfollow(const Call& call, std::span<const OwnerId> shares) {
  for (const OwnerId id : shares) {
    if (followed_[call.session].erase(id) == 0) continue;
    Share& share = shares_.at(id);
    std::erase(share.followers, call.session);
    if (share.steward == call.incarnation) ask_for_recount(id);
  }
  host_.reply(call, wire::SharesNoted{});
}

void SharesPart::ask_for_recount(OwnerId id) {
  for (const SessionId follower : shares_.at(id).followers) recounts_[follower].push_back(id);
}

bool SharesPart::answer(const Call& call, const wire::In<wire::AskUnfreed>& ask) {
  if (!wire::are_valid(ask.items)) return false;
  if (refuses_as_ended(call, ask.job)) return true;
  std::vector<wire::ShareRun> unfreed;
  for (const auto& [id, run] : ask.items) {
    const Share* share = find_in(shares_, id);
    if (share == nullptr || (share->accepted != 0 && run.contains(share->accepted))) continue;
    for (const NumberSet::Run& part : share->numbers.freed().lacking(run))
      unfreed.push_back({id, part});
    if (unfreed.size() > 4 * wire::kMostShareRuns) return false;
  }
  host_.reply(call, wire::SavedNumbers{}, unfreed);
  return true;
}

JobId SharesPart::job_of_unfreed(const ObjectId& object) const {
  const auto found = shares_.find(object.owner);
  if (found == shares_.end() || found->second.numbers.freed().contains(object.number)) return {};
  return found->second.job;
}

bool SharesPart::refuses_as_ended(const Call& call, JobId job) {
  if (host_.jobs().living(job) != nullptr) return false;
  host_.refuse(call, ErrorCode::kJobEnded, "the job has ended, or is another cluster's");
  return true;
}

void SharesPart::tell_companions(const Call& call, std::uint64_t life) {
  std::vector<wire::Writer> writers;
  for (const auto& [incarnation, writer] : writers_) {
    const Lives& awaited =
        writer.closed_at != 0 ? writer.missing : companies_.at(writer.company).lives;
    if (std::ranges::binary_search(awaited, life))
      writers.push_back({incarnation, writer.term, writer.node});
  }
  host_.reply(call, wire::SilentWriters{}, writers);
}

// Those of silent stewards come first. An heir that runs may have resigned, as when the founder's
// name is back, and no holder tells the next one of a share that has no copy left.
std::vector<wire::UnkeptShare> SharesPart::unkept() const {
  std::vector<wire::UnkeptShare> found;
  for (const bool is_heard : {false, true}) {
    for (const auto& [steward, ids] : by_steward_) {
      if (hears(steward) != is_heard) continue;
      const SessionId* session = is_heard ? host_.session_of(steward) : nullptr;
      for (const OwnerId id : ids) {
        const Share& share = shares_.at(id);
        if (is_heard && (share.founder == steward || session == nullptr ||
                         std::ranges::count(share.followers, *session) > 0)) {
          continue;
        }
        if (found.size() == wire::kMostShareRuns) return found;
        found.push_back({{id, share.node, RefKind::kOfJob}, share.numbers.live()});
      }
    }
  }
  return found;
}

// A doubt is worth another roll call once one of the missing is back.
void SharesPart::tell_abandoned(const Call& call) {
  std::vector<wire::Writer> writers;
  for (const auto& [incarnation, writer] : writers_) {
    const auto is_back = [this](std::uint64_t life) { return hears(life); };
    const auto is_in_doubt = [&](OwnerId id) { return may_lack_puts(id, writer); };
    if (hears(incarnation)) continue;
    if (writer.closed_at == 0 || (std::ranges::any_of(writer.missing, is_back) &&
                                  std::ranges::any_of(writer.shares, is_in_doubt))) {
      writers.push_back({incarnation, writer.term, writer.node});
    }
  }
  Buffer reply;
  wire::append(reply, wire::SilentWriters{}, writers);
  wire::append(reply, wire::Unkept{}, unkept());
  host_.send(call.session, call.tag, reply);
}

void SharesPart::answer(const Call& call, const wire::ReadShares& read) {
  constexpr std::size_t kMostRuns = 2048;
  static const std::set<OwnerId> kNone;
  if (refuses_as_ended(call, read.job)) return;
  const auto* found = find_in(by_job_, read.job);
  const std::set<OwnerId>& ids = found != nullptr ? *found : kNone;
  Buffer reply;
  ObjectId next;
  for (auto id = ids.lower_bound(read.from.owner); id != ids.end() && next == ObjectId{}; ++id) {
    if (reply.size() > kMostRuns * sizeof(NumberSet::Run)) {
      next = {*id, 0};
      break;
    }
    const Share& share = shares_.at(*id);
    const std::uint64_t from = *id == read.from.owner ? read.from.number / NumberSet::kWordBits : 0;
    ShareNumbers::Runs known = share.numbers.known().runs(kMostRuns + 1, from);
    const ShareNumbers::Runs freed = share.numbers.freed().runs(kMostRuns + 1, from);
    std::uint64_t end = known.size() > kMostRuns ? known.back().first : UINT64_MAX;
    if (freed.size() > kMostRuns) end = std::min(end, freed.back().first);
    if (end != UINT64_MAX) next = {*id, end * NumberSet::kWordBits};
    const wire::ShareSlice slice{{*id, share.node, RefKind::kOfJob},
                                 known.size(),
                                 share.is_open && closed_writer_of(share) == nullptr,
                                 doubt_of(*id, share)};
    known.insert(known.end(), freed.begin(), freed.end());
    wire::append(reply, slice, known);
  }
  wire::append(reply, wire::ReadUpTo{next});
  host_.send(call.session, call.tag, reply);
}

void SharesPart::tell_totals(const Call& call) {
  std::vector<wire::JobTotal> totals;
  const auto add = [this](JobId job, wire::JobTotal& total) {
    if (const auto* ids = find_in(by_job_, job)) {
      for (const OwnerId id : *ids) {
        const Share& share = shares_.at(id);
        const std::uint64_t live = share.numbers.live();
        total.objects += live;
        total.bytes += live > 0 ? share.counts.bytes : 0;
        total.lost += lost_of(share);
        total.short_of_copies += std::min(live, share.counts.short_of_copies);
        total.doubts += doubt_of(id, share) != 0 || is_out_of_date(share) ? 1 : 0;
      }
    }
    if (const auto* usages = find_in(usages_, job)) {
      for (const auto& [session, usage] : *usages) total.usage += usage;
    }
  };
  host_.jobs().for_each_living([&](const wire::JobInfo& job) {
    if (job.parent != JobId{}) return;
    wire::JobTotal total{job};
    if (job.creator != OwnerId{} && !may_hear(host_.jobs().drivers_life(job.id)))
      total.job.creator_node = {};
    add(job.id, total);
    for (const JobId child : host_.jobs().children_of(job.id)) add(child, total);
    if (wire::is_made_by_worker(job.id) ||
        (job.id == kStandingJob && total.objects + total.doubts > 0)) {
      totals.push_back(total);
    }
  });
  host_.reply(call, wire::JobList{}, totals);
}

}  // namespace plasmid::catalog
