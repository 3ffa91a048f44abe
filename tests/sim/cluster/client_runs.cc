// A worker's run of single small puts, as src/client/put/put.cc makes them.
#include "sim/cluster/client.h"

namespace plasmid::sim {

void Client::put_in_a_run(std::vector<std::uint64_t> sizes, OnSaved on_saved) {
  if (put_run_) return;
  put_run_ = PutRun{std::move(sizes), std::move(on_saved)};
  next_put_step_ = run_.now();
  wake();
}

void Client::schedule_put_step() {
  const Duration longest = run_.dice.one_in(20) ? run_.scenario.tick() * 2 : Duration(100'000);
  next_put_step_ = run_.now() + run_.dice.spread(Duration(1000), longest);
}

// An object that the node declines, goes the long way.
void Client::take_put_step() {
  next_put_step_ = kNever;
  if (put_run_->sizes.empty()) return put_run_.reset();
  const std::uint64_t size = put_run_->sizes.back();
  put_run_->sizes.pop_back();
  Content content(size, run_.dice);
  Buffer bytes(size);
  content.write_to(bytes);
  Ref ref{.size = size, .checksum = content.checksum(), .home = address_of(node_)};
  directory_.issue(ref);
  Object& object = world_.catalog.add(ref, std::move(content));
  const Pending saved = expect_saved({&object}, 1, put_run_->on_saved);
  const auto on_outcomes = [=, this](std::span<const wire::Outcome> outcomes) {
    schedule_put_step();
    if (!outcomes.empty()) return saved.on_outcomes(outcomes);
    saved.on_cancelled();
    save({{size, node_}}, put_run_->on_saved);
  };
  const auto on_cancelled = [=, this] {
    saved.on_cancelled();
    put_run_.reset();
  };
  wire::append(outbox(), wire::Put{expect({on_outcomes, on_cancelled}), ref}, bytes);
}

// Into a job. `on_put` is for this object, and `on_saved` for another in its place.
void Client::put_small(Ref ref, Saving saving, const OnSaved& on_put, const OnSaved& on_saved) {
  Content content(ref.size, run_.dice);
  Buffer bytes(ref.size);
  content.write_to(bytes);
  ref.checksum = content.checksum();
  Object& object = world_.catalog.add(ref, std::move(content));
  const auto on_outcomes = [=, this, &object, began = run_.now()](Outcomes outcomes) {
    if (outcomes.empty()) {
      abandon({&object});
      return save({{ref.size, node_}}, saving, on_saved);
    }
    const bool is_over = outcomes.front().value == wire::Put::kHasAllCopies;
    expect_saved({&object}, is_over ? 1 : saving.copies, on_put, began).on_outcomes(outcomes);
  };
  const auto on_cancelled = [this, &object] { abandon({&object}); };
  wire::append(outbox(), wire::Put{expect({on_outcomes, on_cancelled}), ref}, bytes);
}

}  // namespace plasmid::sim
