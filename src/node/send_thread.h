// Writes large frames to their sockets, so that a node with a fast link is not held to one core.
//
// Sending is the half of the work that needs no fence: the pages are pinned until the peer has
// acknowledged them, and if a reset unpins them sooner, they go to a connection that is dead.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/list.h"
#include "os/poller.h"
#include "os/store_file.h"
#include "wire/frame_writer.h"

namespace plasmid {

// Sends as much of `frame` as the socket takes. Returns the errno that stopped it, or zero.
int send_frame(int socket, wire::FrameWriter::Unsent& frame, const os::StoreFile& store);

// All calls are for the node's own thread.
class SendThread final : private os::Poller::Handler {
 public:
  // The socket and the frame are the thread's until on_sent() or recall().
  class Job : public ListHook<Job> {
   public:
    // `error` is the errno that stopped it, or zero if all of the frame was sent.
    virtual void on_sent(int error) = 0;

   protected:
    ~Job() = default;

   private:
    friend class SendThread;
    int socket_ = -1;
    wire::FrameWriter::Unsent* frame_ = nullptr;
    int error_ = 0;
  };

  SendThread(os::Poller& poller, const os::StoreFile& store);
  ~SendThread();

  void lend(Job& job, int socket, wire::FrameWriter::Unsent& frame);
  // Takes a job back unreported. It may wait for one write, which never blocks.
  void recall(Job& job);

 private:
  void on_ready(bool /*readable*/, bool /*writable*/) override;
  void work();

  const os::StoreFile& store_;
  os::PolledFd done_signal_;
  std::mutex mutex_;
  std::condition_variable changed_;
  List<Job> waiting_;
  const Job* running_ = nullptr;
  List<Job> done_;
  bool stopping_ = false;
  std::thread thread_;  // Started by the first job: most nodes never need it.
};

}  // namespace plasmid
