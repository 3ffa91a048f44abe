#include "plasmid/completion_queue.h"

#include <sys/eventfd.h>

#include <atomic>
#include <map>

#include "os/fd.h"
#include "os/fibers.h"
#include "os/process.h"

namespace plasmid {
namespace {

// A request may outlast its queue, and report to this.
struct Completions {
  void report(CompletionQueue::Ticket ticket) {
    const std::lock_guard lock(mutex);
    if (tickets.empty()) eventfd_write(event.get(), 1);
    tickets.push_back(ticket);
  }

  os::Fd event{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::mutex mutex;
  std::vector<CompletionQueue::Ticket> tickets;
};

}  // namespace

struct CompletionQueue::State {
  struct Running {
    void cancel() {
      is_cancelled = true;
      os::wake(*fiber);
    }

    os::Fiber* fiber = nullptr;
    std::atomic<bool> is_cancelled = false;
  };

  // A forked child has none of the threads, and locks that nobody will release.
  bool is_inherited() const { return os::this_process() != process; }

  const pid_t process = os::this_process();
  const std::shared_ptr<Completions> completions = std::make_shared<Completions>();
  std::atomic<Ticket> last_ticket = 0;
  std::mutex mutex;
  std::map<Ticket, Running> running;
  os::FiberPool light{2};
  os::FiberPool copying{8};
};

Result<CompletionQueue> CompletionQueue::make() {
  auto state = std::make_unique<State>();
  if (!state->completions->event) return os::last_error("open an eventfd");
  return CompletionQueue(std::move(state));
}

CompletionQueue::CompletionQueue(std::unique_ptr<State> state) : state_(std::move(state)) {}
CompletionQueue::CompletionQueue(CompletionQueue&&) noexcept = default;

CompletionQueue::~CompletionQueue() {
  if (state_ && state_->is_inherited()) std::ignore = state_.release();
  if (!state_) return;
  const std::lock_guard lock(state_->mutex);
  for (auto& [ticket, call] : state_->running) call.cancel();
}

Result<CompletionQueue::Ticket> CompletionQueue::start(std::function<void(const Wait&)> call,
                                                       Work work) {
  State& queue = *state_;
  if (queue.is_inherited()) {
    return fail(ErrorCode::kNodeUnreachable,
                "this queue was made before the process forked; connect again in the child");
  }
  const Ticket ticket = new_ticket();
  const std::lock_guard lock(queue.mutex);
  State::Running& running = queue.running[ticket];
  auto run = [&queue, &running, ticket, call = std::move(call)]() mutable {
    std::exchange(call, {})({.interrupted = [&running] { return running.is_cancelled.load(); }});
    {
      const std::lock_guard at_end(queue.mutex);
      queue.running.erase(ticket);
    }
    queue.completions->report(ticket);
  };
  const auto fiber = (work == Work::kLight ? queue.light : queue.copying).start(std::move(run));
  if (!fiber) {
    queue.running.erase(ticket);
    return fail(fiber.error());
  }
  running.fiber = *fiber;
  return ticket;
}

void CompletionQueue::cancel(Ticket ticket) {
  if (state_->is_inherited()) return;
  const std::lock_guard lock(state_->mutex);
  if (const auto found = state_->running.find(ticket); found != state_->running.end()) {
    found->second.cancel();
  }
}

CompletionQueue::Ticket CompletionQueue::new_ticket() { return ++state_->last_ticket; }

std::function<void()> CompletionQueue::ready(Ticket ticket) const {
  return [completions = state_->completions, ticket] { completions->report(ticket); };
}

int CompletionQueue::descriptor() const { return state_->completions->event.get(); }

std::vector<CompletionQueue::Ticket> CompletionQueue::take() {
  if (state_->is_inherited()) return {};
  const std::lock_guard lock(state_->completions->mutex);
  eventfd_t count = 0;
  eventfd_read(descriptor(), &count);
  return std::exchange(state_->completions->tickets, {});
}

}  // namespace plasmid
