// The calls that ask owners which nodes hold their objects.
#include <deque>

#include "client/client_state.h"
#include "os/fibers.h"

namespace plasmid {
namespace {

using HolderList = Result<std::vector<Address>>;

// Asks all the owners at once, each a few batches at a time. Its refs must outlive it.
class Locator {
 public:
  Locator(std::shared_ptr<Session> session, std::span<const Ref> refs);

  // An error concerns only this wait.
  Result<> wait(Deadline& deadline);
  // If the last wait failed, the objects that it left unanswered get its error.
  std::vector<HolderList> take(const Result<>& waited);

 private:
  static constexpr std::size_t kInBatch = 1024;
  static constexpr Duration kPauseForHeap = std::chrono::milliseconds(1);
  static constexpr std::size_t kOpenBatches = 8;  // For each owner.

  using Places = std::span<const std::uint32_t>;  // In `refs_`.
  struct Owner {
    std::vector<std::uint32_t> places;
    std::size_t asked = 0;
  };
  struct Batch {
    Batch(Session& session, Owner& of, Places some) : call(session), owner(of), places(some) {}

    Call call;
    Owner& owner;
    Places places;
  };

  static Places take_unasked(Owner& owner, std::size_t most);
  void ask(Owner& owner, Places places);
  void ask_again(std::size_t count);
  void give_up(Places places, const Failure& failure);
  void on_holders(const Batch& batch, const wire::In<wire::Holders>& holders);

