#include "node/peers/record_stream.h"

#include <sys/socket.h>

#include "base/units.h"

namespace plasmid {
namespace {

constexpr std::size_t kBatchBytes = 256 * kKiB;
constexpr std::size_t kBatchRoom = kBatchBytes + RecordStream::kLongest + RecordStream::kOverhead;
// A shorter part is copied, to share a record with its neighbours.
constexpr std::size_t kLeastForOwnRecord = 2 * kKiB;

struct RecordHeader {
  static RecordHeader of(std::size_t length) {
    return {static_cast<std::uint16_t>(length), static_cast<std::uint16_t>(~length)};
  }
  bool is_sound() const {
    return length > 0 && length <= RecordStream::kLongest && complement == of(length).complement;
  }

  std::uint16_t length;  // The tag covers it, as GCM's covers any length.
  // So that accidental damage does not leave the reader waiting for bytes that never come.
  std::uint16_t complement;
};
static_assert(sizeof(RecordHeader) + secure::kTagBytes == RecordStream::kOverhead);

// For both directions, so that a round of reading and answering touches little of the cache.
std::unique_ptr<std::byte[]>& thread_batch() {
  thread_local std::unique_ptr<std::byte[]> batch;
  return batch;
}

std::unique_ptr<std::byte[]>& made_thread_batch() {
  if (!thread_batch()) thread_batch() = std::make_unique_for_overwrite<std::byte[]>(kBatchRoom);
  return thread_batch();
}

// Into the second cache. The cipher's own loads are too far apart to overlap their waits for
// memory.
void prefetch(Bytes bytes) {
  for (std::size_t at = 0; at < bytes.size(); at += 64) __builtin_prefetch(&bytes[at], 0, 2);
}

// Cuts a frame into the plaintexts of records.
class Plaintexts {
 public:
  Plaintexts(Bytes head, std::span<const Extent> payload, Bytes memory)
      : part_(head), payload_(payload), memory_(memory) {
    skip(0);
  }

  // What is left of the head or of the present extent. Empty at the frame's end.
  Bytes part() const { return part_; }

  // Gives bytes of the frame where they are, or short parts gathered at the start of `room`.
  Bytes take(MutableBytes room) {
    if (part_.size() >= kLeastForOwnRecord || payload_.empty()) {
      const Bytes taken = part_.first(std::min(part_.size(), room.size()));
      skip(taken.size());
      prefetch(taken);
      return taken;
    }
    std::size_t size = 0;
    while (!part_.empty() && part_.size() < kLeastForOwnRecord &&
           part_.size() <= room.size() - size) {
      copy_bytes(part_, room.subspan(size));
      size += part_.size();
      skip(part_.size());
    }
    return room.first(size);
  }

 private:
  void skip(std::size_t count) {
    for (part_ = part_.subspan(count); part_.empty() && !payload_.empty();) {
      part_ = payload_.front().of(memory_);
      payload_ = payload_.subspan(1);
    }
  }

