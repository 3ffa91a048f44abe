#include "os/fork.h"

#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>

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

long faults_of_this_thread() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt + usage.ru_majflt;
}

bool faults_when_written(const Mapping& page) {
  const long before = faults_of_this_thread();
  *static_cast<volatile std::byte*>(page.bytes().data()) = std::byte{1};
  return faults_of_this_thread() != before;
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

// In a huge page, a write to other data would take the fault.
ForkAlarm::ForkAlarm() {
  Result<Mapping> page = Mapping::scratch(1);
  if (!page) return;
  const MutableBytes bytes = page->bytes();
  madvise(bytes.data(), bytes.size(), MADV_NOHUGEPAGE);
  if (madvise(bytes.data(), bytes.size(), MADV_DOFORK) == 0 && faults_when_written(*page)) {
    page_ = std::move(*page);
  }
}

bool ForkAlarm::has_rung() { return page_.bytes().empty() || faults_when_written(page_); }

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
