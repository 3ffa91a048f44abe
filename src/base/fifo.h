// A queue whose first few items lie inside it. A node has several for each peer, most of which hold
// one thin exchange at a time. A std::deque would keep two blocks of its own for each, all cold.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <memory>
#include <utility>

namespace plasmid {

template <class T, std::size_t kInline>
class Fifo {
 public:
  bool empty() const { return items_.empty(); }
  std::size_t size() const { return items_.size() - first_; }
  // Any change invalidates these.
  T* begin() { return items_.data() + first_; }
  T* end() { return items_.data() + items_.size(); }
  const T* begin() const { return items_.data() + first_; }
  const T* end() const { return items_.data() + items_.size(); }
  T& front() { return *begin(); }
  const T& front() const { return *begin(); }
  T& operator[](std::size_t index) { return begin()[index]; }
  const T& operator[](std::size_t index) const { return begin()[index]; }

  T& push_back(T item) {
    if (items_.size() == items_.capacity()) {
      items_.erase(items_.begin(), items_.begin() + std::exchange(first_, 0));
      items_.reserve(std::max(2 * items_.size(), items_.size() < kInline ? 0 : 4 * kInline));
    }
    return items_.emplace_back(std::move(item));
  }
  void pop_front() {
    [[maybe_unused]] const T taken = std::move(items_[first_++]);
    if (first_ == items_.size()) clear();
  }
  // It gives back the heap, which a small_vector cannot do without losing its own room.
  void clear() {
    std::destroy_at(&items_);
    std::construct_at(&items_);
    first_ = 0;
  }

 private:
  boost::container::small_vector<T, kInline> items_;
  std::size_t first_ = 0;
};

}  // namespace plasmid
