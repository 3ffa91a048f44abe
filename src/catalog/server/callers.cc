#include "catalog/server/callers.h"

#include "catalog/streams.h"
#include "node/log.h"

namespace plasmid::catalog {

class Callers::Caller final : public FrameStream, private os::Poller::Handler {
 public:
  Caller(Callers& of, SessionId id, Greeter::Greeted greeted)
      : callers_(of),
        id_(id),
        socket_(std::move(greeted.socket)),
        connection_(std::move(greeted.connection)) {
    socket_.hand_to(*this);
  }

  const wire::Key& key() const { return connection_.handshake().key(); }

  // These three are false if the connection must be closed.
  bool read() {
    constexpr std::size_t kMostAtOnce = 256 * kKiB;
    for (std::size_t total = 0; total < kMostAtOnce || connection_.hides_input();) {
      const auto room = places();
      const os::Received got =
          connection_.receive(socket_.get(), {room.data(), room.size()}, total < kMostAtOnce);
      if (got.count < 0 && os::would_block()) break;
      if (got.count <= 0 || !mark_filled(got.count)) return false;
      if (!got.more) break;
      total += got.count;
    }
    if (callers_.machine_.has_enough_of(id_)) watch();
    return true;
  }

  // Gives what it has left unsent, unless the node has stopped reading.
  std::size_t watch() {
    const Machine& machine = callers_.machine_;
    const bool is_blocked = blocked_since_ != kNever;
    const bool reads = !machine.has_enough_of(id_);
    const std::size_t unsent = is_blocked ? writer().backlog() : 0;
    callers_.machine_.set_unsent(id_, unsent);
    socket_.watch(reads, is_blocked);
    if (!reads || is_blocked) callers_.held_up_.insert(id_);
    return blocked_since_ >= machine.now() - tick_length(machine.options().timeout) ? unsent : 0;
  }

  // A node that does not read is dropped. It asks again for what it needs when it connects again.
  bool send(Bytes messages) {
    const Machine& machine = callers_.machine_;
    if (blocked_since_ < machine.now() - machine.options().timeout) return false;
    constexpr std::size_t kMostUnsent = 64 * kMiB;
    if (writer().backlog() > kMostUnsent) return false;  // Of notices, which cannot wait.
    extend(writer().messages(), messages);
    if (blocked_since_ == kNever) return write();
    watch();
    return true;
  }

  bool write() {
    blocked_since_ = kNever;
    for (Bytes unsent; !(unsent = writer().unsent().head).empty();) {
      const ssize_t count = connection_.send(socket_.get(), unsent);
      if (count < 0 && !os::would_block()) return false;
      if (count <= 0) blocked_since_ = callers_.machine_.now();
      if (count <= 0) break;
      writer().mark_sent(count);
    }
    watch();
    return true;
  }

 private:
  void on_ready(bool readable, bool writable) override {
    if ((readable && !read()) || (writable && !write())) callers_.close(id_);
  }
  bool on_message(const wire::Message& message) override {
    return callers_.machine_.on_message(id_, message);
  }

  Callers& callers_;
  const SessionId id_;
  os::PolledFd socket_;
  Connection connection_;
  Time blocked_since_ = kNever;
};

Callers::Callers(Resources& resources, os::Poller& poller, Machine& machine)
    : machine_(machine),
      keyring_(resources.keyring),
      greeter_(resources.settings, keyring_, poller, *this,
               os::local_end(resources.listening.get())),
      listener_(
          poller, std::move(resources.listening),
          [this](os::Fd socket) { greeter_.accept(std::move(socket)); },
          [this] { return find_descriptor(); }),
      ticker_(resources.settings.timeout) {}

Callers::~Callers() = default;

bool Callers::find_descriptor() {
  const auto has_one = [this] {
    return os::has_descriptor_to_spare(callers_.size() + greeter_.sockets());
  };
  if (has_one() || (greeter_.shed_stranger(machine_.now()) && has_one())) return true;
  log::warn("descriptors_short", "nodes have to wait; raise the catalog's limit (ulimit -n)");
  return false;
}

void Callers::on_greeted(Greeter::Greeted greeted) {
  if (greeted.peer.second != wire::Purpose::kCatalog) return;
  const SessionId id = machine_.open();
  if (!find_or_make(callers_, id, *this, id, std::move(greeted)).read()) close(id);
}

void Callers::close(SessionId id) {
  callers_.erase(id);
  machine_.on_closed(id);
}

void Callers::deliver(const std::map<SessionId, Buffer>& said) {
  for (const auto& [id, messages] : said) {
    Caller* caller = find_stable(callers_, id);
    if (caller != nullptr && !caller->send(messages)) close(id);
  }
  review_the_held_up();
}

void Callers::review_the_held_up() {
  std::size_t unsent = 0;
  for (const SessionId id : std::exchange(held_up_, {})) {
    if (Caller* caller = find_stable(callers_, id)) unsent += caller->watch();
  }
  machine_.set_unsent(unsent);
}

void Callers::on_time(Time now) {
  listener_.on_time(now);
  if (ticker_.take_tick(now)) greeter_.tick([] { return false; });
  review_the_held_up();
  ticker_.run_if(!greeter_.idle() || !held_up_.empty(), now);
}

void Callers::set_keys(std::vector<wire::Key> keys) {
  keyring_.keys = std::move(keys);
  std::vector<SessionId> withdrawn;
  for (const auto& [id, caller] : callers_) {
    if (!keyring_.accepts(caller->key())) withdrawn.push_back(id);
  }
  for (const SessionId id : withdrawn) close(id);
}

}  // namespace plasmid::catalog
