#include "core/long_calls.h"

#include <algorithm>

#include "core/jobs/jobs.h"
#include "core/worker.h"

namespace plasmid {

void Watchlist::add_node(const Address& node) {
  if (nodes_.size() == wire::kMostNodes) return;
  const PeerId peer = transfer_.peers().id_of(node);
  nodes_.try_emplace(peer, transfer_.detector(), Party{peer});
}

// An owner's pong proves its node alive too. Probing both would double the pongs that a broadcast's
// source has to send.
void Watchlist::add_object(const Ref& ref) {
  if (ref.is_of_job()) return add_node(ref.home);
  if (ref.home != ref.owner_node) add_node(ref.home);
  const std::pair key(ref.id.owner, ref.owner_node);
  if (owners_.contains(key)) return;
  const Party owner{transfer_.peers().id_of(ref.owner_node), ref.id.owner};
  owners_.try_emplace(key, transfer_.detector(), owner);
}

const Detector::Watch& Watchlist::probe(PeerId node) {
  const auto [entry, is_new] = others_.try_emplace(node, transfer_.detector(), Party{node});
  if (is_new) transfer_.detector().probe_now({node});
  return entry->second;
}

const Detector::Watch& Watchlist::owner_of(const Ref& ref) const {
  return owners_.at({ref.id.owner, ref.owner_node});
}

bool Watchlist::has_failed(const Detector::Watch& party) const {
  return transfer_.detector().has_failed(party, since_);
}

bool Watchlist::has_failed_owner() const {
  return std::ranges::any_of(owners_,
                             [this](const auto& owner) { return has_failed(owner.second); });
}

bool Watchlist::has_trouble() const {
  return std::ranges::any_of(
      nodes_, [this](const auto& node) { return transfer_.detector().overdue(node.second) > 0; });
}

void Watchlist::take_failed_nodes(std::vector<PeerId>& failed) {
  std::erase_if(nodes_, [&](const auto& entry) {
    const bool has_failed = transfer_.detector().has_timed_out(entry.first, since_);
    if (has_failed) failed.push_back(entry.first);
    return has_failed;
  });
}

Scatter::Scatter(Worker& worker, wire::Tag tag, const wire::In<wire::Scatter>& scatter)
    : Request(worker, tag),
      left_(scatter.bytes_here),
      is_local_(scatter.items.empty()),
      is_preemptible_(scatter.is_preemptible != 0) {
  for (const Address& destination : scatter.items) watchlist_.add_node(destination);
}

void Scatter::start() {
  worker_.tools().ticking.push_back(*this);
  worker_.tools().scatters.push_back(*this);
}

void Scatter::tick() {
  lapse_if_idle();
  const std::size_t known = failed_.size();
  watchlist_.take_failed_nodes(failed_);
  for (const PeerId peer : std::span(failed_).subspan(known)) {
    worker_.owner()->on_timed_out(peer);
    worker_.tools().jobs->on_timed_out(peer);
  }
  for_each_member(drafts_, [this](Drafts& drafts) {
    if (!failed_.empty() && drafts.waits_for_room()) refuse(drafts);
  });
}

bool Scatter::add(Drafts& drafts) {
  const bool has_news = !failed_.empty();
  has_news ? refuse(drafts) : drafts_.push_back(drafts);
  return !has_news;
}

// If any put can finish, the one with the least rest can. To make it wait for all its rest at once
// would let small calls starve it.
std::uint64_t Scatter::wanted(std::uint64_t batch) const {
  const HalfMetPuts& puts = worker_.tools().half_met_puts;
  // A scatter lasts as long as its links take, which a put that needs no link must not wait for.
  // But one that has been preempted would only take the same room again.
  const auto& rests = is_local_ && !has_restarted_ ? puts.local_rests : puts.rests;
  const bool goes_first = is_half_met_ ? left_ == *rests.begin() : rests.empty() && !has_yielded_;
  if (goes_first) return 0;
  const std::uint64_t in_memory = left_in_memory(batch);
  // It may be more than the store has. To spill the other puts would then not let this one finish.
  return in_memory == 0 ? 0 : admission_.with_headroom(std::min(in_memory, store_.capacity() + 1));
}

// The rest can be had later by spilling, as far as the disk has room.
std::uint64_t Scatter::left_in_memory(std::uint64_t batch) const {
  const WorkerTools& tools = worker_.tools();
  const std::uint64_t largest = std::max(batch, tools.half_met_puts.largest_batch);
  return left_ - std::min(left_, tools.spiller.sure_room_on_disk(largest));
}

void Scatter::on_allocated(std::uint64_t bytes) {
  HalfMetPuts& puts = worker_.tools().half_met_puts;
  if (puts.rests.empty()) puts.largest_batch = 0;
  leave_half_met();
  held_ += bytes;
  served_at_ = context_.now;
  left_ -= std::min(left_, bytes);
  if (left_ == 0) return;
  is_half_met_ = true;
  active_at_ = context_.now;
  puts.rests.insert(left_);
  if (is_local_) puts.local_rests.insert(left_);
  // Offers that wait for a booking need a way to end it, should the put stall again.
  if (has_yielded_ && is_preemptible_) booking_.emplace(admission_.booked(), left_in_memory(bytes));
  puts.largest_batch = std::max(puts.largest_batch, bytes);
}

void Scatter::on_sent() {
  if (sending_ > 0 && --sending_ == 0)
    enlist(worker_.tools().deferred, static_cast<Deferred&>(*this));
}

// Its next batch needs less room from now on, which Admission cannot tell from the store.
void Scatter::flush() {
  const auto next = std::ranges::find_if(drafts_, &Drafts::waits_for_room);
  if (next != drafts_.end() && admission_.is_clear_for(Admission::Rank::kStaging)) {
    admission_.retry(*next);
  }
}

bool Scatter::waits_for_room() const {
  return std::ranges::any_of(drafts_, &Drafts::waits_for_room);
}

bool Scatter::may_have_made(const PushQueues::Origin& offers) const {
  return owner_ == offers.owner && (offers.scatter == 0 || offers.scatter == tag_);
}

void Scatter::preempt() {
  is_preemptible_ = false;
  is_preempted_ = true;
  held_ = 0;
  wire::append(outbox(), wire::Done{tag_});
}

void Scatter::yield() {
  has_yielded_ = true;
  booking_.reset();
  preempt();
}

// Its watchlist goes on, so that a failed destination costs the call no second timeout.
bool Scatter::restart(const wire::Scatter& scatter) {
  if (!std::exchange(is_preempted_, false)) return false;
  leave_half_met();
  left_ = scatter.bytes_here;
  is_preemptible_ = scatter.is_preemptible != 0;
  has_restarted_ = true;
  held_ = 0;
  sending_ = 0;
  served_at_ = Time::min();
  return true;
}

// The rule is stricter than need be, and a stopped worker could keep it in force until others fail.
// Its put counts again from its next batch.
void Scatter::lapse_if_idle() {
  if (!is_half_met_) return;
  for (const Drafts& drafts : drafts_) {
    if (drafts.waits_for_room()) active_at_ = context_.now;
  }
  if (context_.now - active_at_ >= context_.settings.full_timeout / 4) leave_half_met();
}

void Scatter::leave_half_met() {
  if (!std::exchange(is_half_met_, false)) return;
  booking_.reset();
  HalfMetPuts& puts = worker_.tools().half_met_puts;
  puts.rests.erase(puts.rests.find(left_));
  if (is_local_) puts.local_rests.erase(puts.local_rests.find(left_));
}

void Scatter::refuse(Drafts& drafts) {
  drafts.refuse(transfer_.detector().blame(ErrorCode::kNodeUnreachable, failed_.back()));
  failed_.pop_back();
}

Verify::Verify(Worker& worker, wire::Tag tag, std::span<const Ref> refs) : Request(worker, tag) {
  if (error_if_too_many_nodes(refs)) return;  // The Get that follows is rejected.
  for (const Ref& ref : refs) watchlist_.add_object(ref);
}

Time Verify::start_of_call(Worker& worker, wire::Tag tag) {
  const auto* verify = tag != 0 ? worker.find_request<Verify>(tag) : nullptr;
  return verify != nullptr ? verify->watchlist_.since() : worker.tools().context.now;
}

}  // namespace plasmid
