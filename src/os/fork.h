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

// A child holds a token until it drops it, runs another program or ends, and its own children
// inherit it. The token is a mapping, because a daemon closes descriptors that it does not know.
class ForkToken {
 public:
  // Made before the fork. If the process lacks the means, the token counts as held for ever.
  ForkToken();

  // After the fork, the child keeps this mapping and the parent drops it.
  Mapping take_mapping() { return std::move(mapping_); }
  bool is_held() const;

 private:
  Fd file_;
  Mapping mapping_;
};

}  // namespace plasmid::os
