// The io_uring rival: all links' reads in one system call, and all their writes in another.
#include <deque>

#include "node/link.h"
#include "os/ring.h"

namespace plasmid {
namespace {

constexpr std::size_t kMostInBatch = 64;

struct Call {
  explicit Call(Link& on) : link(on) {}

  void add(Bytes part) { parts.push_back({const_cast<std::byte*>(part.data()), part.size()}); }
  msghdr* finish() {
    message = {.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    return &message;
  }

  Link& link;
  boost::container::static_vector<iovec, wire::kMostPiecesInFrame + 1> parts;
  msghdr message{};
  std::optional<Channel::Read> read;
};

os::Ring& ring() {
  static os::Ring ring;
  return ring;
}

}  // namespace

List<Link, Link::Readable> Link::to_read_;
List<Link, Link::Writable> Link::to_write_;

void Link::read_all() {
  static Buffer scratch(64 * kKiB);
  constexpr int kMostRounds = 16;
  for (int round = 0; !to_read_.empty(); ++round) {
    std::deque<Call> calls;
    while (!to_read_.empty() && calls.size() < kMostInBatch) {
      Call& call = calls.emplace_back(take_front(to_read_));
      for (const Bytes place : call.read.emplace(call.link.channel_, scratch).places())
        call.add(place);
      io_uring_prep_recvmsg(ring().next(calls.size() - 1), call.link.post_.socket.get(),
                            call.finish(), MSG_DONTWAIT);
    }
    const std::vector<int> counts = ring().run(calls.size());
    for (std::size_t i = 0; i < calls.size(); ++i) {
      if (counts[i] > 0) calls[i].read->mark_filled(counts[i]);
    }
    for (std::size_t i = 0; i < calls.size(); ++i) {
      Link& link = calls[i].link;
      if (counts[i] == -EAGAIN) continue;
      link.active_ = true;
      link.unanswered_dial_ = false;
      std::size_t room = 0;
      for (const iovec& part : calls[i].parts) room += part.iov_len;
      if (counts[i] <= 0 || !link.channel_.report(*calls[i].read)) {
        link.host_.on_broken(link);
      } else if (std::cmp_equal(counts[i], room) && round < kMostRounds) {
        to_read_.push_back(link);
      }
    }
  }
}

// The ring has no sendfile but on threads of its own, so the kernel copies.
void Link::write_all() {
  while (!to_write_.empty()) {
    std::deque<Call> calls;
    while (!to_write_.empty() && calls.size() < kMostInBatch) {
      Link& link = take_front(to_write_);
      const auto unsent = link.writer().unsent();
      if (link.awaits_writable_ || unsent.empty()) {
        link.post_.socket.watch(true, link.awaits_writable_);
        continue;
      }
      Call& call = calls.emplace_back(link);
      call.add(unsent.head);
      for (const Extent& extent : unsent.payload) call.add(extent.of(link.store_.bytes()));
      io_uring_prep_sendmsg(ring().next(calls.size() - 1), link.post_.socket.get(), call.finish(),
                            MSG_DONTWAIT | MSG_NOSIGNAL);
    }
    if (calls.empty()) return;
    const std::vector<int> counts = ring().run(calls.size());
    for (std::size_t i = 0; i < calls.size(); ++i) {
      Link& link = calls[i].link;
      if (counts[i] < 0 && counts[i] != -EAGAIN) {
        link.host_.on_broken(link);
        continue;
      }
      link.awaits_writable_ = counts[i] <= 0;
      if (counts[i] > 0) link.writer().mark_sent(counts[i]);
      to_write_.push_back(link);
    }
  }
}

}  // namespace plasmid
