// The Client, as the Core drives it: it keeps one link to a catalog, or has a Machine of its own.
#pragma once

#include <map>
#include <vector>

#include "catalog/addresses.h"
#include "catalog/client.h"
#include "cluster/peers.h"

namespace plasmid::catalog {

class Machine;
class Uplink;

// The hook lists it among those that can fail, oldest first.
struct Request : ListHook<Request> {
  Uplink* uplink = nullptr;  // Null once it is over.
  wire::Tag tag = 0;
  Time began;
  Buffer encoded;
  Client::OnReply on_reply;
};

class Uplink final : public Client {
 public:
  Uplink(const Context& context, Peers& peers);
  ~Uplink();

  // False if the link must be reset. Both REQUIRE is_catalog_link(link).
  bool on_message(PeerId link, const wire::Message& message);
  void on_reset(PeerId link, Cause cause);
  // Pings the catalog out of turn, unless a ping is open.
  void probe() {
    if (is_connected() && last_pong_ == pings_) ping();
  }
  // Told when each ping left that the catalog answers before the next.
  std::function<void(const Address& catalog, Time asked)> on_pong;
  // True if it may have given the Core more to do.
  bool flush();
  Time deadline() const;

  Pending ask_encoded(Buffer request, Patience patience, OnReply on_reply) override;
  void cancel(Request& request);
  void follow(Follower& follower) override { followers_.push_back(&follower); }
  bool is_connected() const override { return stage_ == Stage::kConnected; }
  Time away_since() const override;
  bool is_given_up() const override;
  Time gives_up_at(Time began) const override;
  Failure failure() const override;
  Cause last_refusal() const override { return refusal_; }
  void set_addresses(std::span<const Address> addresses) override;
  bool is_embedded() const override { return !context_.settings.catalogs; }
  std::uint64_t cluster() const override { return cluster_; }
  std::uint16_t protocol() const override { return protocol_; }
  wire::CatalogPosition position() const override { return followed_.front(); }
  bool has_followed(const wire::CatalogPosition& position) const override;
  void witness(const wire::CatalogPosition& position) override;

 private:
  enum class Stage : std::uint8_t { kResting, kAwaitsWelcome, kConnected, kHangsUp };

  Duration length_of(Ticks ticks) const { return ticks_length(timeout_, ticks); }
  Time connect_at() const;
  Time ping_at() const;
  Time hang_up_at() const;
  Buffer& outbox();
  bool flush_embedded();
  void connect();
  void ping();
  void lose(Cause cause);
  void pass_on(PeerId caller);
  bool on_own_message(const wire::Message& message);
  void on_ping(const wire::CatalogPing& ping);
  void advance(const wire::CatalogPosition& to);
  void on_answer();
  void on_welcome(const wire::In<wire::CatalogWelcome>& welcome);
  void on_data(const wire::In<wire::CatalogData>& data);
  void finish(Request& request, const Reply& reply);

  const Context& context_;
  Peers& peers_;
  Duration timeout_;  // This node's or the catalog's, whichever is shorter.
  Addresses addresses_;
  Address address_;           // Of the link.
  Address blamed_;            // The last that was tried, and was not a member.
  Address silent_;            // The last that was.
  bool has_another_ = false;  // Catalog to try.
  PeerId link_{};
  Stage stage_ = Stage::kResting;
  Cause refusal_ = Cause::kNone;
  std::uint16_t protocol_ = wire::kOldestProtocolVersion;
  std::uint64_t cluster_ = 0;
  decltype(wire::CatalogHello::followed) followed_{};
  std::vector<wire::CatalogPosition> epochs_;  // Their ends, as of the last connection.
  wire::CatalogPosition surpassed_;
  wire::CatalogPosition witnessed_;  // The latest.
  std::uint64_t pings_at_witness_ = 0;
  wire::CatalogPosition offered_;  // By a catalog that has yet to welcome this node.

  Time next_pass_at_ = Time::min();
  Time lost_at_ = kNever;
  std::uint64_t pings_ = 0;
  std::uint64_t last_pong_ = 0;
  Time pinged_at_;
  // The last sign that the catalog hears this node's requests. Notices and welcomes are none.
  Time heard_at_ = Time::min();
  Time owed_since_ = kNever;
  Time woke_at_ = Time::min();  // From a pause of this node.
  Time due_at_ = kNever;        // The deadline after the last flush().

  std::vector<Follower*> followers_;
  wire::Tag last_tag_ = 0;
  std::map<wire::Tag, Request*> requests_;
  List<Request> impatient_;
  Buffer received_;  // The parts of a reply or a notice.

  std::unique_ptr<Machine> embedded_;
  Buffer to_embedded_;
};

}  // namespace plasmid::catalog
