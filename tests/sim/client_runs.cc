// A worker's run of small puts in an allotment, as src/client/quick_puts.cc makes them. Time passes
// between any two steps, and it pays no heed to the allotment's life, as if frozen after each
// check.
#include "sim/client.h"

namespace plasmid::sim {

void Client::put_in_a_run(std::vector<std::uint64_t> sizes, OnSaved on_saved) {
  if (put_run_) return;
  put_run_ = PutRun{std::move(sizes), std::move(on_saved)};
  const auto on_allotted = [this](wire::Allotted allotted) {
    put_run_->writer.emplace(ledger_, allotted.room);
    next_put_step_ = run_.now();
  };
  const wire::Tag tag = expect_answer<wire::Allotted>(on_allotted, [this] { put_run_.reset(); });
  wire::append(outbox(), wire::Allot{tag, run_.dice.spread(kKiB, 8 * kMiB)});
}

void Client::take_put_step() {
  const Duration longest = run_.dice.one_in(20) ? run_.scenario.tick() * 2 : Duration(100'000);
  next_put_step_ = run_.now() + run_.dice.spread(Duration(1000), longest);
  PutRun& puts = *put_run_;
  if (!puts.claimed) {
    if (!puts.sizes.empty()) {
      puts.claimed = puts.writer->claim(1, Layout(puts.sizes.back()).footprint());
    }
    if (!puts.claimed) end_put_run();
  } else if (puts.written == nullptr) {
    const Ref ref{.size = puts.sizes.back(), .home = address_of(node_)};
    const wire::Outcome offset{*puts.claimed};
    puts.written = write({ref}, std::span(&offset, 1)).front();
  } else {
    seal_put();
  }
}

void Client::seal_put() {
  PutRun& puts = *put_run_;
  Object& object = *std::exchange(puts.written, nullptr);
  if (!puts.writer->seal(std::span(&object.ref, 1))) {
    abandon({&object});
    wire::append(outbox(), wire::Allot{next_tag_++, 0});
    return end_put_run();
  }
  puts.sizes.pop_back();
  puts.claimed.reset();
  world_.primaries.judge_sealed_alone(object);
  world_.census.on_sealed_alone(object);
  object.is_saved = true;
  puts.on_saved(object);
}

// One more goes the long way.
void Client::end_put_run() {
  const PutRun puts = *std::exchange(put_run_, std::nullopt);
  next_put_step_ = kNever;
  if (!puts.sizes.empty()) save({{puts.sizes.back(), node_}}, puts.on_saved);
}

}  // namespace plasmid::sim
