// A dataset's whole life under random faults: its put, its readers, drains, and its free.
#include "base/random.h"
#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

// A quarter of all messages about datasets come late, in any order, some twice and some never.
// Links stall, and nodes pause, drain and hash slowly, from before the put begins. Fewer than
// `copies` crash or have their copy damaged.
class Turmoil {
 public:
  explicit Turmoil(std::uint32_t seed)
      : random_(seed), key_(key_of(static_cast<std::uint8_t>(1 + (seed % 3)), seed)) {}

  void run() {
    cluster_.should_hold = [this](const Letter&) { return random_.below(4) == 0; };
    cluster_.is_stalled = [this](int from, int to) { return stalled_.contains({from, to}); };
    put_ = cluster_[0].load(key_, kSize);
    for (int step = 0; step < kSteps; ++step) {
      take_step(static_cast<int>(random_.below(kNodes)));
      cluster_.settle();
      if (!outcome_ && (outcome_ = cluster_[0].outcome(put_))) cluster_[0].say(wire::Cancel{put_});
      if (outcome_ != kSuccess) continue;
      ASSERT_GE(count_kept(), key_.copies - losses_) << "at step " << step;
    }
    calm_down();
    if (!outcome_) outcome_ = cluster_.finish(0, put_);
    ASSERT_TRUE(outcome_.has_value()) << "the put hangs";
    for (const auto& [number, tag] : opens_) {
      EXPECT_TRUE(cluster_.finish(number, tag).has_value()) << "an open hangs";
    }
    if (outcome_ == kSuccess) use_and_free();
    EXPECT_TRUE(cluster_.pass_until(3 * kTimeout, [this] { return is_empty(); }));
  }

 private:
  static constexpr int kNodes = 5;
  static constexpr int kSteps = 300;
  static constexpr std::uint64_t kSize = 8 * kKiB;

  void take_step(int number) {
    TestNode& chosen = cluster_[number];
    const std::uint64_t choice = random_.below(64);
    if (choice < 6) chosen.is_paused = choice < 2;
    if (chosen.is_paused || choice < 6) return;
    if (choice < 11) return chosen.set_draining(choice < 8);
    if (choice < 15) return void(chosen.files().is_stalled = choice == 11);
    if (choice < 17) return open(number);
    if (choice < 18) return lose_copy(number);
    if (choice < 26) return cluster_.pass(Cluster::kBeat * static_cast<int>(random_.below(5)));
    if (choice < 27) return cluster_.pass(kTimeout);
    if (choice < 42) return stop_if_drained(number);
    for (int left = 3; left > 0; --left) deliver_any();
    const std::pair link(number, static_cast<int>(random_.below(kNodes)));
    choice < 47 ? void(stalled_.insert(link)) : void(stalled_.erase(link));
  }

  // A primary is retained while it is being handed over.
  std::ptrdiff_t count_kept() {
    return std::ranges::count_if(std::views::iota(0, kNodes), [this](int number) {
      return cluster_[number].has_copy(key_) && cluster_[number].copy_of(key_)->must_be_kept();
    });
  }

  void open(int number) {
    if (outcome_ == kSuccess) opens_.emplace(number, cluster_[number].open(key_));
  }

  // The put's node is the one that sees to it that a put which has failed leaves nothing.
  bool is_needed_by_put(int number) const { return number == 0 && outcome_ != kSuccess; }

  void lose_copy(int number) {
    if (losses_ + 1 >= key_.copies || is_needed_by_put(number)) return;
    ++losses_;
    random_.below(2) == 0 ? restart(number) : cluster_[number].files().damage();
  }

  void stop_if_drained(int number) {
    if (!is_needed_by_put(number) && cluster_[number].poll_drain()) restart(number);
  }

  void restart(int number) {
    cluster_.restart(number);
    opens_.erase(number);
  }

  void deliver_any() {
    std::vector<Letter>& held = cluster_.held;
    if (held.empty()) return;
    const std::size_t among_latest = std::min<std::size_t>(held.size(), 4U << random_.below(8));
    const auto chosen = held.end() - 1 - static_cast<int>(random_.below(among_latest));
    const Letter letter = *chosen;
    if (random_.below(8) != 0) held.erase(chosen);
    if (!cluster_[letter.to].is_paused) cluster_.deliver(letter);
  }

  void calm_down() {
    for (int number = 0; number < kNodes; ++number) {
      cluster_[number].is_paused = cluster_[number].files().is_stalled = false;
      cluster_[number].set_draining(false);
    }
    stalled_.clear();
    cluster_.release();
    cluster_.pass(3 * kTimeout);
  }

  void use_and_free() {
    EXPECT_EQ(cluster_.primaries(key_), key_.copies);
    for (int number = 0; number < kNodes; ++number) {
      EXPECT_TRUE(cluster_.drain(number, 2 * kTimeout));
      restart(number);
    }
    EXPECT_EQ(cluster_.read(1, key_), kSuccess);
    cluster_[2].free(key_);
  }

  bool is_empty() {
    return std::ranges::all_of(std::views::iota(0, kNodes), [this](int number) {
      return cluster_[number].usage().bytes == 0 && cluster_[number].usage().primaries == 0;
    });
  }

  Random random_;
  Key key_;
  Cluster cluster_{kNodes, {.store_bytes = 128 * kKiB}};
  wire::Tag put_ = 0;
  std::optional<ErrorCode> outcome_;
  std::multimap<int, wire::Tag> opens_;
  std::set<std::pair<int, int>> stalled_;
  int losses_ = 0;
};

TEST(DatasetTurmoil, APutThatGaveItsNameLastsAndOneThatRaisedLeavesNothing) {
  for (std::uint32_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Turmoil(seed).run();
  }
}

}  // namespace
}  // namespace plasmid::datasets
