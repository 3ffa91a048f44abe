#include "node/send_threads.h"

#include <atomic>
#include <optional>
#include <semaphore>

#include "os/process.h"
#include "unit/support.h"

namespace plasmid {
namespace {

class Lending : public testing::Test {
 protected:
  Lending() { EXPECT_TRUE(senders_.start_if_useful(os::now())); }

  void lend(SendThreads::Loan& loan, SendThreads::Send send) {
    senders_.lend(loan, std::move(send), [this](ssize_t count) { counts_.push_back(count); });
  }

  // Lends a frame to each thread, behind whatever it has, and waits for both.
  void await_all() {
    std::array<SendThreads::Loan, 2> loans;
    for (auto& loan : loans) senders_.lend(loan, [] { return 0; }, [](ssize_t) {});
    while (loans[0].is_under_way() || loans[1].is_under_way()) {
      ASSERT_TRUE(poller_.wait(os::now() + std::chrono::minutes(1)));
      poller_.dispatch();
    }
  }

  os::Poller poller_;
  SendThreads senders_{poller_, 2};
  std::vector<ssize_t> counts_;
};

TEST_F(Lending, TheCountComesBackAsAnEventEvenIfTheThreadsWereToStop) {
  SendThreads::Loan loan;
  lend(loan, [] { return 7; });
  senders_.stop();
  EXPECT_TRUE(loan.is_under_way());
  await_all();
  EXPECT_EQ(counts_, std::vector<ssize_t>{7});
  EXPECT_FALSE(loan.is_under_way());
}

TEST_F(Lending, ALinkThatEndsWaitsForItsSendAndHearsNoMore) {
  std::binary_semaphore has_begun(0);
  std::atomic<bool> has_ended = false;
  std::optional<SendThreads::Loan> loan(std::in_place);
  lend(loan.value(), [&] {
    has_begun.release();
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    has_ended = true;
    return 7;
  });
  has_begun.acquire();
  loan.reset();
  EXPECT_TRUE(has_ended);
  await_all();
  EXPECT_TRUE(counts_.empty());
}

TEST_F(Lending, AFrameThatWaitsWhenItsLinkEndsIsNeverSent) {
  std::counting_semaphore<2> may_go_on(0);
  std::array<SendThreads::Loan, 2> ahead;
  for (auto& loan : ahead) {
    lend(loan, [&] {
      may_go_on.acquire();
      return 1;
    });
  }
  std::atomic<bool> was_sent = false;
  {
    SendThreads::Loan loan;
    lend(loan, [&] { return was_sent.exchange(true) ? 0 : 7; });
  }
  may_go_on.release(2);
  await_all();
  EXPECT_FALSE(was_sent);
  EXPECT_EQ(counts_, (std::vector<ssize_t>{1, 1}));
}

TEST(SendThreadsOfANode, AreNotUsedWithOneThreadNorWhileItHasTimeToSpare) {
  os::Poller poller;
  EXPECT_FALSE(SendThreads(poller, 1).start_if_useful(os::now()));
  SendThreads senders(poller, 0);
  senders.start_if_useful(os::now());
  EXPECT_FALSE(senders.start_if_useful(os::now() + std::chrono::minutes(1)));
}

}  // namespace
}  // namespace plasmid