  Bytes part_;
  std::span<const Extent> payload_;
  Bytes memory_;
};

}  // namespace

// A damaged header counts, so that it is found out at once.
bool RecordStream::has_record() const {
  if (unopened_.size() < sizeof(RecordHeader)) return false;
  const auto header = load<RecordHeader>(unopened_);
  return !header.is_sound() || unopened_.size() >= header.length + kOverhead;
}

// Opens a record straight into `place` if it fits, and otherwise where it lies.
bool RecordStream::open_record(secure::Cipher& cipher, MutableBytes place) {
  const auto header = load<RecordHeader>(unopened_);
  if (!header.is_sound()) return false;
  const MutableBytes sealed = unopened_.subspan(sizeof header, header.length + secure::kTagBytes);
  const MutableBytes plain = (header.length <= place.size() ? place : sealed).first(header.length);
  if (!cipher.open(sealed, plain)) {
    std::ranges::fill(plain, std::byte{0});
    return false;
  }
  opened_ = plain;
  unopened_ = unopened_.subspan(header.length + kOverhead);
  return true;
}

// REQUIRES: !hides_input()
ssize_t RecordStream::read_batch(int socket) {
  if (!batch_) batch_ = std::move(made_thread_batch());
  const MutableBytes batch(batch_.get(), kBatchRoom);
  copy_bytes(unopened_, batch);
  const std::array room{batch.subspan(unopened_.size())};
  const os::Received got = os::receive_into(socket, room);
  unopened_ = batch.first(unopened_.size() + std::max<ssize_t>(got.count, 0));
  socket_has_more_ = got.more;
  return got.count;
}

// The end of a connection stays readable, so what came before it can be reported first.
ssize_t RecordStream::deliver(int socket, std::span<const MutableBytes> places, bool may_read) {
  secure::Cipher cipher(session_.receiving);
  socket_has_more_ |= !hides_input();  // Only the socket can tell.
  ssize_t total = 0;
  for (MutableBytes place : places) {
    while (!place.empty()) {
      while (!hides_input()) {
        errno = EAGAIN;
        const ssize_t count = may_read && socket_has_more_ ? read_batch(socket) : -1;
        if (count <= 0) return total > 0 ? total : count;
      }
      if (opened_.empty() && !open_record(cipher, place)) {
        has_failed_ = true;
        return -1;
      }
      const Bytes taken = opened_.first(std::min(opened_.size(), place.size()));
      if (taken.data() != place.data()) copy_bytes(taken, place);
      opened_ = opened_.subspan(taken.size());
      place = place.subspan(taken.size());
      total += std::ssize(taken);
    }
  }
  return total;
}

os::Received RecordStream::receive(int socket, std::span<const MutableBytes> places,
                                   bool may_read) {
  const ssize_t count = has_failed_ ? -1 : deliver(socket, places, may_read);
  const int error = has_failed_ ? EBADMSG : errno;
  if (batch_ && !hides_input()) {
    unopened_ = partial_ = Buffer(unopened_.begin(), unopened_.end());
    thread_batch() = std::move(batch_);
  }
  errno = error;
  return {count, count > 0 && (socket_has_more_ || hides_input())};
}

bool RecordStream::send_unsent(int socket) {
  const Bytes rest = Bytes(unsent_).subspan(unsent_from_);
  const ssize_t count = ::send(socket, rest.data(), rest.size(), MSG_NOSIGNAL);
  if (count < 0) return false;
  unsent_from_ += count;
  errno = EAGAIN;
  if (unsent_from_ < unsent_.size()) return false;
  unsent_ = Buffer();
  unsent_from_ = 0;
  return true;
}

// A batch counts as sent only once the socket has taken all of it.
ssize_t RecordStream::send(int socket, Bytes head, std::span<const Extent> payload, Bytes memory) {
  if (!unsent_.empty())
    return send_unsent(socket) ? static_cast<ssize_t>(std::exchange(sealed_, 0)) : -1;
  const MutableBytes batch(made_thread_batch().get(), kBatchRoom);
  secure::Cipher cipher(session_.sending);
  Plaintexts frame(head, payload, memory);
  std::size_t size = 0;
  // If it can, a batch ends where an extent does, and the caller then needs no lock to go on.
  while (!frame.part().empty() &&
         (size < kBatchBytes / 2 || size + frame.part().size() <= kBatchBytes)) {
    const MutableBytes room = batch.subspan(size + sizeof(RecordHeader));
    const Bytes plain = frame.take(room.first(kLongest));
    copy_bytes(bytes_of(RecordHeader::of(plain.size())), batch.subspan(size));
    cipher.seal(plain, room.first(plain.size() + secure::kTagBytes));
    size += plain.size() + kOverhead;
    sealed_ += plain.size();
  }
  const int flags = MSG_NOSIGNAL | (frame.part().empty() ? 0 : MSG_MORE);
  const ssize_t count = ::send(socket, batch.data(), size, flags);
  if (count == static_cast<ssize_t>(size)) return static_cast<ssize_t>(std::exchange(sealed_, 0));
  const int error = count < 0 ? errno : EAGAIN;
  extend(unsent_, batch.first(size).subspan(std::max<ssize_t>(count, 0)));
  errno = error;
  return -1;
}

}  // namespace plasmid
