#include "os/poller.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <string>

#include "base/units.h"
#include "os/process.h"

namespace plasmid::os {
namespace {

// Is always readable, and writes its name in the log when it is called.
struct Reader final : Poller::Handler {
  Reader(Poller& poller, std::string& to, char its_name, std::uint64_t reads)
      : fd(poller, Fd(eventfd(1, EFD_CLOEXEC)), *this), log(to), name(its_name), bulk(reads) {}

  void on_ready(bool /*readable*/, bool /*writable*/) override {
    log += name;
    if (bulk > 0) fd.note_bulk(bulk);
  }

  PolledFd fd;
  std::string& log;
  char name;
  std::uint64_t bulk;
};

class Rounds : public testing::Test {
 protected:
  std::string round() {
    log_.clear();
    poller_.wait(now());
    poller_.dispatch();
    return log_;
  }

  Poller poller_;
  std::string log_;
  Reader a_{poller_, log_, 'A', kMiB};
  Reader b_{poller_, log_, 'B', kMiB};
  Reader short_{poller_, log_, 's', 0};
};

TEST_F(Rounds, ShortMessagesComeFirstAndPayloadTakesTurns) {
  EXPECT_EQ(round(), "ABs");
  EXPECT_EQ(round(), "sA");
  EXPECT_EQ(round(), "sB");
  EXPECT_EQ(round(), "sA");
}

TEST_F(Rounds, ASocketWhosePayloadHasEndedIsReadInEveryRoundAgain) {
  round();
  a_.bulk = 0;
  EXPECT_EQ(round(), "sAB");
  EXPECT_EQ(round(), "AsB");
}

}  // namespace
}  // namespace plasmid::os
