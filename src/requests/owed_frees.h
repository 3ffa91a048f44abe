// The frees that have succeeded only because the view has their owner's node as gone. A node that
// was removed may turn out to run, and its workers must then hear of them.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "transfer/transfer.h"

namespace plasmid {

class OwedFrees {
 public:
  explicit OwedFrees(Transfer& transfer) : transfer_(transfer) {}

  // `tag` is the request's number among this node's.
  void add(std::uint64_t tag, const wire::Route& owner, std::span<const std::uint64_t> numbers);
  // To be called when the view has changed, and when a link has been reset.
  void deliver();
  void on_freed(std::uint64_t tag);

 private:
  struct Owed {
    wire::Route owner;
    std::vector<std::uint64_t> numbers;
  };

  Transfer& transfer_;
  std::map<std::uint64_t, Owed> owed_;
  std::size_t bytes_ = 0;
};

}  // namespace plasmid
