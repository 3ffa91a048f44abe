// Many threads share one Client until it is closed under them, again and again. Built with a
// sanitizer, this is what checks the client library.
//
//   client_stress SOCKET SOCKET ROUNDS
//
// After the last round it prints a line, and goes on until the first node has been killed.
#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <iostream>
#include <latch>
#include <random>
#include <thread>
#include <vector>

#include "plasmid/client.h"
#include "plasmid/scope.h"

namespace {

using namespace plasmid;

constexpr int kThreads = 6;
constexpr int kTurnsBeforeTheEnd = 12;

void require(bool holds, std::string_view what) {
  if (holds) return;
  std::cerr << what << '\n';
  std::abort();
}

class Task {
 public:
  Task(Client& shared, Client& other, const std::atomic<bool>& ending, unsigned seed)
      : shared_(shared), other_(other), ending_(ending), random_(seed) {}

  // False once the shared client has ended.
  bool take_turn() {
    bytes_.assign(random_() % 400'000, static_cast<std::byte>(random_()));
    const Result<Address> far = shared_.address_of(other_.node());
    require(far.has_value(), "the other node has an address");
    const Result<Ref> ref = make(*far);
    if (!succeeded(ref)) return false;
    const std::array refs{*ref, *ref};
    const Result<Push> push = shared_.push(refs, *far);
    if (!succeeded(push)) return false;
    random_() % 2 == 0 ? push->cancel() : void(std::ignore = push->wait());
    std::ignore = shared_.get_many(refs, {.wait = {.timeout = std::chrono::microseconds(20)}});
    const Result<View> near = shared_.get(*ref, {.verify = true});
    const Result<View> remote = other_.get(*ref);
    const bool alive = succeeded(near) && succeeded(remote) && succeeded(shared_.stats()) &&
                       succeeded(shared_.locations(*ref)) && succeeded(shared_.free(refs));
    for (const Result<View>* view : {&near, &remote}) {
      require(!*view || std::ranges::equal((*view)->bytes(), bytes_), "wrong bytes");
    }
    return alive && put_in_a_run();
  }

 private:
  bool put_in_a_run() {
    const Bytes small = Bytes(bytes_).first(bytes_.size() % 1000);
    std::vector<Ref> refs;
    while (refs.size() < 40) {
      const Result<Ref> ref = shared_.put(small);
      if (!succeeded(ref)) return false;
      refs.push_back(*ref);
    }
    const Result<View> last = other_.get(refs.back());
    require(!last || std::ranges::equal(last->bytes(), small), "wrong bytes");
    return succeeded(last) && succeeded(shared_.free(refs));
  }

  Result<Ref> make(const Address& far) {
    const Bytes bytes = bytes_;
    if (random_() % 3 == 0) return shared_.put(bytes);
    if (random_() % 2 == 0) return shared_.scatter({&bytes, 1}, {&far, 1}).front();
    return shared_.create(bytes.size()).and_then([&](Draft draft) {
      std::ranges::copy(bytes, draft.buffer().begin());
      return draft.seal();
    });
  }

  template <class T>
  bool succeeded(const Result<T>& result) const {
    if (!result) require(ending_, result.error().message);
    return result.has_value();
  }

  Client& shared_;
  Client& other_;
  const std::atomic<bool>& ending_;
  std::minstd_rand random_;
  std::vector<std::byte> bytes_;
};

Client connect(const char* path) {
  Result<Client> client = Client::connect(path);
  if (!client) require(false, client.error().message);
  return std::move(*client);
}

void check_scope(Client& client) {
  std::vector<Result<Ref>> made;
  {
    Scope scope(client);
    made = scope.add(client.put_many(std::array<Bytes, 2>{}));
    scope.keep(made[0].value());
  }
  require(client.get(*made[0]) && !client.get(*made[1]), "a scope frees all that it does not keep");
}

template <class End>
void run_round(const char* path, Client& other, unsigned round, End end) {
  Client shared = connect(path);
  std::atomic<bool> ending = false;
  std::latch warmed_up(kThreads);
  std::vector<std::jthread> threads;
  threads.reserve(kThreads);
  for (unsigned index = 0; index < kThreads; ++index) {
    threads.emplace_back([&, index] {
      Task task(shared, other, ending, (round * kThreads) + index + 1);
      for (int turn = 1; task.take_turn(); ++turn) {
        if (turn == kTurnsBeforeTheEnd) warmed_up.count_down();
      }
    });
  }
  warmed_up.wait();
  ending = true;
  end(shared);
}

}  // namespace

// close() swaps a draft's pages for scratch memory under whoever is writing them. The kernel does
// that atomically, but TSan takes any new mapping for a write.
extern "C" [[gnu::visibility("default")]] const char* __tsan_default_suppressions() {
  return "race:plasmid::os::Mapping::detach";
}

int main(int count, char** arguments) {
  require(count == 4, "usage: client_stress SOCKET SOCKET ROUNDS");
  Client other = connect(arguments[2]);
  check_scope(other);
  const auto rounds = static_cast<unsigned>(std::stoul(arguments[3]));
  for (unsigned round = 0; round < rounds; ++round) {
    run_round(arguments[1], other, round, [](Client& shared) { shared.close(); });
  }
  run_round(arguments[1], other, rounds, [](Client&) { std::cout << "kill it\n" << std::flush; });
}
