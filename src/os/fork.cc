#include "os/fork.h"

#include <pthread.h>
#include <sys/mman.h>

#include <mutex>

#include "base/containers.h"

namespace plasmid::os {
namespace {

struct Observers {
  std::mutex mutex;
  Set<ForkObserver*> all;
};

// Never destroyed, since other threads may still use it while the process exits.
Observers& observers() {
  static auto* const the_observers = new Observers;
  return *the_observers;
}

void before_fork() {
  observers().mutex.lock();
  for (ForkObserver* observer : observers().all) observer->before_fork();
}

void after_fork_in_parent() {
  for (ForkObserver* observer : observers().all) observer->after_fork_in_parent();
  observers().mutex.unlock();
}

void after_fork_in_child() {
  for (ForkObserver* observer : observers().all) observer->after_fork_in_child();
  observers().mutex.unlock();
}

}  // namespace

ForkSubscription::ForkSubscription(ForkObserver& observer) : observer_(observer) {
  static std::once_flag once;
  std::call_once(once, pthread_atfork, before_fork, after_fork_in_parent, after_fork_in_child);
  const std::lock_guard lock(observers().mutex);
  observers().all.insert(&observer_);
}

ForkSubscription::~ForkSubscription() {
  const std::lock_guard lock(observers().mutex);
  observers().all.erase(&observer_);
}

ForkToken::ForkToken() : file_(memfd_create("plasmid-fork", MFD_CLOEXEC | MFD_ALLOW_SEALING)) {
  Result<Mapping> mapping = Mapping::map(file_.get(), {0, 1}, Mapping::Access::kWrite);
  if (mapping && madvise(mapping->bytes().data(), mapping->bytes().size(), MADV_DOFORK) == 0) {
    mapping_ = std::move(*mapping);
  } else {
    file_ = {};
  }
}

// The kernel refuses this seal for as long as any process has a writable mapping of the file.
bool ForkToken::is_held() const { return fcntl(file_.get(), F_ADD_SEALS, F_SEAL_WRITE) != 0; }

}  // namespace plasmid::os
