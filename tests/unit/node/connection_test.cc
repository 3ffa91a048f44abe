#include "node/peers/connection.h"

#include <sys/socket.h>

#include <csignal>
#include <numeric>

#include "unit/support.h"

namespace plasmid {
namespace {

const wire::Keyring kEncrypting{{wire::Key{1}}, true, 1, 1};

std::array<os::Fd, 2> socket_pair() {
  std::signal(SIGPIPE, SIG_IGN);
  std::array<int, 2> ends{};
  socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data());
  return {os::Fd(ends[0]), os::Fd(ends[1])};
}

class Encrypted : public testing::Test {
 protected:
  void SetUp() override {
    for (int turn = 0; turn < 3; ++turn) {
      ASSERT_EQ(dialer_.shake_hands(near(), turn > 0), Cause::kNone);
      ASSERT_EQ(acceptor_.shake_hands(far(), true), Cause::kNone);
    }
    ASSERT_TRUE(dialer_.is_open() && acceptor_.is_open());
  }

  int near() const { return sockets_[0].get(); }
  int far() const { return sockets_[1].get(); }

  Buffer receive(std::size_t most) {
    Buffer heard(most);
    const std::array places{MutableBytes(heard)};
    heard.resize(std::max<ssize_t>(acceptor_.receive(far(), places).count, 0));
    return heard;
  }

  std::array<os::Fd, 2> sockets_ = socket_pair();
  Connection dialer_ = Connection::dial(kEncrypting, node(1), node(2));
  Connection acceptor_ = Connection::accept(kEncrypting, node(2));
};

TEST_F(Encrypted, AFrameArrivesWholeThroughASocketThatKeepsFillingUp) {
  const os::StoreFile store = os::StoreFile::create(2 * kMiB).value();
  std::iota(reinterpret_cast<int*>(store.bytes().data()),
            reinterpret_cast<int*>(store.bytes().data() + store.size), 0);
  Buffer head(100, std::byte{7});
  std::vector<Extent> payload{{5, 10}, {4000, kMiB}, {77, 20'000}};
  Buffer expected = head;
  for (const Extent part : payload) extend(expected, part.of(store.bytes()));

  Buffer heard;
  for (int turn = 0; turn < 1000 && heard.size() < expected.size(); ++turn) {
    std::size_t sent = std::max<ssize_t>(dialer_.send(near(), head, payload, store), 0);
    if (sent > 0) sent -= std::exchange(head, {}).size();
    for (Extent& part : payload) {
      const std::size_t of_part = std::min(sent, part.length);
      part = {part.offset + of_part, part.length - of_part};
      sent -= of_part;
    }
    std::erase_if(payload, [](Extent part) { return part.length == 0; });
    extend(heard, receive(30'000));
  }
  EXPECT_TRUE(heard == expected);
}

TEST_F(Encrypted, SaysWhenAPollWouldMissWhatItHolds) {
  dialer_.send(near(), Buffer(100));
  EXPECT_FALSE(acceptor_.hides_input());
  ASSERT_THAT(receive(60), SizeIs(60));
  EXPECT_TRUE(acceptor_.hides_input());
  ASSERT_THAT(receive(60), SizeIs(40));
  EXPECT_FALSE(acceptor_.hides_input());
}

TEST_F(Encrypted, ChangesItsKeyLongBeforeTheKeyWearsOut) {
  constexpr ssize_t kRecordOfOneByte = 23;
  int key_updates = 0;
  for (int record = 0; record < 140'000; ++record) {
    const Buffer said{static_cast<std::byte>(record)};
    ASSERT_EQ(dialer_.send(near(), said), 1);
    std::array<char, 100> raw{};
    if (recv(far(), raw.data(), raw.size(), MSG_PEEK) > kRecordOfOneByte) ++key_updates;
    ASSERT_EQ(receive(10), said);
  }
  EXPECT_EQ(key_updates, 2);
}

TEST(Tls, EndsWithDifferentKeysBothFail) {
  const std::array sockets = socket_pair();
  Tls client(Tls::Role::kClient, {1}, sockets[0].get());
  Tls server(Tls::Role::kServer, {2}, sockets[1].get());
  EXPECT_EQ(client.shake_hands(), Tls::Progress::kWaiting);
  EXPECT_EQ(server.shake_hands(), Tls::Progress::kFailed);
  EXPECT_EQ(client.shake_hands(), Tls::Progress::kFailed);
}

}  // namespace
}  // namespace plasmid
