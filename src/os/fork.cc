#include "os/fork.h"

#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/stat.h>

#include <cstdint>
#include <mutex>

#include "base/containers.h"
#include "os/process.h"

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

// No other namespace gets this number while a page of this one is attached.
std::optional<ino_t> ipc_namespace_of_this_thread() {
  struct stat status{};
  if (stat("/proc/thread-self/ns/ipc", &status) != 0) return std::nullopt;
  return status.st_ino;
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

std::unique_ptr<CountedPage> CountedPage::create() {
  const std::optional<ino_t> ipc_namespace = ipc_namespace_of_this_thread();
  if (!ipc_namespace) return nullptr;
  const int id = shmget(IPC_PRIVATE, page_size(), 0600);
  if (id < 0) return nullptr;
  void* address = shmat(id, nullptr, SHM_RDONLY);
  shmctl(id, IPC_RMID, nullptr);
  if (reinterpret_cast<std::intptr_t>(address) == -1) return nullptr;
  return std::make_unique<CountedPage>(id, *ipc_namespace, address);
}

// A child that has not inherited the page may have something else at its address.
CountedPage::~CountedPage() {
  if (!kept_by_ || *kept_by_ == this_process()) shmdt(address_);
}

void CountedPage::keep_from_later_children() {
  kept_by_ = this_process();
  madvise(address_, page_size(), MADV_DONTFORK);
}

bool CountedPage::is_shared() const {
  if (ipc_namespace_of_this_thread() != ipc_namespace_) return true;
  shmid_ds status{};
  return shmctl(id_, IPC_STAT, &status) != 0 || status.shm_nattch != 1;
}

ForkToken::ForkToken() : file_(memfd_create("plasmid-fork", MFD_CLOEXEC | MFD_ALLOW_SEALING)) {
  Result<Mapping> mapping = Mapping::map(file_.get(), {0, 1}, Mapping::Access::kWrite);
  if (mapping && madvise(mapping->bytes().data(), mapping->bytes().size(), MADV_DOFORK) == 0) {
    mapping_ = std::move(*mapping);
  } else {
    file_ = {};
    page_ = CountedPage::create();
  }
}

void ForkToken::withdraw() {
  mapping_ = {};
  if (page_) page_->keep_from_later_children();
}

// The kernel refuses this seal for as long as any process has a writable mapping of the file.
bool ForkToken::is_held() const {
  return page_ ? page_->is_shared() : fcntl(file_.get(), F_ADD_SEALS, F_SEAL_WRITE) != 0;
}

}  // namespace plasmid::os
