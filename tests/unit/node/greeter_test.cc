#include "node/peers/greeter.h"

#include <poll.h>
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
    stuck_ = ends[0];
    while (send(ends[0], filler_.data(), filler_.size(), 0) > 0) continue;
    listen(listener_.get(), SOMAXCONN);
    peer_.port = os::bound_port(listener_.get());
    greeter_.dial({peer_, wire::Purpose::kProbes}, os::Fd(ends[0]));
  }

  void connect() {
    while (recv(far_.get(), filler_.data(), filler_.size(), 0) > 0) continue;
    poller_.wait(os::now() + kTimeout);
    poller_.dispatch();
  }

  void answer_as_a_node_that_has_just_started() {
    auto handshake = secure::Handshake::accept(keyring_, peer_, {}, Duration::zero());
    while (handshake.outbox().empty()) {
      const MutableBytes room = handshake.room();
      const ssize_t count = recv(far_.get(), room.data(), room.size(), 0);
      ASSERT_GT(count, 0);
      handshake.mark_filled(count);
    }
    send(far_.get(), handshake.outbox().data(), handshake.outbox().size(), 0);
    while (!failure_) {
      poller_.wait(os::now() + kTimeout);
      poller_.dispatch();
    }
  }

  void pass(Ticks ticks) {
    while (ticks-- > 0) greeter_.tick([this] { return ++hedges_ > 0; });
  }

  // Further dials to the same peer that never open by themselves.
  void dial_more(int count) {
    for (int i = 0; i < count; ++i)
      greeter_.dial({peer_, static_cast<wire::Purpose>(64 + i)}, os::Fd(dup(stuck_)));
  }

  void dispatch() {
    poller_.wait(os::now() + kTimeout);
    poller_.dispatch();
  }

  os::Fd accept_hedge() {
    pollfd asked{.fd = listener_.get(), .events = POLLIN};
    poll(&asked, 1, 10'000);
    return os::Fd(accept(listener_.get(), nullptr, nullptr));
  }

  std::optional<Cause> failure_;
  int answers_ = 0;
  int hedges_ = 0;

 private:
  void on_answered(const Greeter::Endpoint& /*peer*/, Time /*asked*/) override { ++answers_; }
  void on_greeted(Greeter::Greeted /*greeted*/) override {}
  void on_dial_failed(const Greeter::Endpoint& /*peer*/, Cause cause) override { failure_ = cause; }

  const Settings settings_{.self = node(1), .inflight_bytes = kMiB, .timeout = kTimeout};
  const wire::Keyring keyring_{.keys = {wire::Key{1}}, .cluster = 1, .term = 1};
  Buffer filler_ = Buffer(4 * kKiB);
  Address peer_ = node(2);
  os::Fd far_;
  int stuck_ = -1;
  os::Fd listener_ = os::bind_tcp({node(2).ip, 0}, kTimeout);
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

TEST_F(SlowDial, ReportsAnAnswerThoughItsConnectionIsOlderThanTheListener) {
  connect();
  answer_as_a_node_that_has_just_started();
  EXPECT_EQ(failure_, Cause::kReset);
  EXPECT_EQ(answers_, 1);
}

// The greeter is not told that the hedge has opened, as if the answer were still on its way.
TEST_F(SlowDial, KeepsAHedgeForARoundTripOfOverTwoTicks) {
  pass(2);
  const os::Fd hedge = accept_hedge();
  ASSERT_TRUE(hedge);
  pass(2);
  EXPECT_FALSE(os::has_hung_up(hedge.get()));
}

TEST_F(SlowDial, HedgesOnlyAFewOfManyDialsUntilOneOfThoseOpens) {
  dial_more(59);
  pass(2);
  EXPECT_EQ(hedges_, 16);
  for (int round = 0; round < 60 && hedges_ < 60; ++round) dispatch();
  EXPECT_EQ(hedges_, 60);
}

}  // namespace
}  // namespace plasmid
