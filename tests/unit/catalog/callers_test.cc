#include "catalog/server/callers.h"

#include <csignal>

#include "catalog/streams.h"
#include "unit/test_catalog.h"

namespace plasmid::catalog {
namespace {

// One node on a real socket, which has been welcomed and reads nothing.
class DeafNode : public testing::Test {
 protected:
  static Resources listening() {
    std::signal(SIGPIPE, SIG_IGN);
    Resources resources{.settings = {.timeout = kTimeout}, .keyring = {{wire::Key{1}}}};
    resources.listening = os::bind_tcp(Address::from_ipv4(0x7f000001, 0), std::chrono::minutes(5));
    listen(resources.listening.get(), 1);
    return resources;
  }

  void SetUp() override {
    const os::Fd& socket = socket_ = os::dial_tcp(address_, std::chrono::minutes(5));
    const Time after_the_listener = os::now() + std::chrono::hours(1);  // Or it must dial again.
    Connection connection = Connection::dial(resources_.keyring, node(1), address_,
                                             wire::Purpose::kCatalog, after_the_listener);
    while (!connection.is_open()) {
      ASSERT_EQ(connection.shake_hands(socket.get(), os::is_readable(socket.get())), Cause::kNone);
      serve();
    }
    wire::FrameWriter writer;
    wire::append(writer.messages(), wire::CatalogHello{.incarnation = 5});
    ASSERT_TRUE(connection.finish_handshake(socket.get(), true));
    ASSERT_GT(connection.send(socket.get(), writer.unsent().head), 0);
    while (machine_.connected() == 0) serve();
  }

  void serve() {
    poller_.wait(os::now());
    poller_.dispatch();
    callers_.deliver(machine_.take_round().said);
  }

  // Gives how many it was sent before it was dropped.
  std::size_t send_mebibytes(Duration apart) {
    std::size_t count = 0;
    for (; machine_.connected() > 0 && count < 200; ++count) {
      machine_.set_time(machine_.now() + apart);
      machine_.notify(*machine_.session_of(5), wire::CatalogRefusal{}, std::string(kMiB, 'x'));
      serve();
    }
    return count;
  }

  TestCatalog catalog_{os::now()};
  Machine& machine_ = catalog_.machine();
  Resources resources_ = listening();
  const Address address_ = os::local_end(resources_.listening.get());
  os::Poller poller_;
  Callers callers_{resources_, poller_, machine_};
  os::Fd socket_;
};

TEST_F(DeafNode, IsDroppedWhenMuchWaitsForIt) { EXPECT_LT(send_mebibytes({}), 100); }

TEST_F(DeafNode, IsDroppedAfterATimeoutWithoutProgress) {
  EXPECT_LT(send_mebibytes(kTimeout / 2), 40);
}

}  // namespace
}  // namespace plasmid::catalog
