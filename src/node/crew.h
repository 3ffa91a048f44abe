// The node's threads. There is one until payload keeps it busy without a break. Then more are
// started, and the links that carry the payload are dealt among them.
//
// All run the same loop under the Baton, and differ only in what they poll. So the thread that
// reads a block also checks it, decides what follows and sends that, and no byte or message is
// handed from one thread to another. Lending frames to a thread cost half as much CPU time again.
#pragma once

#include <memory>
#include <thread>
#include <vector>

#include "base/list.h"
#include "node/baton.h"
#include "node/staffing.h"
#include "os/poller.h"

namespace plasmid {

class Crew {
 public:
  // Each is called with the baton, on any of the threads.
  class Host {
   public:
    // Polls for a moment instead of sleeping. Only the first thread does, while it is alone.
    virtual bool linger() = 0;
    virtual Duration time_to_spare() = 0;
    virtual Time deadline() = 0;
    // Dispatches what the poller has found, and acts on it.
    virtual void serve(os::Poller& poller) = 0;

   protected:
    ~Host() = default;
  };

  struct Carrying;

  // A socket that any thread may be given to poll. It starts with the first.
  struct Post : ListHook<Post>, ListHook<Carrying> {
    os::PolledFd socket;
    std::uint64_t bytes = 0;  // Since the last review.
    std::size_t thread = 0;
  };

  // The first thread is the caller of run(). If `threads` is not zero, there are always so many.
  Crew(Host& host, os::Poller& first, std::size_t threads);

  void run();
  void stop() { stopping_ = true; }

  Baton& baton() { return baton_; }
  void note_moved(Post& post, std::uint64_t bytes);

 private:
  struct Hand {
    explicit Hand(os::Poller& given) : poller(given), sampled(0) {}

    os::Poller& poller;
    pthread_t thread = pthread_self();
    List<Post> posts;  // Those that were ever moved to it.
    Duration sampled;  // Its CPU time at the last review.
  };

  struct Helper final : os::Poller::Handler {
    void on_ready(bool /*readable*/, bool /*writable*/) override { is_dismissed = true; }

    os::Poller poller;
    Hand hand{poller};
    os::PolledFd dismissal;
    bool is_dismissed = false;
    std::jthread thread;
  };

  std::size_t size() const { return helpers_.size() + 1; }
  Hand& hand(std::size_t thread) { return thread == 0 ? first_ : helpers_[thread - 1]->hand; }

  void go_round(os::Poller& poller, Time latest);
  void review(Time now);
  std::vector<double> sample_loads(Time now);
  void deal_posts();
  void move(Post& post, std::size_t thread);
  void hire();
  void dismiss();

  Host& host_;
  const std::size_t fixed_size_;
  Staffing staffing_;
  Baton baton_;
  bool stopping_ = false;
  Hand first_;
  std::vector<std::unique_ptr<Helper>> helpers_;

  List<Post, Carrying> carrying_;
  std::uint64_t bytes_ = 0;
  Time reviewed_at_;
  Time sampled_at_;
};

}  // namespace plasmid
