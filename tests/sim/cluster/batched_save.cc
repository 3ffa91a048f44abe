#include "sim/cluster/batched_save.h"

namespace plasmid::sim {
namespace {

constexpr int kMostAttempts = 16;

}  // namespace

void Client::save_in_batches(std::vector<NewObject> objects, std::uint64_t copies,
                             OnAllSaved on_done) {
  std::make_shared<BatchedSave>(*this, std::move(objects), copies, std::move(on_done))->announce();
}

BatchedSave::BatchedSave(Client& client, std::vector<Client::NewObject> objects,
                         std::uint64_t copies, Client::OnAllSaved on_done)
    : client_(client),
      wanted_(std::move(objects)),
      copies_(copies),
      on_done_(std::move(on_done)),
      reserve_(client.run_.scenario.store_bytes / 4),
      largest_batch_(std::min(kMiB, reserve_ / 4)),
      tag_(client.next_tag_++),
      began_(client.run_.now()),
      made_(wanted_.size()) {}

void BatchedSave::announce() {
  using enum wire::Scatter::Booking;
  wire::Scatter scatter{.tag = tag_,
                        .booking = attempts_++ == 0 ? kIfLarge : kAlways,
                        .copies = static_cast<std::uint16_t>(copies_),
                        .began_at_ns = began_.time_since_epoch().count()};
  std::map<NodeId, std::uint64_t> totals;
  for (std::size_t index = 0; index < wanted_.size(); ++index) {
    const std::uint64_t more = footprint(index);
    totals[wanted_[index].home] += more;
    scatter.largest = std::max(scatter.largest, more);
    std::uint64_t& staged = scatter.staged_bytes;
    if (!is_local(index))
      staged = std::max({staged, more, std::min(staged + more, largest_batch_)});
  }
  std::vector<wire::HomeShare> shares;
  shares.reserve(totals.size());
  for (const auto& [home, bytes] : totals)
    shares.push_back({.home = address_of(home), .bytes = bytes});
  client_.replies_[tag_] = {[self = shared_from_this()](Outcomes) { self->start_again(); },
                            [self = shared_from_this()] { self->is_refused_ = true; }};
  wire::append(client_.outbox(), scatter, shares);
  advance();
}

void BatchedSave::note(const Failure& failure) {
  if (failure.cause != Cause::kNotBooked || is_refused_ || attempts_ == kMostAttempts) return;
  must_start_again_ = true;
  next_ = wanted_.size();
}

void BatchedSave::advance() {
  if (is_allocating_) return;
  std::vector<std::size_t> batch;
  std::uint64_t bytes = 0;
  std::size_t end = next_;
  for (; end < wanted_.size() && (batch.empty() || bytes + footprint(end) <= largest_batch_);
       ++end) {
    batch.push_back(end);
    bytes += footprint(end);
  }
  if (!batch.empty()) {
    if (sealed_bytes_ > 0 && sealed_bytes_ + bytes > reserve_) return;
    next_ = end;
    return allocate(std::move(batch), bytes);
  }
  if (!open_.empty()) return;
  if (must_start_again_) return start_again();
  if (copies_ > 1 && !std::exchange(has_replicated_, true)) return replicate();
  client_.replies_.erase(tag_);
  wire::append(client_.outbox(), wire::Cancel{tag_});
  const std::size_t failed = std::erase(made_, nullptr);
  on_done_(made_, failed);
}

void BatchedSave::await(wire::Tag tag, std::function<void(Outcomes)> handle) {
  open_.insert(tag);
  const auto on_outcomes = [self = shared_from_this(), tag, handle](Outcomes outcomes) {
    self->open_.erase(tag);
    handle(outcomes);
    self->advance();
  };
  client_.replies_[tag] = {on_outcomes, [on_outcomes] { on_outcomes({}); }};
}

void BatchedSave::allocate(std::vector<std::size_t> batch, std::uint64_t bytes) {
  wire::Allocate request{.tag = client_.next_tag_++, .scatter = tag_};
  std::vector<std::uint64_t> sizes;
  for (const std::size_t index : batch) {
    sizes.push_back(wanted_[index].size);
    request.staged += is_local(index) ? 0 : 1;
    request.staged_bytes += is_local(index) ? 0 : footprint(index);
  }
  is_allocating_ = true;
  await(request.tag, [=, this](Outcomes offsets) {
    is_allocating_ = false;
    if (offsets.empty()) next_ = wanted_.size();  // The rest would only wait for the same room.
    if (!offsets.empty()) note(offsets.front().failure);
    if (!offsets.empty() && !offsets.front().failure) seal(request.tag, batch, bytes, offsets);
  });
  wire::append(client_.outbox(), request, sizes);
}

void BatchedSave::seal(wire::Tag tag, const std::vector<std::size_t>& batch, std::uint64_t bytes,
                       Outcomes offsets) {
  std::vector<Ref> refs;
  for (const std::size_t index : batch) {
    refs.push_back({.size = wanted_[index].size,
                    .owner_node = address_of(client_.node()),
                    .home = address_of(wanted_[index].home)});
  }
  const Objects written = client_.write(refs, offsets);
  for (std::size_t i = 0; i < batch.size(); ++i) {
    made_[batch[i]] = written[i];
    refs[i] = written[i]->ref;
  }
  sealed_bytes_ += bytes;
  await(tag, [=, this](Outcomes outcomes) {
    sealed_bytes_ -= bytes;
    settle(batch, outcomes);
  });
  wire::append(client_.outbox(), wire::Seal{tag}, refs);
}

void BatchedSave::replicate() {
  std::vector<std::size_t> batch;
  std::vector<std::uint64_t> numbers;
  for (std::size_t index = 0; index < made_.size(); ++index) {
    if (made_[index] == nullptr) continue;
    batch.push_back(index);
    numbers.push_back(made_[index]->ref.id.number);
  }
  if (batch.empty()) return advance();
  const auto age = (client_.run_.now() - began_) / std::chrono::milliseconds(1);
  const wire::Replicate request{{client_.id(), address_of(client_.node())},
                                client_.next_tag_++,
                                static_cast<std::uint32_t>(copies_),
                                static_cast<std::uint32_t>(age)};
  await(request.tag, [=, this](Outcomes outcomes) { settle(batch, outcomes); });
  wire::append(client_.outbox(), request, numbers);
}

void BatchedSave::settle(const std::vector<std::size_t>& batch, Outcomes outcomes) {
  Objects failed;
  for (std::size_t i = 0; i < batch.size(); ++i) {
    if (outcomes.empty() || outcomes[i].failure) {
      if (!outcomes.empty()) note(outcomes[i].failure);
      failed.push_back(std::exchange(made_[batch[i]], nullptr));
    } else {
      made_[batch[i]]->note_saved(client_.run_.now());
    }
  }
  client_.abandon(failed);
}

void BatchedSave::start_again() {
  for (const wire::Tag tag : std::exchange(open_, {})) {
    client_.replies_.erase(tag);
    wire::append(client_.outbox(), wire::Cancel{tag});
  }
  std::erase(made_, nullptr);
  client_.abandon(std::exchange(made_, Objects(wanted_.size())));
  next_ = sealed_bytes_ = 0;
  must_start_again_ = is_allocating_ = has_replicated_ = false;
  announce();
}

}  // namespace plasmid::sim
