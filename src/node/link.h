#pragma once

#include "node/channel.h"
#include "os/poller.h"
#include "os/store_file.h"

namespace plasmid {

// Moves bytes between one peer's socket and its Channel. Messages can be queued before there is a
// socket.
class Link final : public ListHook<Link>, private os::Poller::Handler {
 public:
  class Host {
   public:
    virtual void on_broken(Link& link) = 0;  // Destroys it.
    virtual void on_writable(Link& link) = 0;

   protected:
    ~Host() = default;
  };

  Link(Host& host, Core& core, PeerId peer, const os::StoreFile& store, MutableBytes scratch)
      : host_(host), peer_(peer), store_(store), channel_(core, peer, store.bytes(), scratch) {}

  PeerId peer() const { return peer_; }
  wire::FrameWriter& writer() { return channel_.writer(); }

  // `proof` is empty if the peer dialed.
  void attach(os::PolledFd socket, Buffer proof);
  bool is_attached() const { return static_cast<bool>(socket_); }

  // This node dialed, and has yet to see the peer use the connection. True only once.
  bool take_unanswered_dial() { return std::exchange(unanswered_dial_, false); }

  // Has it read or written since the last call?
  bool take_activity() { return std::exchange(active_, false); }

  // Sends what the socket takes. False if it is broken, or the peer has stopped reading.
  bool write();

 private:
  void on_ready(bool readable, bool writable) override;
  bool read();

  Host& host_;
  PeerId peer_;
  const os::StoreFile& store_;
  Channel channel_;
  os::PolledFd socket_;
  Buffer proof_;
  bool unanswered_dial_ = false;
  bool active_ = true;
  bool socket_full_ = false;
};

}  // namespace plasmid
