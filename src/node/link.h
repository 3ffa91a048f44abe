#pragma once

#include "node/channel.h"
#include "node/crew.h"
#include "os/store_file.h"

namespace plasmid {

// Moves bytes between one peer's socket and its Channel. Messages can be queued before there is a
// socket. Reading and writing put the baton down, and any thread may destroy the link meanwhile.
class Link final : public ListHook<Link>, private os::Poller::Handler {
 public:
  class Host {
   public:
    virtual void on_broken(Link& link) = 0;  // Destroys it.
    virtual void on_writable(Link& link) = 0;

   protected:
    ~Host() = default;
  };

  Link(Host& host, Crew& crew, Core& core, PeerId peer, const os::StoreFile& store)
      : host_(host), crew_(crew), peer_(peer), store_(store), channel_(core, peer, store.bytes()) {}

  PeerId peer() const { return peer_; }
  wire::FrameWriter& writer() { return channel_.writer(); }

  // `proof` is empty if the peer dialed.
  void attach(os::PolledFd socket, Buffer proof);
  bool is_attached() const { return static_cast<bool>(post_.socket); }

  // This node dialed, and has yet to see the peer use the connection. True only once.
  bool take_unanswered_dial() { return std::exchange(unanswered_dial_, false); }

  // Has it read or written since the last call?
  bool take_activity() { return std::exchange(active_, false); }

  // Sends what the socket takes. The link is broken too if the peer has stopped reading.
  void write();
  void finish_reading() { reading_.wait(); }

 private:
  void on_ready(bool readable, bool writable) override;
  void read();
  bool send_proof();

  Host& host_;
  Crew& crew_;
  PeerId peer_;
  const os::StoreFile& store_;
  Channel channel_;
  Crew::Post post_;
  Buffer proof_;
  bool unanswered_dial_ = false;
  bool is_widened_ = false;
  bool active_ = true;
  bool awaits_writable_ = false;
  // Last, so that they end before anything that they use.
  Chore reading_;
  Chore writing_;
};

}  // namespace plasmid
