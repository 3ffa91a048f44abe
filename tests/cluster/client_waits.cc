// Uses a Wait's callbacks in awkward ways while a get is held up, and then checks that the Client
// still works. See test_process_limits.py.
//
//     client_waits SOCKET HOLDERS_SOCKET HOLDERS_PID CASE
#include <poll.h>
#include <pthread.h>

#include <array>
#include <atomic>
#include <csignal>
#include <fstream>
#include <future>
#include <map>
#include <thread>

#include "base/check.h"
#include "plasmid/completion_queue.h"

namespace plasmid {
namespace {

using namespace std::chrono_literals;

struct Scene {
  std::string socket;
  pid_t holder;
  Client& client;
  Ref far;

  void freeze() const {
    kill(holder, SIGSTOP);
    for (std::string word; word != "T"; std::this_thread::sleep_for(1ms)) {
      std::ifstream("/proc/" + std::to_string(holder) + "/stat") >> word >> word >> word;
    }
  }
  void thaw() const { kill(holder, SIGCONT); }
};

struct Request {
  std::shared_ptr<int> marker;  // Destroyed last.
  std::optional<Client> client;
  PendingGet get;
};

// The callback has the last reference to the request.
void give_up(const Scene& scene, std::optional<Client> own) {
  PendingGet get = (own ? *own : scene.client).start_get({&scene.far, 1}).value();
  auto request = std::make_shared<Request>(std::make_shared<int>(), std::move(own), std::move(get));
  const std::weak_ptr<int> watched = request->marker;
  check(!request->get.wait({.timeout = 0s, .ready = [request] {}}), "the get waits");
  request.reset();
  scene.thaw();
  while (!watched.expired()) std::this_thread::sleep_for(1ms);
}

void captures(const Scene& scene) { give_up(scene, std::nullopt); }

void captures_all(const Scene& scene) { give_up(scene, Client::connect(scene.socket).value()); }

void throws(const Scene& scene) {
  const auto fail = [] { throw std::runtime_error("a callback failed"); };
  try {
    std::ignore = scene.client.get(scene.far, {{.before_waiting = fail}});
  } catch (const std::runtime_error&) {
    PendingGet get = scene.client.start_get({&scene.far, 1}).value();
    check(!get.wait({.timeout = 0s, .ready = fail}), "the get waits");
    scene.thaw();
    check(get.wait().has_value(), "the get ends");
  }
}

void cancelled(const Scene& scene) {
  std::promise<void> waits;
  std::thread thread([&] {
    std::ignore = scene.client.get(scene.far, {{.before_waiting = [&] { waits.set_value(); }}});
  });
  waits.get_future().wait();
  pthread_cancel(thread.native_handle());
  thread.join();
}

void ready_once(const Scene& scene) {
  std::atomic<int> calls = 0;
  PendingGet get = scene.client.start_get({&scene.far, 1}).value();
  for (int i = 0; i < 3; ++i) {
    check(!get.wait({.timeout = 0s, .ready = [&] { ++calls; }}), "the get waits");
  }
  scene.thaw();
  check(get.wait().has_value() && calls == 1, "ready is called once");
}

void push_ready_once(const Scene& scene) {
  const Ref near = scene.client.put({}).value();
  const Push push = scene.client.push({&near, 1}, scene.far.home).value();
  const std::vector<Push> copies(2, push);
  std::array<std::atomic<int>, 4> calls{};
  const auto wait_thrice = [](const Push& handle, std::atomic<int>& count) {
    for (int i = 0; i < 3; ++i) {
      check(!handle.wait({.timeout = 0s, .ready = [&count] { ++count; }}), "the push waits");
    }
  };
  wait_thrice(push, calls[0]);
  wait_thrice(copies[0], calls[1]);
  wait_thrice(copies[1], calls[2]);
  std::thread([&] { wait_thrice(push, calls[3]); }).join();
  scene.thaw();
  check(push.wait().has_value(), "the push ends");
  for (const auto& count : calls) check(count == 1, "each waiter's ready is called once");
}

// Repeats `attempt` only when `ready` has been called, until it gives an error that is no timeout.
ErrorCode as_event_loop(const std::function<ErrorCode(const Wait&)>& attempt) {
  while (true) {
    const auto is_ready = std::make_shared<std::atomic<bool>>(false);
    const ErrorCode code = attempt({.timeout = 0s, .ready = [is_ready] { *is_ready = true; }});
    if (code != ErrorCode::kTimeout) return code;
    while (!*is_ready) std::this_thread::sleep_for(1ms);
  }
}

// The holder must be the client's own node.
void own_node_is_silent(const Scene& scene) {
  PendingGet get = scene.client.start_get({&scene.far, 1}).value();
  const std::vector<std::byte> bytes(1000);
  const std::vector<Bytes> buffers(20'000, bytes);
  PendingPut put =
      scene.client.start_scatter(buffers, std::vector(buffers.size(), scene.far.home)).value();
  const ErrorCode of_get =
      as_event_loop([&](const Wait& wait) { return get.wait(wait).error().code; });
  const ErrorCode of_put = as_event_loop([&](const Wait& wait) {
    const auto results = put.advance(wait);
    return results ? results->back().error().code : ErrorCode::kTimeout;
  });
  check(of_get == ErrorCode::kNodeUnreachable && of_put == of_get, "both hear of the silence");
}

void least_timeout(const Scene& scene) {
  const auto got = scene.client.get(scene.far, {{.timeout = std::chrono::nanoseconds::min()}});
  check(!got && got.error().code == ErrorCode::kTimeout, "the timeout has passed");
}

void queue(const Scene& scene) {
  CompletionQueue calls = CompletionQueue::make().value();
  std::vector<ErrorCode> codes(3000, ErrorCode::kSystem);
  const auto await = [&](std::size_t count) {
    for (pollfd news{calls.descriptor(), POLLIN, 0}; count > 0; count -= calls.take().size())
      poll(&news, 1, -1);
  };
  for (std::size_t i = 0; i < codes.size(); ++i) {
    const auto get = [&, i](Wait wait) {
      if (i % 3 == 0) wait.timeout = 10ms;
      const Result<View> got = scene.client.get(scene.far, {wait});
      codes[i] = got ? ErrorCode{} : got.error().code;
    };
    const CompletionQueue::Ticket ticket = calls.start(get).value();
    if (i % 3 == 1) calls.cancel(ticket);
  }
  await(2000);
  scene.thaw();
  await(1000);
  constexpr std::array kExpected{ErrorCode::kTimeout, ErrorCode::kCancelled, ErrorCode{}};
  for (std::size_t i = 0; i < codes.size(); ++i)
    check(codes[i] == kExpected[i % 3], "each call ends in its own way");
}

void run(std::span<char*> words) {
  const std::map<std::string, void (*)(const Scene&)> cases{
      {"captures", captures},
      {"captures_all", captures_all},
      {"queue", queue},
      {"throws", throws},
      {"cancelled", cancelled},
      {"ready_once", ready_once},
      {"least_timeout", least_timeout},
      {"own_node_is_silent", own_node_is_silent},
      {"push_ready_once", push_ready_once}};
  Client client = Client::connect(words[1]).value();
  Client other = Client::connect(words[2]).value();
  const std::vector<std::byte> bytes(1000);
  const Ref mine = client.put(bytes).value();
  const Scene scene{words[1], std::stoi(words[3]), client, other.put(bytes).value()};
  scene.freeze();
  cases.at(words[4])(scene);
  scene.thaw();
  check(other.get(mine) && client.get(scene.far), "the client still works");
}

}  // namespace
}  // namespace plasmid

int main(int count, char** words) { plasmid::run({words, static_cast<std::size_t>(count)}); }
