#include "sim/cluster/catalog_host.h"

#include <set>

#include "catalog/machine.h"
#include "catalog/streams.h"
#include "sim/engine/describe.h"
#include "sim/engine/process.h"

namespace plasmid::sim {

class CatalogHost::Server final : public Process {
 public:
  explicit Server(CatalogHost& host)
      : Process(host.run_, host.cores_),
        machine({run_.scenario.timeout, run_.scenario.retire_after, run_.dice.below(UINT64_MAX)},
                run_.now()),
        host_(host) {
    if (const Result<> loaded = machine.load(host.disk); !loaded)
      run_.violate("catalog loads", "{}", loaded.error().message);
    machine.await_witnesses();
    listener() = [this](std::shared_ptr<Socket> socket) {
      const catalog::SessionId id = machine.open();
      Caller& caller = callers_.try_emplace(id, *this, id, std::move(socket)).first->second;
      caller.socket->on_ready = [this, id] {
        ready_.insert(id);
        wake();
      };
    };
    wake();
  }
  ~Server() { listener() = nullptr; }

  void crash(bool loses_power) {
    if (round_ && !host_.is_disk_full && run_.dice.one_in(2)) round_->batch.apply_to(host_.disk);
    for (auto& [id, caller] : callers_) {
      if (loses_power) caller.socket->abort();
    }
  }

  catalog::Machine machine;

 private:
  // A byte stands for each step of the handshake, as in the Shell.
  struct Caller final : catalog::FrameStream {
    Caller(Server& of, catalog::SessionId session, std::shared_ptr<Socket> accepted)
        : server(of), id(session), socket(std::move(accepted)) {}
    ~Caller() { socket->close(); }

    bool on_message(const wire::Message& message) override {
      const auto hello = message.as<wire::CatalogHello>();
      if (hello && hello->cluster == 0 && !server.host_.admits_newcomers_) return false;
      if (server.machine.on_message(id, message)) return true;
      server.run_.violate("protocol", "the catalog refuses {}", describe(message));
      return false;
    }

    bool read() {
      for (std::array<std::byte, 1> step{}; greetings < 2 && socket->read(step) > 0;) {
        if (++greetings == 1) socket->write(step);
      }
      while (socket->is_readable()) {
        if (!mark_filled(socket->read(places().front()))) return false;
      }
      return !socket->has_failed();
    }

    void write() {
      for (Bytes head; socket->room() > 0 && !(head = writer().unsent().head).empty();) {
        socket->write(head);
        writer().mark_sent(head.size());
      }
    }

    Server& server;
    catalog::SessionId id;
    std::shared_ptr<Socket> socket;
    int greetings = 0;
  };

  std::function<void(std::shared_ptr<Socket>)>& listener() {
    return host_.fabric_.hosts[run_.scenario.catalog()].accept;
  }

  Time step() override {
    const Time now = run_.now();
    machine.set_time(now);
    for (const catalog::SessionId id : std::exchange(ready_, {})) {
      const auto caller = callers_.find(id);
      if (caller == callers_.end()) continue;
      caller->second.write();
      if (caller->second.read()) continue;
      callers_.erase(caller);
      machine.on_closed(id);
    }
    if (round_ && now >= committed_at_) end_commit();
    if (!round_) {
      round_ = machine.take_round();
      if (round_->batch.empty()) end_commit();
      if (round_)
        committed_at_ = now + run_.dice.spread(Duration(20'000), run_.scenario.tick() / 20);
    }
    return round_ ? committed_at_ : machine.deadline();
  }

  void end_commit() {
    committed_at_ = run_.now() + run_.scenario.tick();
    if (host_.is_disk_full && !round_->batch.empty()) return;
    round_->batch.apply_to(host_.disk);
    for (const auto& [id, said] : round_->said) {
      const auto found = callers_.find(id);
      if (found == callers_.end()) continue;
      Caller& caller = found->second;
      run_.hash(checksum_of(said));
      for (Bytes rest = run_.prints_trace() ? said : Bytes(); auto each = wire::take_message(rest);)
        run_.note("catalog > n{} {}", caller.socket->far_host(), describe(*each));
      extend(caller.writer().messages(), said);
      caller.write();
    }
    round_.reset();
  }

  CatalogHost& host_;
  std::map<catalog::SessionId, Caller> callers_;
  std::set<catalog::SessionId> ready_;
  std::optional<catalog::Machine::Round> round_;
  Time committed_at_;
};

CatalogHost::CatalogHost(Run& run, Fabric& fabric) : run_(run), fabric_(fabric) {
  catalog::Machine::first_batch(run.dice.below(UINT64_MAX)).apply_to(disk);
  start();
}

CatalogHost::~CatalogHost() = default;

catalog::Machine* CatalogHost::machine() const { return server_ ? &server_->machine : nullptr; }

void CatalogHost::kill(bool loses_power) {
  server_->crash(loses_power);
  server_.reset();
}

void CatalogHost::start(bool admits_newcomers) {
  ++starts_;
  admits_newcomers_ = admits_newcomers;
  server_ = std::make_unique<Server>(*this);
}

void CatalogHost::pause() { server_->pause(); }
void CatalogHost::resume() { server_->resume(); }
bool CatalogHost::is_running() const { return server_ && !server_->is_paused(); }

}  // namespace plasmid::sim
