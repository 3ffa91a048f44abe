#include "node/greeter.h"

#include <sys/socket.h>

#include "os/process.h"
#include "unit/support.h"

namespace plasmid {
namespace {

// A full socket stands for one that is still connecting: neither takes the Hello.
class SlowDial : public testing::Test, private Greeter::Host {
 protected:
  SlowDial() {
    std::array<int, 2> ends{};
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data());
    far_ = os::Fd(ends[1]);
    while (send(ends[0], filler_.data(), filler_.size(), 0) > 0) continue;
    greeter_.dial({node(2), wire::Purpose::kProbes}, os::Fd(ends[0]));
  }

  void connect() {
    while (recv(far_.get(), filler_.data(), filler_.size(), 0) > 0) continue;
    poller_.wait(os::now() + kTimeout);
    poller_.dispatch();
  }

  void pass(Ticks ticks) {
    while (ticks-- > 0) greeter_.tick([] { return true; });
  }

  std::optional<Cause> failure_;

 private:
  void on_greeted(Greeter::Greeted /*greeted*/) override {}
  void on_dial_failed(const Greeter::Endpoint& /*peer*/, Cause cause) override { failure_ = cause; }

  const Settings settings_{.self = node(1), .inflight_bytes = kMiB, .timeout = kTimeout};
  const wire::Keyring keyring_{{wire::Key{1}}};
  Buffer filler_ = Buffer(4 * kKiB);
  os::Fd far_;
  os::Poller poller_;
  Greeter greeter_{settings_, keyring_, poller_, *this};
};

TEST_F(SlowDial, HasAllItsTimeForTheAnswerOnceItHasConnected) {
  pass(1);  // Any longer, and the greeter would dial a hedge.
  connect();
  pass(kConnectWithin - 1);
  EXPECT_EQ(failure_, std::nullopt);
  pass(1);
  EXPECT_EQ(failure_, Cause::kSilent);
}

}  // namespace
}  // namespace plasmid
