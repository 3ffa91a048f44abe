// Moves bytes between one peer's socket and that peer's Channel. Messages can be queued before
// there is a socket. Reading and writing release the CoreLock, so another thread may destroy the
// link in the middle of either.
#pragma once

#include <optional>

#include "core/channel.h"
#include "node/peers/connection.h"
#include "node/threads/io_threads.h"
#include "os/store_file.h"

namespace plasmid {

class Link final : public ListHook<Link>, private os::Poller::Handler {
 public:
  class Host {
   public:
    virtual void on_broken(Link& link) = 0;  // Destroys it.
    virtual void on_writable(Link& link) = 0;

   protected:
    ~Host() = default;
  };

  Link(Host& host, IoThreads& threads, Core& core, PeerId peer, const os::StoreFile& store)
      : host_(host),
        threads_(threads),
        peer_(peer),
        store_(store),
        channel_(core, peer, store.bytes()) {}

  PeerId peer() const { return peer_; }
  wire::FrameWriter& writer() { return channel_.writer(); }

  void attach(os::PolledFd socket, Connection opened);
  Time attached_at() const { return attached_at_; }
  bool is_attached() const { return static_cast<bool>(socket_.fd); }
  bool was_accepted() const { return is_attached() && !connection_->handshake().is_dialer(); }
  // When the peer's first bytes came on a connection that this node dialed. Time::min() until then.
  Time answered_at() const { return answered_at_; }
  // Of the secret that the peer has proved. REQUIRES: is_attached()
  const wire::Key& key() const { return connection_->handshake().key(); }
  // See Handshake::peer_term(). REQUIRES: is_attached()
  std::uint32_t term() const { return connection_->handshake().peer_term(); }
  // The peer's newest. REQUIRES: is_attached()
  std::uint16_t protocol() const { return connection_->handshake().peer_version(); }

  // This node dialed, and has yet to see the peer use the connection. True only once.
  bool take_unanswered_dial() { return std::exchange(unanswered_dial_, false); }

  // As TCP saw it when the socket was attached, or when it was last measured.
  Duration round_trip() const { return round_trip_; }
  void measure_round_trip();
  // See os::is_unacknowledged(). REQUIRES: is_attached()
  bool is_unacknowledged(Duration silence) const;
  bool has_delivered_all() const;       // REQUIRES: is_attached()
  void set_idle_limit(Duration limit);  // REQUIRES: is_attached()
  // See os::has_passed_large_packets(). REQUIRES: is_attached()
  bool has_passed_large_packets() const;
  // See Links::take_path_trouble(). REQUIRES: is_attached()
  bool take_path_trouble(Duration long_trip);

  // When it last read or wrote.
  Time used_at() const { return used_at_; }

  // Sends as much as the socket takes. The link also counts as broken if the peer has stopped
  // reading.
  void write();
  void finish_reading() { reading_.wait(); }

 private:
  void on_ready(bool readable, bool writable) override;
  void read();
  // These two are UnlockedIo's work. The second gives -1 if the connection has broken.
  void await_rest_of_frame(std::span<const MutableBytes> places, const os::Received& got);
  ssize_t send_frame(const wire::FrameWriter::Unsent& frame);

  Host& host_;
  IoThreads& threads_;
  PeerId peer_;
  const os::StoreFile& store_;
  Channel channel_;
  IoThreads::Socket socket_;
  std::optional<Connection> connection_;
  Time attached_at_;
  Time answered_at_ = Time::min();
  Time used_at_;
  Duration round_trip_{};
  std::uint32_t out_of_order_ = 0;  // At the last take_path_trouble().
  int low_water_mark_ = 1;
  int descriptor_ = -1;  // Of `socket_`, for use without the lock.
  bool unanswered_dial_ = false;
  bool is_widened_ = false;
  bool awaits_writable_ = false;
  // Last, so that they end before anything that they use.
  UnlockedIo reading_;
  UnlockedIo writing_;
};

}  // namespace plasmid
