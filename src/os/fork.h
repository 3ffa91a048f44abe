// What a library needs to survive fork(): a say in what the child inherits, and a way to learn when
// the child has let go of it.
#pragma once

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

// Each child that is forked while the token is offered holds it, until it drops it, runs another
// program or ends, and its own children inherit it. The token is a mapping, because a daemon closes
// descriptors that it does not know.
class ForkToken {
 public:
  // Offers the token. If the process lacks the means, it is not valid and counts as held for ever.
  ForkToken();

  bool is_valid() const { return static_cast<bool>(file_); }
  void withdraw() { mapping_ = {}; }
  // REQUIRES: it has been withdrawn.
  bool is_held() const;
  // For a child, which holds the token by the mapping alone.
  void close_descriptor() { file_ = {}; }

 private:
  Fd file_;
  Mapping mapping_;
};

}  // namespace plasmid::os
