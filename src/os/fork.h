// What a library needs to survive fork(): a say in what the child inherits, and a way to learn when
// the child has let go of it.
#pragma once

#include <memory>
#include <optional>

#include "os/fd.h"
#include "os/mapping.h"

namespace plasmid::os {

// Called on the thread that forks. Between the first call and either of the others, no other
// thread forks, and no observer is added or removed.
class ForkObserver {
 public:
  virtual void before_fork() = 0;
  virtual void after_fork_in_parent() = 0;
  virtual void after_fork_in_child() = 0;

 protected:
  ~ForkObserver() = default;
};

// Has `observer` called at every fork, for as long as this lives.
class ForkSubscription {
 public:
  explicit ForkSubscription(ForkObserver& observer);
  ForkSubscription(const ForkSubscription&) = delete;
  ForkSubscription& operator=(const ForkSubscription&) = delete;
  ~ForkSubscription();

 private:
  ForkObserver& observer_;
};

// Tells of forks that run no handlers, such as _Fork() and a bare clone(). Any fork write-protects
// the parent's private pages, so the next write to one of them is counted as a page fault.
class ForkAlarm {
 public:
  ForkAlarm();

  // True if the process has forked since the last call, and now and then if it has not.
  bool has_rung();

 private:
  Mapping page_;  // Empty if faults cannot be counted. The alarm then always rings.
};

// A page of System V shared memory. The kernel counts the processes that have it, and that count
// can be read without a descriptor. It goes with the last of them.
class CountedPage {
 public:
  // Null if the system refuses.
  static std::unique_ptr<CountedPage> create();
  CountedPage(int id, ino_t ipc_namespace, void* address)
      : id_(id), ipc_namespace_(ipc_namespace), address_(address) {}
  CountedPage(const CountedPage&) = delete;
  CountedPage& operator=(const CountedPage&) = delete;
  ~CountedPage();

  void keep_from_later_children();
  // True also if that cannot be told.
  bool is_shared() const;

 private:
  int id_;
  ino_t ipc_namespace_;  // In any other, the id means another page.
  void* address_;
  std::optional<pid_t> kept_by_;
};

// Each child that is forked while the token is offered holds it, until it drops it, runs another
// program or ends, and its own children inherit it. The token is a mapping, because a daemon closes
// descriptors that it does not know.
class ForkToken {
 public:
  // Offers the token. If the process lacks the means, it is not valid and counts as held for ever.
  ForkToken();

  bool is_valid() const { return file_ || page_; }
  void withdraw();
  // REQUIRES: it has been withdrawn.
  bool is_held() const;
  // For a child, which holds the token by the mapping alone.
  void close_descriptor() { file_ = {}; }

 private:
  Fd file_;
  Mapping mapping_;
  // In place of both, with no descriptor to spare. A machine has only a few thousand of these.
  std::unique_ptr<CountedPage> page_;
};

}  // namespace plasmid::os
