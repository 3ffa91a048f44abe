#pragma once

#include <functional>
#include <vector>

#include "sim/engine/dice.h"

namespace plasmid::sim {

// Things to do at random. Each seed weighs them its own way and leaves some out, which finds more
// than the same mixture every time would.
class Menu {
 public:
  explicit Menu(Dice& dice) : dice_(dice) {}

  void add(std::uint64_t usual_weight, std::function<void()> action) {
    const std::uint64_t weight = usual_weight * dice_.among({0, 1, 1, 1, 4});
    choices_.insert(choices_.end(), weight, actions_.size());
    actions_.push_back(std::move(action));
  }

  void do_any() { actions_[choices_.empty() ? 0 : dice_.any_of(choices_)](); }

 private:
  Dice& dice_;
  std::vector<std::function<void()>> actions_;
  std::vector<std::size_t> choices_;
};

}  // namespace plasmid::sim
