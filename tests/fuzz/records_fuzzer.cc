// Sits between two RecordStreams. It passes their bytes on in any amounts, and may once alter, drop
// or repeat some. The receiver must deliver, and leave in memory, only what was sent before that.
#include <sys/socket.h>

#include <array>
#include <cstring>
#include <utility>

#include "base/units.h"
#include "input.h"
#include "node/peers/record_stream.h"

namespace plasmid::fuzz {
namespace {

// Much of a frame is refused, and has to be offered again.
std::array<os::Fd, 2> narrow_pair() {
  std::array<int, 2> ends{};
  check(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) == 0, "there are sockets");
  const int bytes = 20 * kKiB;
  setsockopt(ends[0], SOL_SOCKET, SO_SNDBUF, &bytes, sizeof bytes);
  return {os::Fd(ends[0]), os::Fd(ends[1])};
}

Bytes store() {
  static const Buffer bytes = [] {
    Buffer made(400 * kKiB);
    for (std::size_t at = 0; at < made.size(); ++at)
      made[at] = static_cast<std::byte>(1 + (at % 251));
    return made;
  }();
  return bytes;
}

class Scene {
 public:
  explicit Scene(Input& input) : input_(input) {}

  void take_step() {
    const std::size_t step = input_.below(16);
    if (step < 5) return send(true);
    if (step < 10) return pass_on(length());
    if (step < 15) return receive({length(), length(), length()});
    meddle();
  }

  void wind_down() {
    while (!has_failed_ && (!head_.empty() || !payload_.empty() || !on_wire_.empty() ||
                            os::is_readable(out_[1].get()) || is_receivable())) {
      send(false);
      pass_on(kMiB);
      receive({64 * kKiB});
    }
    check(has_meddled_ || delivered_ == sent_.size(), "without damage, everything arrives");
  }

 private:
  std::size_t length() {
    static constexpr std::array<std::size_t, 8> kNear{
        1, 1, 10, 100, 2 * kKiB, RecordStream::kLongest, 60 * kKiB, 300 * kKiB};
    const std::size_t near = input_.pick(kNear);
    return near - std::min<std::size_t>(near - 1, 2) + input_.below(24);
  }

  void send(bool may_begin) {
    if (may_begin && sent_.size() < 100 * kKiB && head_.empty() && payload_.empty()) {
      extend(sent_, head_ = store().first(length()));
      for (std::size_t parts = input_.below(4); parts > 0; --parts)
        extend(sent_, payload_.emplace_back(Extent{input_.below(200), length()}).of(store()));
    }
    if (head_.empty() && payload_.empty()) return;
    std::size_t count = std::max<ssize_t>(sender_.send(out_[0].get(), head_, payload_, store()), 0);
    const auto take = [&](std::size_t most) {
      const std::size_t taken = std::min(count, most);
      count -= taken;
      return taken;
    };
    head_ = head_.subspan(take(head_.size()));
    for (Extent& part : payload_) {
      const std::size_t taken = take(part.length);
      part = {part.offset + taken, part.length - taken};
    }
    std::erase_if(payload_, [](Extent part) { return part.length == 0; });
  }

  void tap() {
    static std::array<std::byte, 64 * kKiB> bytes;
    const ssize_t count = recv(out_[1].get(), bytes.data(), bytes.size(), 0);
    extend(on_wire_, Bytes(bytes).first(std::max<ssize_t>(count, 0)));
  }

  void pass_on(std::size_t most) {
    tap();
    const ssize_t count = ::send(in_[0].get(), on_wire_.data(), std::min(most, on_wire_.size()), 0);
    on_wire_.erase(on_wire_.begin(), on_wire_.begin() + std::max<ssize_t>(count, 0));
  }

  void meddle() {
    tap();
    if (on_wire_.empty() || std::exchange(has_meddled_, true)) return;
    const Buffer some(on_wire_.begin(), on_wire_.begin() + std::min(length(), on_wire_.size()));
    const std::size_t how = input_.below(3);
    if (how == 0) input_.flip_a_bit(on_wire_);
    if (how == 1) on_wire_.erase(on_wire_.begin(), on_wire_.begin() + some.size());
    if (how == 2) on_wire_.insert(on_wire_.begin(), some.begin(), some.end());
  }

  bool is_receivable() const { return receiver_.hides_input() || os::is_readable(in_[1].get()); }

  void receive(std::initializer_list<std::size_t> sizes) {
    static Buffer memory(kMiB);  // All zeros between calls.
    std::vector<MutableBytes> places;
    std::size_t room = 0;
    for (const std::size_t size : sizes)
      places.push_back(MutableBytes(memory).subspan(std::exchange(room, room + size), size));
    const bool may_read = !receiver_.hides_input() || !input_.one_in(4);
    const os::Received got = receiver_.receive(in_[1].get(), places, may_read);
    const bool fails = got.count < 0 && errno == EBADMSG;
    check(fails ? has_meddled_ : !has_failed_, "only damage fails, and for good");
    check(fails || got.more || !receiver_.hides_input(), "hidden input is announced");
    has_failed_ = fails;

    // A call that fails may have filled some places first. No byte that is sent is zero.
    const std::size_t left = strnlen(reinterpret_cast<const char*>(memory.data()), room);
    check(fails || std::cmp_equal(left, std::max<ssize_t>(got.count, 0)), "all is reported");
    check(delivered_ + left <= sent_.size() &&
              (left == 0 || std::memcmp(memory.data(), &sent_[delivered_], left) == 0),
          "what is left in memory was sent");
    std::memset(memory.data(), 0, left);
    check(std::memcmp(memory.data(), &memory[1], room) == 0, "nothing else is left");
    delivered_ += std::max<ssize_t>(got.count, 0);
  }

  Input& input_;
  std::array<os::Fd, 2> out_ = narrow_pair();
  std::array<os::Fd, 2> in_ = narrow_pair();
  RecordStream sender_{secure::Session()};
  RecordStream receiver_{secure::Session()};
  Bytes head_;
  std::vector<Extent> payload_;
  Buffer sent_;
  Buffer on_wire_;
  std::size_t delivered_ = 0;
  bool has_meddled_ = false;
  bool has_failed_ = false;
};

}  // namespace

void run(Input& input) { play<Scene>(input); }

}  // namespace plasmid::fuzz
