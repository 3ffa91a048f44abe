#include "node/threads/send_threads.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <deque>

#include "base/bytes.h"

namespace plasmid {
namespace {

// Sends so many bytes to a socket of its own. Only SendThreads::lock() guards `left`.
struct Talker final : SendThreads::Job {
  explicit Talker(std::size_t bytes) : left(bytes) {
    std::array<int, 2> ends{};
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data());
    near = os::Fd(ends[0]);
    far = os::Fd(ends[1]);
  }

  Progress send_some(SendThreads::Lock& lock) override {
    const Buffer bytes(std::min<std::size_t>(left, 10'000));
    lock.unlock();
    const ssize_t count = send(near.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
    lock.lock();
    if (count < 0) return Progress::kBlocked;
    left -= count;
    return left > 0 ? Progress::kMore : Progress::kDone;
  }

  std::size_t hear(std::size_t bytes, int flags = MSG_WAITALL) const {
    Buffer heard(bytes);
    return std::max<ssize_t>(recv(far.get(), heard.data(), heard.size(), flags), 0);
  }

  std::size_t left;
  os::Fd near;
  os::Fd far;
};

bool add(SendThreads& threads, Talker& talker) {
  const SendThreads::Lock lock = threads.lock();
  return threads.add(talker.near.get(), talker);
}

void remove(SendThreads& threads, const Talker& talker) {
  SendThreads::Lock lock = threads.lock();
  threads.remove(lock, talker.near.get());
}

TEST(SendThreads, SocketsThatNobodyReadsHoldUpNoOther) {
  constexpr std::size_t kBytes = 3'000'000;
  SendThreads threads(2);
  std::deque<Talker> talkers;
  for (int i = 0; i < 6; ++i) EXPECT_TRUE(add(threads, talkers.emplace_back(kBytes)));
  for (const Talker& talker : talkers) EXPECT_EQ(talker.hear(kBytes), kBytes);
  for (const Talker& talker : talkers) remove(threads, talker);
  EXPECT_FALSE(threads.has_jobs());
}

TEST(SendThreads, AJobThatWasRemovedSendsNoMore) {
  constexpr std::size_t kBytes = 1'000'000'000;
  SendThreads threads(2);
  for (std::size_t heard = 1; heard < 1'000'000; heard += 9973) {
    Talker talker(kBytes);
    ASSERT_TRUE(add(threads, talker));
    std::size_t total = talker.hear(heard);
    remove(threads, talker);
    const std::size_t sent = kBytes - talker.left;
    while (const std::size_t more = talker.hear(100'000, MSG_DONTWAIT)) total += more;
    ASSERT_EQ(total, sent);
  }
}

TEST(SendThreads, WithoutThreadsItTakesNoJob) {
  SendThreads threads(0);
  Talker talker(1);
  EXPECT_FALSE(add(threads, talker));
  EXPECT_FALSE(threads.has_jobs());
}

}  // namespace
}  // namespace plasmid
