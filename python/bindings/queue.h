// The completion queue of one event loop, and the calls that are in it. Whatever a call makes is
// either taken by the task that asked for it, or undone. See plasmid/waiting.py.
#pragma once

#include <nanobind/nanobind.h>

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "base/containers.h"
#include "os/exit_delay.h"
#include "os/process.h"
#include "plasmid/completion_queue.h"

namespace plasmid::python {

struct CallManner {
  CompletionQueue::Work work = CompletionQueue::Work::kLight;
  bool outlasts_connection = false;  // What it makes does, so close() must undo it.
};

namespace nb = nanobind;

// The GIL guards it. No call in it ever takes the GIL.
class Queue {
 public:
  using Number = CompletionQueue::Ticket;

  using Manner = CallManner;

  explicit Queue(nb::object store);
  Queue(const Queue&) = delete;
  Queue& operator=(const Queue&) = delete;
  ~Queue();

  Client& client() const { return client_; }
  nb::handle store() const { return store_; }
  const CompletionQueue& completions() const { return *completions_; }

  // `call(client, wait)` and `undo(client, result)` run without the GIL, and the second must not
  // wait. `convert(result, scope)` runs with it, and alone may hold Python objects, which it keeps
  // for the call.
  template <class Call, class Convert, class Undo = std::nullptr_t>
  Number start(Call call, Convert convert, Manner manner = {}, Undo undo = nullptr) {
    const auto made = std::make_shared<std::optional<decltype(call(client_, Wait{}))>>();
    const auto progress = std::make_shared<Progress>();
    if constexpr (!std::is_null_pointer_v<Undo>) {
      progress->undo = [&client = client_, made, undo] { undo(client, **made); };
    }
    return add({progress,
                [made, convert = std::move(convert)](const nb::object& scope) {
                  return convert(std::move(**made), scope);
                },
                manner},
               [&client = client_, made, call = std::move(call)](const Wait& wait) {
                 made->emplace(call(client, wait));
               });
  }

  std::vector<Number> take();
  // Returns or raises what the call did. It must have ended.
  nb::object finish(Number number, const nb::object& scope);
  // Cancels the call and undoes it. False if it still runs, and will be reported.
  bool give_up(Number number);
  // Lets the call run to its end, with nobody to take its result.
  void leave(Number number);

  // For close(): gives up the calls whose objects would outlast the connection, and waits for them.
  // It also waits for those that were left to run.
  static void undo_lasting_calls(const Client& client);

 private:
  struct Progress {
    bool begin();
    void end();
    bool give_up();
    void wait_for_end();

    std::function<void()> undo;
    std::mutex mutex;
    std::condition_variable ended;
    bool has_begun = false;
    bool has_ended = false;
    bool is_given_up = false;
    std::optional<os::ExitDelay> exit_delay;  // While it runs with nobody waiting for it.
  };

  struct Entry {
    std::shared_ptr<Progress> progress;
    std::function<nb::object(const nb::object& scope)> convert;
    Manner manner;
    bool is_reported = false;
    bool is_left = false;
  };

  Number add(Entry entry, std::function<void(const Wait&)> call);
  Entry extract(Number number);
  bool is_inherited() const { return os::this_process() != process_; }

  nb::object store_;
  Client& client_;
  const pid_t process_ = os::this_process();
  std::unique_ptr<Map<Number, Entry>> entries_ = std::make_unique<Map<Number, Entry>>();
  std::optional<CompletionQueue> completions_;
};

void bind_queued_calls(nb::class_<Queue>& queue);

}  // namespace plasmid::python
