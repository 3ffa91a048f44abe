#include "node/status/survey.h"

#include <poll.h>
#include <sys/socket.h>

#include <list>

#include "base/units.h"
#include "os/process.h"
#include "os/random.h"
#include "os/tcp.h"

namespace plasmid::status {
namespace {

constexpr std::size_t kMostAtOnce = 256;
constexpr int kLongestReport = 192 * kKiB;
constexpr Duration kPatience = std::chrono::seconds(3);
constexpr std::string_view kSilence = "it did not answer within 3 s";
constexpr int kPollMilliseconds = 50;

// The handshake, and then a report that ends with the connection.
class Visit {
 public:
  Visit(const wire::Key& key, const Address& node, Answer& answer)
      : answer_(answer),
        handshake_(
            wire::Handshake::dial(key, wire::kVisitor, node, os::unpredictable<wire::Nonce>())),
        socket_(os::dial_tcp(node, 2 * kPatience)) {
    if (!socket_)
      end(explain(os::is_out_of_descriptors() ? Cause::kNoDescriptors : Cause::kRefused));
  }

  bool is_over() const { return !socket_; }
  pollfd interest() {
    return {socket_.get(), static_cast<short>(handshake_.outbox().empty() ? POLLIN : POLLOUT), 0};
  }

  void advance(bool is_ready) {
    if (is_over()) return;
    if (is_ready) handshake_.outbox().empty() ? read() : write();
    if (!is_ready && os::now() > began_ + kPatience) end(kSilence);
  }

 private:
  void write() {
    const Buffer said = std::exchange(handshake_.outbox(), {});
    const ssize_t count = send(socket_.get(), said.data(), said.size(), MSG_NOSIGNAL);
    if (count != std::ssize(said)) end(explain(Cause::kRefused));
  }

  void read() {
    std::array<char, 16 * kKiB> text;
    const bool is_report = handshake_.succeeded();
    const MutableBytes room =
        is_report ? std::as_writable_bytes(std::span(text)) : handshake_.room();
    const ssize_t count = recv(socket_.get(), room.data(), room.size(), 0);
    if (count < 0 && os::would_block()) return;
    if (count <= 0) return end(is_report && count == 0 ? "" : "it hung up");
    if (is_report) {
      answer_.report.append(text.data(), count);
      if (answer_.report.size() > kLongestReport) end("its report is too long");
      return;
    }
    handshake_.mark_filled(count);
    if (handshake_.failure() != Cause::kNone) end(explain(handshake_.failure()));
  }

  void end(std::string_view failure) {
    answer_.failure = failure;
    answer_.took = os::now() - began_;
    socket_ = {};
  }

  Answer& answer_;
  Time began_ = os::now();
  wire::Handshake handshake_;
  os::Fd socket_;
};

}  // namespace

std::vector<Answer> survey(std::span<const Member> members, const wire::Key& key,
                           const std::stop_token& stop) {
  std::vector<Answer> answers(members.size(), {.failure = "its host cannot be found"});
  std::list<Visit> visits;
  for (std::size_t next = 0;
       (next < members.size() || !visits.empty()) && !stop.stop_requested();) {
    for (; next < members.size() && visits.size() < kMostAtOnce; ++next) {
      if (members[next].address) visits.emplace_back(key, *members[next].address, answers[next]);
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

void answer_visitor(int socket, std::string_view report) {
  setsockopt(socket, SOL_SOCKET, SO_SNDBUF, &kLongestReport, sizeof kLongestReport);
  send(socket, report.data(), report.size(), MSG_NOSIGNAL);
}

}  // namespace plasmid::status
