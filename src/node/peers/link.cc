#include "node/peers/link.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "os/process.h"
#include "os/tcp.h"

namespace plasmid {
namespace {

// After this much the node turns to other links, and sends the grants that keep this one busy.
constexpr std::uint64_t kMostReadAtOnce = kMiB;
constexpr std::uint64_t kBulkRead = 32 * kKiB;
// A link that reads this much at once gets a receive buffer that holds all that was granted. With a
// smaller one the rest is sent only as this thread reads, and over loopback this thread pays for
// the sending.
constexpr std::uint64_t kFastRead = 256 * kKiB;
constexpr int kUsualLargestWindow = 8 * kMiB;
// Other threads may queue pieces as fast as one sends them, and it has links of its own to read.
constexpr std::uint64_t kMostWrittenAtOnce = 4 * kMiB;

// Pings and grants for missing objects are answered without credit, so a peer that asks and never
// reads could fill the node. Honest backlogs are smaller: dropping 16 million objects is half this.
constexpr std::size_t kLongestBacklog = 256 * kMiB;

thread_local std::array<std::byte, 64 * kKiB> scratch;

}  // namespace

void Link::attach(os::PolledFd socket, Connection opened) {
  used_at_ = attached_at_ = os::now();
  socket_.fd = std::move(socket);
  descriptor_ = socket_.fd.get();
  socket_.fd.hand_to(*this);
  connection_ = std::move(opened);
  if (is_stripe(peer_)) {
    writer().use_long_frames();
    // No message waits behind a stripe's payload, so its socket may take whole frames.
    const int unsent = kMostWrittenAtOnce;
    setsockopt(descriptor_, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &unsent, sizeof unsent);
  }
  measure_round_trip();
  unanswered_dial_ = connection_->handshake().is_dialer();
  if (!unanswered_dial_) read();  // The dialer's first frame may have come with its Proof.
}

void Link::measure_round_trip() { round_trip_ = os::round_trip(socket_.fd.get()); }

bool Link::is_unacknowledged(Duration silence) const {
  return os::is_unacknowledged(socket_.fd.get(), silence);
}

// While a write is under way or waits, bytes may lie between the writer and the socket.
bool Link::has_delivered_all() const {
  return !awaits_writable_ && !writing_.is_under_way() && os::has_delivered_all(descriptor_);
}

void Link::set_idle_limit(Duration limit) { os::set_idle_limit(socket_.fd.get(), limit); }

bool Link::has_passed_large_packets() const {
  return os::has_passed_large_packets(socket_.fd.get());
}

// Retransmissions would show nothing: TCP also probes a peer that merely delays its
// acknowledgement.
bool Link::take_path_trouble(Duration long_trip) {
  const std::uint32_t before =
      std::exchange(out_of_order_, os::packets_out_of_order(socket_.fd.get()));
  return out_of_order_ != before || os::round_trip(socket_.fd.get()) >= long_trip;
}

void Link::on_ready(bool readable, bool writable) {
  if (writable) {
    awaits_writable_ = false;
    host_.on_writable(*this);
  }
  // The link may have come from a thread that is still reading it.
  if (readable && !reading_.is_under_way()) read();
}

// Each wakeup costs a round under the CoreLock, so a stripe sleeps until its frame is all there.
// The usual link does not, since its every packet shows that a slow peer has not stalled.
void Link::await_rest_of_frame(std::span<const MutableBytes> places, const os::Received& got) {
  if (got.more && low_water_mark_ == 1) return;
  // A record may have partly left the socket.
  ssize_t left =
      -std::max<ssize_t>(got.count, 0) - ssize_t{RecordStream::kLongest + RecordStream::kOverhead};
  // The last place is for the next frame's head.
  for (const MutableBytes place : places.first(places.size() - 1)) left += std::ssize(place);
  const auto mark = static_cast<int>(std::max<ssize_t>(left, 1));
  if (std::exchange(low_water_mark_, mark) != mark) os::set_low_water_mark(descriptor_, mark);
}

void Link::read() {
  const int socket = socket_.fd.get();
  for (std::uint64_t total = 0; total < kMostReadAtOnce || connection_->hides_input();) {
    Channel::SocketRead read(channel_, scratch);
    os::Received got{};
    bool would_block = false;
    const auto receive = [&] {
      got = connection_->receive(socket, read.places(), total < kMostReadAtOnce);
      would_block = got.count < 0 && os::would_block();
      if (got.count > 0) read.mark_filled(got.count);
      if (is_stripe(peer_)) await_rest_of_frame(read.places(), got);
    };
    if (!reading_.run(threads_.core_lock(), receive) || would_block) return;
    used_at_ = threads_.core_lock().held_since();
    unanswered_dial_ = false;
    if (got.count > 0 && answered_at_ == Time::min() && !was_accepted()) answered_at_ = used_at_;
    if (got.count <= 0 || !channel_.report(read)) return host_.on_broken(*this);
    threads_.note_moved(socket_, got.count, 0, reading_.took());
    total += got.count;
    if (total >= kBulkRead) socket_.fd.note_bulk(got.count);
    if (total >= kFastRead && !std::exchange(is_widened_, true)) {
      os::widen_receive_buffer(socket, kUsualLargestWindow);
      low_water_mark_ = 1;
    }
    if (!got.more) return;
  }
}

// A frame takes a system call for each large piece, and the lock is not needed between them.
ssize_t Link::send_frame(const wire::FrameWriter::Unsent& frame) {
  auto [head, payload] = frame;
  for (ssize_t total = 0;;) {
    const ssize_t count = connection_->send(descriptor_, head, payload, store_);
    if (count <= 0) return count == 0 || os::would_block() ? total : -1;
    total += count;
    ssize_t beyond = count - std::ssize(std::exchange(head, {}));
    for (; beyond > 0; payload = payload.subspan(1))
      beyond -= static_cast<ssize_t>(payload.front().length);
    if (beyond < 0 || payload.empty()) return total;
  }
}

void Link::write() {
  used_at_ = os::now();
  // The thread that is writing goes on to what has been queued since.
  if (writing_.is_under_way()) return socket_.fd.watch(true, false);
  const int socket = socket_.fd.get();
  if (!connection_->finish_handshake(socket, writer().backlog() > 0)) return host_.on_broken(*this);
  for (std::uint64_t total = 0; !awaits_writable_;) {
    const auto unsent = writer().unsent();
    if (unsent.empty()) break;
    ssize_t count = 0;
    if (!writing_.run(threads_.core_lock(), [&] { count = send_frame(unsent); })) return;
    if (count < 0) return host_.on_broken(*this);
    channel_.mark_sent(count);
    threads_.note_moved(socket_, 0, count, writing_.took());
    total += count;
    awaits_writable_ = count == 0 || total >= kMostWrittenAtOnce;
  }
  socket_.fd.watch(true, awaits_writable_);
  if (writer().backlog() >= kLongestBacklog) host_.on_broken(*this);
}

}  // namespace plasmid
