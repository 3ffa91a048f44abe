#pragma once

#include "unit/core_fixture.h"

namespace plasmid {

// The test plays the owner on node 1, and the witnesses.
class HandoverFixture : public CoreFixture {
 protected:
  using CoreFixture::CoreFixture;
  using Numbers = std::vector<std::uint64_t>;

  void demote(const Numbers& numbers = {1}, const std::vector<int>& witnesses = {2},
              OwnerId owner = kOwner) {
    Items<wire::Witnesses> addresses;
    for (const int witness : witnesses) addresses.push_back(node(witness));
    ASSERT_TRUE(hear(1, encoded(wire::Witnesses{{owner}}, addresses)));
    ASSERT_TRUE(hear(1, encoded(wire::Demote{{owner}, witnesses.size()}, numbers)));
  }

  std::vector<wire::Offer> questions(int witness = 2) {
    const auto offers = take<wire::Offer>(sent_to(witness));
    return {offers.begin(), offers.end()};
  }
  void vouch(const wire::Offer& asked, int witness = 2) {
    ASSERT_TRUE(hear(witness, encoded(wire::Stored{1, 4096, 1, asked.queue})));
  }
  // Gives the number of objects.
  std::size_t vouch_for_all(int witness = 2) {
    std::size_t count = 0;
    for (auto asked = questions(witness); !asked.empty(); asked = questions(witness)) {
      for (const wire::Offer& offer : asked) vouch(offer, witness);
      count += asked.size();
    }
    return count;
  }
  void refuse_all(int witness = 2, ErrorCode code = ErrorCode::kObjectLost,
                  Cause cause = Cause::kNoCopy) {
    for (const wire::Offer& offer : questions(witness)) {
      ASSERT_TRUE(hear(witness, encoded(wire::Refused{{code, cause, node(witness)}, offer.queue})));
    }
  }

  // What the owner has been asked about.
  Numbers leaving() {
    Numbers numbers;
    for (const auto& asked : take<wire::Leaving>(sent_to(1))) {
      numbers.insert(numbers.end(), asked.items.begin(), asked.items.end());
    }
    return numbers;
  }
  // An owner asks a draining node for this only if the copy may be the last.
  void promote(const Ref& ref, int from = 1) {
    hear(from, encoded(wire::Offer{ref, 0, wire::Keep::kPromoted, wire::QueueId{1}}));
  }
  bool is_kept(std::uint64_t number = 1) { return store_.find({kOwner, number})->must_be_kept(); }

  wire::Undrained drain(wire::Drain::Step step) {
    EXPECT_TRUE(hear_worker(encoded(wire::Drain{1, step})));
    return take<wire::Undrained>(replies()).at(0);
  }
  // Node 2 answers the roll call.
  bool may_finish() {
    for (int poll = 0; poll < 3; ++poll, answer_pings(2)) {
      if (drain(wire::Drain::kPoll).objects == 0) return true;
    }
    return false;
  }
  bool is_drained() { return may_finish() && drain(wire::Drain::kFinish).objects == 0; }
};

}  // namespace plasmid
