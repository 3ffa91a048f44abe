#include "node/peers/network.h"

#include <poll.h>
#include <sodium/randombytes.h>
#include <sys/socket.h>

#include "catalog/client.h"
#include "os/process.h"
#include "os/tcp.h"
#include "unit/support.h"

namespace plasmid {
namespace {

void await_readable(const os::Fd& socket) {
  pollfd asked{.fd = socket.get(), .events = POLLIN};
  ASSERT_EQ(poll(&asked, 1, 10'000), 1);
}

struct Listening {
  explicit Listening(std::uint32_t ip) : address(Address::from_ipv4(ip, 0)) {
    socket = os::bind_tcp(address, kTimeout);
    listen(socket.get(), SOMAXCONN);
    address.port = os::bound_port(socket.get());
  }

  os::Fd take_call() const { return os::Fd(accept(socket.get(), nullptr, nullptr)); }

  Address address;
  os::Fd socket;
};

// The far end of a connection.
struct FarEnd {
  void say(const Buffer& bytes) const {
    ASSERT_EQ(send(socket.get(), bytes.data(), bytes.size(), 0), std::ssize(bytes));
  }

  // Reads the next step of the handshake, and gives the one after.
  void shake() {
    const MutableBytes room = handshake.room();
    await_readable(socket);
    ASSERT_EQ(recv(socket.get(), room.data(), room.size(), 0), std::ssize(room));
    handshake.mark_filled(room.size());
    say(std::exchange(handshake.outbox(), {}));
  }

  void ping() const {
    wire::FrameWriter writer;
    wire::append(writer.messages(), wire::NodePing{});
    const Bytes frame = writer.unsent().head;
    say({frame.begin(), frame.end()});
  }

  bool gets_an_answer() const {
    Buffer heard(kKiB);
    await_readable(socket);
    return recv(socket.get(), heard.data(), heard.size(), 0) > 0;
  }

  os::Fd socket;
  secure::Handshake handshake;
};

// A node on loopback that goes round only when it is told to, as if short of processor time.
class StarvedNode : public testing::Test, private IoThreads::Host, private WorkerLinks {
 protected:
  StarvedNode() {
    threads_.core_lock().lock();
    core_.flush();
    keyring_.cluster = core_.catalog().cluster();
    flush();
  }
  ~StarvedNode() override { threads_.core_lock().unlock(); }

  FarEnd call_as(const Address& from) const {
    secure::Seed seed;
    randombytes_buf(seed.data(), seed.size());
    FarEnd end{os::dial_tcp(own_.address, kTimeout),
               secure::Handshake::dial(keyring_, from, own_.address, seed)};
    end.handshake.say_hello({});
    end.say(std::exchange(end.handshake.outbox(), {}));
    return end;
  }

  Peers& peers() { return core_.transfer().peers(); }
  void ping(const Address& peer) { peers().send(peers().id_of(peer), wire::NodePing{}); }
  Cause trouble_with(const Address& peer) {
    return core_.transfer().detector().blame({}, peers().id_of(peer)).cause;
  }
  void flush() {
    network_.begin_round({});
    network_.flush({});
  }
  void go_round() {
    poller_.wait(os::now() + kTimeout);
    poller_.dispatch();
    core_.flush();
    flush();
  }

  Time network_deadline() const { return network_.deadline(); }

  wire::Keyring keyring_{.keys = {wire::Key{1}}, .term = 1};

 private:
  bool linger() override { return false; }
  Time deadline() override { return kNever; }
  void serve(os::Poller& /*poller*/) override {}
  Buffer& outbox(OwnerId /*worker*/) override { return to_workers_; }

  Listening own_{0x7f000001};
  Settings settings_{
      .self = own_.address, .incarnation = 1, .inflight_bytes = kMiB, .timeout = kTimeout};
  Buffer to_workers_;
  os::StoreFile store_ = os::StoreFile::create(kMiB).value();
  os::Poller poller_;
  IoThreads threads_{*this, poller_, 1};
  Network network_{settings_, keyring_, poller_, std::move(own_.socket),
                   store_,    threads_, core_,   {}};
  Core core_{settings_, store_.bytes(), network_, *this};
};

TEST_F(StarvedNode, AnswersACrowdThatCallsAtOnceInTwoRounds) {
  std::vector<FarEnd> crowd;
  for (int from = 1; from <= 400; ++from) crowd.push_back(call_as(node(from)));
  go_round();
  for (FarEnd& end : crowd) {
    ASSERT_NO_FATAL_FAILURE(end.shake());
    end.ping();
  }
  go_round();
  for (const FarEnd& end : crowd) ASSERT_TRUE(end.gets_an_answer());
}

TEST_F(StarvedNode, DialsACrowdAPartAtATimeButWithoutAPause) {
  std::vector<Listening> crowd;
  for (int i = 0; i < 50; ++i) ping(crowd.emplace_back(0x7f000002).address);
  flush();
  EXPECT_FALSE(crowd.back().take_call());
  EXPECT_EQ(network_deadline(), Time());
  flush();
  await_readable(crowd.back().socket);
  EXPECT_GT(network_deadline(), Time());
}

TEST_F(StarvedNode, CallsItARefusalOnlyWhenNothingListens) {
  const Address closed = Listening(0x7f000002).address;
  const Listening rude(0x7f000003);
  ping(closed);
  ping(rude.address);
  flush();
  await_readable(rude.socket);
  rude.take_call();
  go_round();
  EXPECT_EQ(trouble_with(closed), Cause::kRefused);
  EXPECT_EQ(trouble_with(rude.address), Cause::kUnreachable);
}

TEST_F(StarvedNode, ReadsNothingFromAConnectionThatALaterOneHasOvertaken) {
  FarEnd old = call_as(node(1));
  go_round();
  FarEnd later = call_as(node(1));
  go_round();
  later.shake();
  later.ping();
  go_round();
  ASSERT_TRUE(later.gets_an_answer());

  old.shake();
  old.ping();
  go_round();
  EXPECT_FALSE(old.gets_an_answer());
  later.ping();
  go_round();
  EXPECT_TRUE(later.gets_an_answer());
}

TEST_F(StarvedNode, KeepsItsLinkWhenACrossedDialArrivesAfterTheFirstAnswer) {
  const Listening other(0x7f000002);
  ping(other.address);
  flush();
  await_readable(other.socket);
  FarEnd winner{other.take_call(), secure::Handshake::accept(keyring_, other.address, {})};
  FarEnd loser = call_as(other.address);
  winner.shake();
  go_round();
  winner.shake();
  ASSERT_TRUE(winner.gets_an_answer());
  winner.ping();
  go_round();
  ASSERT_TRUE(winner.gets_an_answer());

  loser.shake();
  loser.socket = {};
  go_round();
  winner.ping();
  go_round();
  EXPECT_TRUE(winner.gets_an_answer());
}

}  // namespace
}  // namespace plasmid
