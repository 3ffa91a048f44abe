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
    for (const bool is_answered : {false, true}) {
      ASSERT_EQ(dialer_.shake_hands(near(), is_answered), Cause::kNone);
      ASSERT_TRUE(dialer_.finish_handshake(near(), false));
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

  // Takes the dialer's records for these bytes off the wire.
  Buffer intercept(const Buffer& plain) {
    EXPECT_EQ(dialer_.send(near(), plain), std::ssize(plain));
    Buffer sealed(2 * plain.size() + kKiB);
    sealed.resize(recv(far(), sealed.data(), sealed.size(), 0));
    return sealed;
  }
  void inject(Bytes bytes) {
    ASSERT_EQ(send(near(), bytes.data(), bytes.size(), 0), std::ssize(bytes));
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

TEST_F(Encrypted, OutlastsSeveralChangesOfKey) {
  for (int record = 0; record < 140'000; ++record) {
    const Buffer said{static_cast<std::byte>(record)};
    ASSERT_EQ(dialer_.send(near(), said), 1);
    ASSERT_EQ(receive(10), said);
  }
}

TEST_F(Encrypted, GivesARecordOnlyWhenItsLastByteHasCome) {
  const Buffer said(300, std::byte{7});
  const Buffer sealed = intercept(said);
  for (std::size_t at = 0; at < sealed.size(); ++at) {
    ASSERT_THAT(receive(kKiB), IsEmpty());
    ASSERT_TRUE(os::would_block() && !acceptor_.hides_input());
    inject(Bytes(sealed).subspan(at, 1));
  }
  EXPECT_EQ(receive(kKiB), said);
}

TEST_F(Encrypted, ConnectionsOfOneThreadKeepWhatTheyHideApart) {
  dialer_.send(near(), Buffer(100, std::byte{1}));
  ASSERT_THAT(receive(60), SizeIs(60));
  acceptor_.send(far(), Buffer(100, std::byte{2}));
  Buffer heard(100);
  ASSERT_EQ(dialer_.receive(near(), std::array{MutableBytes(heard)}).count, 100);
  EXPECT_EQ(heard, Buffer(100, std::byte{2}));
  EXPECT_EQ(receive(60), Buffer(40, std::byte{1}));
}

TEST(RecordStream, NoByteOfAnAlteredRecordOrOfALaterOneIsLeftInItsPlace) {
  const Buffer said(40, std::byte{7});
  for (std::size_t bit = 0; bit < 8 * (said.size() + RecordStream::kOverhead); ++bit) {
    const std::array sockets = socket_pair();
    RecordStream sender({});
    RecordStream receiver({});
    for (int record = 0; record < 2; ++record) sender.send(sockets[0].get(), said, {}, {});
    Buffer sealed(2 * (said.size() + RecordStream::kOverhead));
    ASSERT_EQ(recv(sockets[1].get(), sealed.data(), sealed.size(), 0), std::ssize(sealed));
    sealed[bit / 8] ^= static_cast<std::byte>(1 << (bit % 8));
    send(sockets[0].get(), sealed.data(), sealed.size(), 0);
    Buffer place(kKiB);
    for (int attempt = 0; attempt < 2; ++attempt) {
      ASSERT_EQ(receiver.receive(sockets[1].get(), std::array{MutableBytes(place)}, true).count,
                -1);
      ASSERT_EQ(errno, EBADMSG) << "bit " << bit;
    }
    ASSERT_EQ(place, Buffer(kKiB));
  }
}

TEST_F(Encrypted, ARecordThatIsReflectedToItsSenderFails) {
  for (int record = 0; record < 2; ++record) acceptor_.send(far(), Buffer(100));
  Buffer heard(2 * (100 + RecordStream::kOverhead));
  ASSERT_EQ(recv(near(), heard.data(), heard.size(), 0), std::ssize(heard));
  inject(Bytes(heard).last(heard.size() / 2));  // It has the number that is due after the Proof.
  EXPECT_THAT(receive(kKiB), IsEmpty());
  EXPECT_EQ(errno, EBADMSG);
}

}  // namespace
}  // namespace plasmid
