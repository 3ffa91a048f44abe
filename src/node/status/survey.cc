#include "node/status/survey.h"

#include <poll.h>
#include <sys/socket.h>

#include <list>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "os/process.h"
#include "os/tcp.h"

namespace plasmid::status {
namespace {

constexpr std::size_t kMostAtOnce = 256;
constexpr int kLongestReport = 192 * kKiB;
constexpr Duration kPatience = std::chrono::seconds(3);
constexpr std::string_view kSilence = "it did not answer within 3 s";
constexpr std::string_view kHangUp = "it hung up";
constexpr std::string_view kOtherUser = "it is another user's; give both the same --secret-file";
constexpr int kPollMilliseconds = 50;
// Few, since a proxy with nobody behind it breaks every connection.
constexpr int kMostBreaks = 3;

// The handshake, and then a report that ends with the connection.
class Visit {
 public:
  Visit(const wire::Keyring& keyring, const std::optional<os::SocketTable>& sockets,
        const Address& node, Answer& answer)
      : keyring_(keyring),
        sockets_(sockets),
        node_(node),
        answer_(answer),
        connection_(Connection::dial(keyring, wire::kVisitor, node)) {
    connect();
  }

  bool is_over() const { return !socket_; }
  pollfd interest() {
    return {socket_.get(), static_cast<short>(connection_.awaits_writable() ? POLLOUT : POLLIN), 0};
  }

  void advance(bool is_ready) {
    if (is_over()) return;
    if (is_ready) connection_.is_open() ? read_report() : shake_hands();
    if (is_ready || os::now() <= began_ + kPatience) return;
    answer_.is_occupied = connection_.has_spoken();
    end(kSilence);
  }

 private:
  void connect() {
    socket_ = {};
    socket_ = os::dial_tcp(node_, 2 * kPatience);
    if (!socket_)
      end(explain(os::is_out_of_descriptors() ? Cause::kNoDescriptors : Cause::kRefused));
  }

  bool dial_again() {
    if (os::now() > began_ + kPatience) return false;
    answer_.report.clear();
    connection_ = Connection::dial(keyring_, wire::kVisitor, node_);
    connect();
    return true;
  }

  // One broken connection says nothing about the node.
  void on_break(std::string_view failure) {
    if (++breaks_ >= kMostBreaks || !dial_again()) end(failure);
  }

  void shake_hands() {
    const Cause failure = connection_.shake_hands(socket_.get(), !connection_.awaits_writable());
    if (failure == Cause::kReset && dial_again()) return;
    if (failure == Cause::kUnreachable) return on_break(explain(failure));
    answer_.is_mismatch = failure != Cause::kNone && !Failure{.cause = failure}.is_silence();
    answer_.is_occupied =
        answer_.is_mismatch || failure == Cause::kOtherCluster || connection_.is_open();
    if (failure != Cause::kNone) return end(explain(failure));
    if (!connection_.is_open()) return;
    // As in Greeter::is_trusted(). The other end cannot have closed yet, since it awaits the Proof.
    if (sockets_ && sockets_->user_at_other_end(socket_.get()) != geteuid()) return end(kOtherUser);
    if (!connection_.finish_handshake(socket_.get(), false)) on_break(kHangUp);
  }

  void read_report() {
    std::array<char, 16 * kKiB> text;
    const std::array places{MutableBytes(std::as_writable_bytes(std::span(text)))};
    for (os::Received got{.more = true}; got.more;) {
      got = connection_.receive(socket_.get(), places);
      if (got.count < 0 && os::would_block()) return;
      if (got.count == 0 && !answer_.report.empty()) {
        // A proxy may end a broken connection cleanly. The last try's text is left to its reader.
        return nlohmann::json::accept(answer_.report) ? end("") : on_break("");
      }
      if (got.count <= 0) return on_break(kHangUp);
      answer_.report.append(text.data(), got.count);
      if (answer_.report.size() > kLongestReport) return end("its report is too long");
    }
  }

  void end(std::string_view failure) {
    answer_.failure = failure;
    answer_.took = os::now() - began_;
    socket_ = {};
  }

  const wire::Keyring& keyring_;
  const std::optional<os::SocketTable>& sockets_;  // Only without a secret.
  Address node_;
  Answer& answer_;
  Time began_ = os::now();
  int breaks_ = 0;
  Connection connection_;
  os::Fd socket_;
};

}  // namespace

std::vector<Answer> survey(std::span<const Member> members, const wire::Keyring& keyring,
                           const std::stop_token& stop) {
  std::vector<Answer> answers(members.size(), {.failure = "its host cannot be found"});
  const bool has_secret = !keyring.accepts(wire::key_from_secret(""));
  const std::optional<os::SocketTable> sockets =
      has_secret ? std::nullopt : os::SocketTable::open();
  if (!has_secret && !sockets && os::is_out_of_descriptors()) {
    return {members.size(), {.failure = std::string(explain(Cause::kNoDescriptors))}};
  }
  std::list<Visit> visits;
  const auto has_room = [&] {
    return visits.empty() ||
           (visits.size() < kMostAtOnce && os::has_descriptor_to_spare(visits.size()));
  };
  for (std::size_t next = 0;
       (next < members.size() || !visits.empty()) && !stop.stop_requested();) {
    for (; next < members.size() && has_room(); ++next) {
      if (members[next].address)
        visits.emplace_back(keyring, sockets, *members[next].address, answers[next]);
    }
    std::vector<pollfd> interests;
    interests.reserve(visits.size());
    for (Visit& visit : visits) interests.push_back(visit.interest());
    poll(interests.data(), interests.size(), kPollMilliseconds);
    auto interest = interests.begin();
    for (Visit& visit : visits) visit.advance(interest++->revents != 0);
    visits.remove_if([](const Visit& visit) { return visit.is_over(); });
  }
  return answers;
}

void answer_visitor(int socket, Connection& connection, std::string_view report) {
  setsockopt(socket, SOL_SOCKET, SO_SNDBUF, &kLongestReport, sizeof kLongestReport);
  connection.send(socket, std::as_bytes(std::span(report)));
}

}  // namespace plasmid::status
