#include "os/fibers.h"

#include <sys/mman.h>
#include <ucontext.h>

#include <system_error>

#include "base/units.h"
#include "os/fd.h"
#include "os/mapping.h"
#include "os/process.h"

namespace plasmid::os {

struct Fiber {
  FiberPool& pool;
  std::function<void()> work;  // Empty once it has returned.
  void* stack;
  ucontext_t context{};
  ucontext_t* thread = nullptr;  // To switch back to. Null until it has begun.
  Time asks_to_sleep_until{};
  // The pool's lock guards these two.
  Time sleeps_until{};
  bool is_woken = false;  // While it was not asleep.
};

namespace {

// Only the pages that a call touches take memory, which is about three.
constexpr std::size_t kStackBytes = 256 * kKiB;
constexpr std::size_t kMostSpareStacks = 256;
// A guard page takes two of a process's 65,530 mappings. Stacks without one merge.
constexpr std::size_t kMostGuardedStacks = 1024;

thread_local Fiber* running_fiber = nullptr;

void* map_stack(bool with_guard) {
  void* stack = mmap(nullptr, kStackBytes, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
  if (stack == MAP_FAILED) return nullptr;
  madvise(stack, kStackBytes, MADV_NOHUGEPAGE);
  if (with_guard) mprotect(stack, page_size(), PROT_NONE);
  return stack;
}

void enter_fiber() noexcept {
  Fiber& fiber = *this_fiber();
  fiber.work();
  fiber.work = nullptr;
  setcontext(fiber.thread);
}

[[gnu::noinline]] void prepare_context(Fiber& fiber) {
  getcontext(&fiber.context);
  fiber.context.uc_stack = {.ss_sp = fiber.stack, .ss_flags = 0, .ss_size = kStackBytes};
  makecontext(&fiber.context, enter_fiber, 0);
}

}  // namespace

// Not inlined, since a compiler may keep a thread-local's address across a change of thread.
[[gnu::noinline]] Fiber* this_fiber() { return running_fiber; }

void wake(Fiber& fiber) {
  const std::lock_guard lock(fiber.pool.mutex_);
  fiber.pool.resume(fiber);
}

void sleep_until(Time time) {
  Fiber* fiber = this_fiber();
  if (fiber == nullptr) return std::this_thread::sleep_until(time);
  fiber->asks_to_sleep_until = time;
  swapcontext(&fiber->context, fiber->thread);
}

FiberPool::~FiberPool() {
  {
    const std::lock_guard lock(mutex_);
    is_ending_ = true;
    changed_.notify_all();
  }
  for (std::thread& thread : threads_) thread.join();
  for (void* stack : spare_stacks_) munmap(stack, kStackBytes);
}

Result<Fiber*> FiberPool::start(std::function<void()> work) {
  const std::lock_guard lock(mutex_);
  if (spare_stacks_.empty()) {
    void* stack = map_stack(fibers_ < kMostGuardedStacks);
    if (stack == nullptr) return last_error("map a stack for the call");
    spare_stacks_.push_back(stack);
  }
  if (const Result<> found = find_thread(); !found) return fail(found.error());
  new_.push_back(new Fiber{*this, std::move(work), spare_stacks_.back()});
  spare_stacks_.pop_back();
  ++fibers_;
  return new_.back();
}

// For one more fiber that can run. It fails only if there is no thread at all.
Result<> FiberPool::find_thread() {
  changed_.notify_one();
  const std::size_t wanted = busy_threads_ + resumed_.size() + new_.size() + 1;
  if (is_ending_ || threads_.size() >= std::min(wanted, most_threads_)) return {};
  try {
    threads_.reserve(most_threads_);
    threads_.push_back(thread_without_signals([this] { serve(); }));
  } catch (const std::system_error& error) {
    if (threads_.empty()) {
      return fail(ErrorCode::kSystem, std::string("cannot start a thread: ") + error.what());
    }
  }
  return {};
}

void FiberPool::resume(Fiber& fiber) {
  fiber.is_woken = sleeping_.erase({fiber.sleeps_until, &fiber}) == 0;
  if (fiber.is_woken) return;
  std::ignore = find_thread();
  resumed_.push_back(&fiber);
}

Fiber* FiberPool::take_next() {
  for (const Time time = now(); !sleeping_.empty() && sleeping_.begin()->first <= time;) {
    resume(*sleeping_.begin()->second);
  }
  std::deque<Fiber*>& line = resumed_.empty() ? new_ : resumed_;
  if (line.empty()) return nullptr;
  Fiber* next = line.front();
  line.pop_front();
  return next;
}

void FiberPool::run(Fiber& fiber, std::unique_lock<std::mutex>& lock) {
  const bool is_new = fiber.thread == nullptr;
  // In a long line, each would otherwise fault in the pages of a stack that was never used.
  if (is_new && !spare_stacks_.empty()) {
    spare_stacks_.push_front(std::exchange(fiber.stack, spare_stacks_.back()));
    spare_stacks_.pop_back();
  }
  ++busy_threads_;
  if (!sleeping_.empty()) changed_.notify_one();  // An idle thread must keep the time meanwhile.
  lock.unlock();
  ucontext_t thread;
  fiber.thread = &thread;
  if (is_new) prepare_context(fiber);
  running_fiber = &fiber;
  swapcontext(&thread, &fiber.context);
  running_fiber = nullptr;
  lock.lock();
  --busy_threads_;
  if (fiber.work) {
    fiber.sleeps_until = fiber.asks_to_sleep_until;
    if (std::exchange(fiber.is_woken, false)) return resumed_.push_back(&fiber);
    sleeping_.emplace(fiber.sleeps_until, &fiber);
    return;
  }
  spare_stacks_.push_back(fiber.stack);
  if (spare_stacks_.size() > kMostSpareStacks) {
    munmap(spare_stacks_.front(), kStackBytes);
    spare_stacks_.pop_front();
  }
  delete &fiber;
  if (--fibers_ == 0 && is_ending_) changed_.notify_all();
}

void FiberPool::serve() {
  std::unique_lock lock(mutex_);
  while (fibers_ > 0 || !is_ending_) {
    if (Fiber* next = take_next()) {
      run(*next, lock);
    } else if (const Time due = sleeping_.empty() ? kNever : sleeping_.begin()->first;
               due != kNever) {
      changed_.wait_until(lock, due);
    } else {
      changed_.wait(lock);
    }
  }
}

}  // namespace plasmid::os
