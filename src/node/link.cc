#include "node/link.h"

#include <sys/socket.h>

#include "os/tcp.h"

namespace plasmid {
namespace {

// After this much the node turns to other links, and sends the grants that keep this one busy.
constexpr std::uint64_t kMostReadAtOnce = kMiB;

}  // namespace

Link::~Link() {
  if (lent_) send_thread_.recall(*this);
}

void Link::attach(os::PolledFd socket, Buffer proof) {
  socket_ = std::move(socket);
  socket_.hand_to(*this);
  proof_ = std::move(proof);
  unanswered_dial_ = !proof_.empty();
}

void Link::on_ready(bool readable, bool writable) {
  if (writable) {
    socket_full_ = false;
    host_.on_writable(*this);
  }
  if (readable && !read()) host_.on_broken(*this);
}

void Link::on_sent(int error) {
  lent_ = false;
  socket_full_ = error == EAGAIN;
  if (error != 0 && !socket_full_) return host_.on_broken(*this);
  host_.on_writable(*this);
}

bool Link::read() {
  wire::FrameReader::Places places;
  for (std::uint64_t total = 0; total < kMostReadAtOnce;) {
    channel_.next_places(places);
    const auto [count, more] = os::receive_into(socket_.get(), {places.data(), places.size()});
    if (count <= 0) return count < 0 && os::would_block();
    active_ = true;
    unanswered_dial_ = false;
    if (!channel_.mark_filled(count)) return false;
    if (!more) break;
    total += count;
  }
  return true;
}

bool Link::write() {
  active_ = true;
  if (!proof_.empty()) {
    // A new socket has room for this much, and the first frame can share its packet.
    const int flags = MSG_NOSIGNAL | (writer().unsent().empty() ? 0 : MSG_MORE);
    if (send(socket_.get(), proof_.data(), proof_.size(), flags) != std::ssize(proof_))
      return false;
    proof_ = Buffer();
  }
  while (!socket_full_ && !lent_ && !writer().unsent().empty()) {
    auto& frame = writer().unsent();
    if (frame.payload_size() >= 200 * kKiB) {
      lent_ = true;
      send_thread_.lend(*this, socket_.get(), frame);
    } else if (const int error = send_frame(socket_.get(), frame, store_); error != 0) {
      if (error != EAGAIN) return false;
      socket_full_ = true;
    }
  }
  socket_.watch(true, socket_full_);
  return true;
}

}  // namespace plasmid
