// The clock, and what a program asks the system about processes, threads and its own limits.
#pragma once

#include <sys/types.h>

#include <functional>
#include <string>
#include <thread>

#include "base/time.h"
#include "os/fd.h"

namespace plasmid::os {

inline Time now() { return std::chrono::steady_clock::now(); }

// As getpid(), without the system call.
pid_t this_process();

// For poll() and its kin: rounded up, and -1 for kNever.
int milliseconds_until(Time deadline);

// Readable once the process has ended. Empty if it cannot be watched.
Fd watch_process(pid_t pid);

// Readable at SIGTERM or SIGINT, which then do nothing else. Also ignores SIGPIPE.
Fd watch_stop_signals();
// The same for SIGHUP. It is readable until the signal is taken.
Fd watch_hangups();
bool take_signal(int watched);

std::size_t usable_cores();

// Starts a thread that takes no signals, which are the business of the program's own threads.
std::thread thread_without_signals(std::function<void()> work);

// Calls `act` with every index below `count`, on the caller's thread and on up to `helpers` more.
void for_each_in_parallel(std::size_t count, std::size_t helpers,
                          const std::function<void(std::size_t)>& act);

// As `ps` shows it, with ? for all but printable ASCII. Empty if it cannot be read.
std::string process_name(pid_t pid);

// Makes all threads share malloc's main arena, which is the only one that trim_heap() can shrink.
void use_one_heap();
// Gives the heap's free pages back to the system.
void trim_heap();

void raise_descriptor_limit();
std::uint64_t descriptor_limit();

}  // namespace plasmid::os