  std::shared_ptr<Session> session_;
  std::span<const Ref> refs_;
  std::vector<HolderList> results_;
  Map<OwnerId, Owner> owners_;  // It does not change once a batch is open.
  std::deque<Batch> open_;
  std::deque<std::pair<Owner*, Places>> put_off_;  // By the node, for want of heap.
  bool has_gap_ = false;
};

Locator::Locator(std::shared_ptr<Session> session, std::span<const Ref> refs)
    : session_(std::move(session)), refs_(refs), results_(refs.size()) {
  for (std::uint32_t place = 0; place < refs.size(); ++place) {
    owners_[refs[place].id.owner].places.push_back(place);
  }
  for (auto& [id, owner] : owners_) {
    for (std::size_t i = 0; i < kOpenBatches; ++i) ask(owner, take_unasked(owner, kInBatch));
  }
}

Locator::Places Locator::take_unasked(Owner& owner, std::size_t most) {
  const std::size_t count = std::min(most, owner.places.size() - owner.asked);
  return Places(owner.places).subspan(std::exchange(owner.asked, owner.asked + count), count);
}

void Locator::ask(Owner& owner, Places places) {
  if (places.empty()) return;
  std::vector<std::uint64_t> numbers;
  numbers.reserve(places.size());
  for (const std::uint32_t place : places) numbers.push_back(refs_[place].id.number);
  Call& call = open_.emplace_back(*session_, owner, places).call;
  call.throttle();
  call.send(wire::Locate{wire::route_of(refs_[places.front()]), 0, has_gap_}, numbers);
}

void Locator::ask_again(std::size_t count) {
  for (; count > 0 && !put_off_.empty(); --count, put_off_.pop_front())
    ask(*put_off_.front().first, put_off_.front().second);
}

void Locator::give_up(Places places, const Failure& failure) {
  for (const std::uint32_t place : places)
    results_[place] = fail(describe(failure, refs_[place].id));
}

void Locator::on_holders(const Batch& batch, const wire::In<wire::Holders>& holders) {
  const std::size_t answered = std::clamp<std::size_t>(holders.answered, 1, batch.places.size());
  for (const wire::Whereabouts& item : holders.items) {
    const std::size_t index = item.index % wire::Whereabouts::kMissing;
    if (index >= answered) continue;
    const Ref& ref = refs_[batch.places[index]];
    HolderList& result = results_[batch.places[index]];
    if (index != item.index) {
      has_gap_ = true;
      result = fail(describe({ErrorCode::kNodeUnreachable, Cause::kUnlisted, item.holder}, ref.id));
    } else if (item.is_freed()) {
      result = fail(describe({ErrorCode::kObjectFreed, Cause::kNone, ref.owner_node}, ref.id));
    } else if (result) {
      result->push_back(item.holder);
    }
  }
  if (holders.for_the_rest) give_up(take_unasked(batch.owner, refs_.size()), holders.for_the_rest);
  const Places rest = batch.places.subspan(answered);
  ask(batch.owner, rest.empty() ? take_unasked(batch.owner, kInBatch) : rest);
}

Result<> Locator::wait(Deadline& deadline) {
  for (; !open_.empty(); open_.pop_front()) {
    Batch& batch = open_.front();
    const Result<wire::Message> reply = batch.call.wait(deadline);
    if (!reply) return fail(reply.error());
    if (const auto holders = reply->as<wire::Holders>()) {
      on_holders(batch, *holders);
      ask_again(2);
      continue;
    }
    if (const auto done = reply->as<wire::Done>(); done && done->items.empty()) {
      put_off_.emplace_back(&batch.owner, batch.places);
      if (open_.size() > 1) continue;
      deadline.before_sleeping();  // Other calls of this worker have what the node allows it.
      os::sleep_until(os::now() + kPauseForHeap);
      ask_again(1);
      if (const auto ended = deadline.check()) {
        open_.pop_front();
        return fail(gave_up(*ended, session_->node()));
      }
      continue;
    }
    ask_again(2);
    const auto done = batch.call.wait_for<wire::Done>(deadline, 1);
    if (!done) return fail(done.error());
    // A further batch for this owner would start a new timeout.
    give_up(batch.places, done->front().failure);
    give_up(take_unasked(batch.owner, refs_.size()), done->front().failure);
  }
  return {};
}

std::vector<HolderList> Locator::take(const Result<>& waited) {
  for (; !waited && !open_.empty(); open_.pop_front())
    put_off_.emplace_back(&open_.front().owner, open_.front().places);
  for (const auto& [owner, asked] : std::exchange(put_off_, {})) {
    for (const Places places : {asked, take_unasked(*owner, refs_.size())}) {
      for (const std::uint32_t place : places)
        results_[place] = fail_for(refs_[place], waited.error());
    }
  }
  return std::move(results_);
}

}  // namespace

std::vector<HolderList> Client::locations_many(std::span<const Ref> refs, const Wait& wait) {
  const auto session = state_->session(wait);
  if (const auto allowed = check_count(refs.size()); !allowed) {
    return std::vector(refs.size(), HolderList(fail(allowed.error())));
  }
  Deadline deadline(wait);
  Locator locator(session, refs);
  return locator.take(locator.wait(deadline));
}

HolderList Client::locations(const Ref& ref, const Wait& wait) {
  return std::move(locations_many(std::span(&ref, 1), wait).front());
}

struct PendingLocations::State {
  State(std::shared_ptr<Session> session, const Ref& object)
      : ref(object), locator(std::move(session), std::span(&ref, 1)) {}

  Ref ref;
  Locator locator;
  std::optional<HolderList> result;
};

PendingLocations::PendingLocations(std::unique_ptr<State> state) : state_(std::move(state)) {}
PendingLocations::PendingLocations(PendingLocations&&) noexcept = default;
PendingLocations& PendingLocations::operator=(PendingLocations&&) noexcept = default;
PendingLocations::~PendingLocations() = default;

PendingLocations Client::start_locations(const Ref& ref) {
  return PendingLocations(std::make_unique<PendingLocations::State>(state_->session(), ref));
}

HolderList PendingLocations::wait(const Wait& wait) {
  auto& [ref, locator, result] = *state_;
  if (result) return *result;
  Deadline deadline(wait);
  if (const Result<> waited = locator.wait(deadline); !waited) return fail_for(ref, waited.error());
  return result.emplace(std::move(locator.take({}).front()));
}

}  // namespace plasmid
