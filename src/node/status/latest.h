// A value that takes work to make, and that any number of threads may ask for at any rate. They
// share the last value while it is recent. Otherwise they all wait for one new value. So asking
// more often cannot make the node work harder.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "os/process.h"

namespace plasmid::status {

template <class T>
class Latest {
 public:
  using Pointer = std::shared_ptr<const T>;
  // Called at once, or by put(). It is given null if `most_waiting` are waiting already.
  using Reader = std::function<void(Pointer)>;

  // `order` must lead to a put().
  Latest(Duration good_for, std::function<void()> order)
      : good_for_(good_for), order_(std::move(order)) {}

  void get(std::size_t most_waiting, Reader reader) {
    std::unique_lock lock(mutex_);
    if (os::now() >= good_until_ && waiting_.size() < most_waiting) {
      waiting_.push_back(std::move(reader));
      if (waiting_.size() == 1) order_();
      return;
    }
    Pointer value = waiting_.empty() ? value_ : nullptr;
    lock.unlock();
    reader(std::move(value));
  }

  void put(const Pointer& value) {
    std::unique_lock lock(mutex_);
    value_ = value;
    good_until_ = os::now() + good_for_;
    const std::vector<Reader> readers = std::exchange(waiting_, {});
    lock.unlock();
    for (const Reader& reader : readers) reader(value);
  }

 private:
  const Duration good_for_;
  const std::function<void()> order_;
  std::mutex mutex_;
  Pointer value_;
  Time good_until_ = Time::min();
  std::vector<Reader> waiting_;
};

}  // namespace plasmid::status
