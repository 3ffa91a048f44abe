// Threads that make a node's sends for it while it pushes small objects to many peers. Each such
// send wakes another process, or goes through the whole network stack, and together they would take
// over half of the one thread that decides. See journal/one-driver.md.
//
// They never touch the Core or its lock. A frame is lent to one, and its count comes back as an
// event. That pays only for many frames at a time: one link's stream is better left to IoThreads.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "node/job_thread.h"

namespace plasmid {

class SendThreads {
 public:
  using Send = std::function<ssize_t()>;  // It must not block.
  using OnSent = std::function<void(ssize_t count)>;

  // One link's turn with the threads. Once it is destroyed, neither function runs any more.
  class Loan {
   public:
    Loan() = default;
    Loan(const Loan&) = delete;
    Loan& operator=(const Loan&) = delete;
    ~Loan();

    bool is_under_way() const { return terms_ != nullptr; }

   private:
    friend class SendThreads;

    struct Terms {
      Send send;
      OnSent on_sent;
      std::mutex sending{};
      bool is_void = false;
    };

    std::shared_ptr<Terms> terms_;
  };

  // `threads` is --threads: with one they are never used, and with more, however idle the node is.
  SendThreads(os::Poller& poller, std::size_t threads);

  // False unless the node keeps a core busy, and they can be had. On a machine that has none to
  // spare they would only add wakings.
  bool start_if_useful(Time now);
  // Unless one has a frame.
  void stop();

  // `on_sent` may destroy the loan. REQUIRES: they have started, and the loan is not under way.
  void lend(Loan& loan, Send send, OnSent on_sent);

 private:
  bool are_fixed_;
  std::vector<std::unique_ptr<JobThread>> threads_;
  std::size_t lent_ = 0;
  std::size_t returned_ = 0;
  Time sampled_at_;
  Duration sampled_cpu_time_{};
  bool is_busy_ = false;
};

}  // namespace plasmid
