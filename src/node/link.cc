#include "node/link.h"

#include <sys/socket.h>

#include "os/tcp.h"

namespace plasmid {
namespace {

// After this much the node turns to other links, and sends the grants that keep this one busy.
constexpr std::uint64_t kMostReadAtOnce = kMiB;

// Pings and grants for missing objects are answered without credit, so a peer that asks and never
// reads could fill the node. Honest backlogs are smaller: dropping 16 million objects is half this.
constexpr std::size_t kLongestBacklog = 256 * kMiB;

}  // namespace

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
  while (!socket_full_) {
    const auto unsent = writer().unsent();
    if (unsent.empty()) break;
    const ssize_t count = os::send_from(socket_.get(), unsent.head, unsent.payload, store_);
    if (count < 0 && !os::would_block()) return false;
    socket_full_ = count <= 0;
    if (count > 0) writer().mark_sent(count);
  }
  socket_.watch(true, socket_full_);
  return writer().backlog() < kLongestBacklog;
}

}  // namespace plasmid
