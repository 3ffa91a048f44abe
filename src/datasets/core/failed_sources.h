// The images that a node has failed to fetch while it looks for a path's dataset.
//
// A source that has failed is barred, so that the others get their turn. Once all are barred, the
// master copy is read.
#pragma once

#include <algorithm>
#include <array>

#include "datasets/core/site.h"

namespace plasmid::datasets {

class FailedSources {
 public:
  using Marks = decltype(Status::failed);

  FailedSources() = default;
  explicit FailedSources(const Marks& marks) : marks_(marks) {}

  void add(const Ref& image) {
    if (!is_barred(image)) marks_[count()] = mark_of(image);
  }
  // With no place left to note a failure, every source is barred.
  bool is_barred(const Ref& image) const {
    return count() == marks_.size() || std::ranges::count(marks_, mark_of(image)) > 0;
  }
  std::size_t count() const { return std::ranges::find(marks_, 0U) - marks_.begin(); }
  const Marks& marks() const { return marks_; }

 private:
  static std::uint32_t mark_of(const Ref& image) {
    return static_cast<std::uint32_t>(checksum_of(bytes_of(image.id))) | 1U;
  }

  Marks marks_{};
};

}  // namespace plasmid::datasets
