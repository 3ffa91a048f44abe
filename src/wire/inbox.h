#pragma once

#include <algorithm>
#include <cstddef>

#include "base/bytes.h"
#include "wire/codec.h"

namespace plasmid::wire {

// Cuts the stream between a worker and its node into messages. It grows with the bytes that have
// arrived, never with what a length claims.
class Inbox {
 public:
  explicit Inbox(std::size_t largest_message) : largest_message_(largest_message) {}

  // Where the next bytes go. Never empty.
  MutableBytes room() {
    if (filled_ == buffer_.size()) buffer_.resize(std::max(kUsualSize, 2 * filled_));
    return MutableBytes(buffer_).subspan(filled_);
  }

  bool has_part_of_message() const { return filled_ > 0; }

  // Takes `count` bytes written to room(), and hands over each message that is now whole. False
  // if `handle` refuses one, or one is too large; the Inbox is then of no further use.
  template <class Handle>
  bool receive(std::size_t count, Handle handle) {
    Bytes unread = Bytes(buffer_).first(filled_ + count);
    while (auto message = take_message(unread)) {
      if (!handle(*message)) return false;
    }
    if (unread.size() >= sizeof(Prefix) && load<Prefix>(unread).length > largest_message_) {
      return false;
    }
    filled_ = unread.size();
    if (unread.data() != buffer_.data()) copy_bytes(unread, buffer_);
    if (filled_ == 0 && buffer_.size() > kLargestKept) buffer_ = Buffer();
    return true;
  }

 private:
  static constexpr std::size_t kUsualSize = 16384;
  static constexpr std::size_t kLargestKept = 16 * kUsualSize;

  std::size_t largest_message_;
  Buffer buffer_;
  std::size_t filled_ = 0;
};

}  // namespace plasmid::wire
