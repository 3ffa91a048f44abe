// The catalog's decisions, without its I/O. The server, the simulator and a cluster of one drive it
// in the same way:
//
//     set_time(now);  any events;  take_round();  commit its batch;  send what it has said
//
// Events may go on during a commit, and make up the next round. A commit that fails is repeated,
// or else the Machine is unloaded.
#pragma once

#include <array>
#include <list>
#include <memory>
#include <set>

#include "base/containers.h"
#include "catalog/history.h"

namespace plasmid::catalog {

class Machine final : public Host {
 public:
  // Requests are held, in order, while the round and what earlier ones have left unsent are this
  // large. So are a session's, once it has its share of that.
  static constexpr std::size_t kLargestRound = 16 << 20;

  struct Round {
    Batch batch;
    std::map<SessionId, Buffer> said;
  };

  struct Counts {
    std::map<std::uint32_t, std::uint64_t> requests;  // By kind.
    std::uint64_t refusals = 0;
  };

  // The rows of a new cluster's catalog.
  static Batch first_batch(std::uint64_t seed);

  Machine(const Options& options, Time now);
  ~Machine();
  // Until then it sends all nodes away. After an error there is no other call.
  Result<> load(const Rows& rows);
  // Says nothing until every node in reach has dialed, since one may know the rows to be old.
  void await_witnesses();
  // Forgets the rows and all that has not been committed, since another catalog leads.
  void unload();
  bool is_loaded() const { return is_loaded_; }
  // Where the nodes that it sends away may find the catalog that leads.
  void set_leader(std::vector<Address> addresses) { leader_ = std::move(addresses); }

  void set_time(Time now) { now_ = now; }
  SessionId open();
  // False for a breach of the protocol: the connection must then be closed.
  [[nodiscard]] bool on_message(SessionId id, const wire::Message& message);
  void on_closed(SessionId id);
  // What the server has been unable to send: to one session, and to all that are still reading.
  void set_unsent(SessionId id, std::size_t bytes) { sessions_.at(id).unsent = bytes; }
  void set_unsent(std::size_t bytes) { unsent_ = bytes; }
  // So many of its requests are held that its connection should not be read.
  bool has_enough_of(SessionId id) const { return sessions_.at(id).held_bytes >= kShareOfSession; }

  // REQUIRES: the last round has been committed.
  Round take_round();
  // When take_round() is next due.
  Time deadline() const;

  const History& history() const { return history_; }
  const Counts& counts() const { return counts_; }
  std::size_t connected() const { return by_incarnation_.size(); }
  // Set while it serves nobody, since this node has seen what its history lacks.
  std::optional<Address> disputer() const;

  void put(Table table, const Fields& key, const Fields& value) override;
  void erase(Table table, const Fields& key) override;
  void send(SessionId session, wire::Tag tag, Bytes messages) override;
  const Options& options() const override { return options_; }
  Time now() const override { return now_; }
  Random& random() override { return random_; }
  wire::CatalogPosition stamp() override;
  bool has_in_history(const wire::CatalogPosition& position) const override {
    return history_.has(position);
  }
  const SessionId* session_of(std::uint64_t incarnation) const override;
  Time heard_at(SessionId session) const override;
  void end_cluster() override { ends_cluster_ = true; }
  MembersPart& members() override;
  JobsPart& jobs() override;
  SharesPart& shares() override;
  KeysPart& keys() override;

 private:
  static constexpr std::size_t kShareOfSession = 1 << 20;

  enum class Stage : std::uint8_t { kAwaitsHello, kWelcomed, kDismissed };

  struct Session {
    Call caller;
    Stage stage = Stage::kAwaitsHello;
    Duration timeout{};
    std::uint64_t last_ping = 0;
    Time heard_at{};
    Buffer request{};  // The parts that have come.
    std::list<Buffer> held{};
    std::size_t held_bytes = 0;
    std::size_t unsent = 0;
  };

  Time opens_at() const;
  void write_head();
  void make_parts();
  void load_history(Table table, FieldReader& value);
  void write_lists();
  void write(Table table, const Fields& key, const Fields* value);
  std::uint64_t draw_id() { return 1 + random_.below(UINT64_MAX); }
  Buffer& outbox(SessionId id);
  void on_hello(Session& session, const wire::CatalogHello& hello);
  void dispute(std::span<const wire::CatalogPosition> lacking, Time until);
  Cause objection_to(const wire::CatalogHello& hello);
  bool would_be_misfit(const wire::CatalogHello& hello);
  bool execute(Session& session, const wire::Message& message);
  bool has_room_for(const Session& session) const;
  void execute_held();
  void on_data(Session& session, const wire::In<wire::CatalogData>& data);
  void on_request(const Call& call, Bytes request);
  void adopt_timeout();
  void end(Session& session);
  void dismiss(Session& session, Cause cause);
  void dismiss_all(Cause cause);
  void begin_next_cluster();

  Options options_;
  Time now_;
  Random random_;
  History history_;
  // As of the last round that was taken, and of the last that is known to be committed. The second
  // outlasts unload(), so that rows which have gone back in time are known for that.
  wire::CatalogPosition taken_;
  wire::CatalogPosition committed_;
  std::uint64_t led_cluster_ = 0;
  bool is_loaded_ = false;
  std::vector<Address> leader_;
  bool has_own_epoch_ = false;
  bool ends_cluster_ = false;
  Time started_at_ = Time::min();  // If it awaits witnesses.
  Address disputer_;
  Time disputed_until_ = Time::min();
  std::uint64_t last_session_ = 0;
  std::map<SessionId, Session> sessions_;
  Map<std::uint64_t, SessionId> by_incarnation_;  // Those that are welcomed.
  std::multiset<Duration> timeouts_;              // Of the same.
  std::multiset<wire::Protocols> protocols_;      // Of the same.
  Round round_;
  std::size_t round_bytes_ = 0;
  std::size_t unsent_ = 0;
  std::list<SessionId> turns_;  // Those with requests that are held.
  bool is_stamped_ = false;
  Counts counts_;
  std::array<std::unique_ptr<Part>, 4> parts_;  // In the order of their tables.
};

}  // namespace plasmid::catalog
