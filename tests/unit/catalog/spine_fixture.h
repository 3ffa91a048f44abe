// A node's link and the Machine, joined by hand. No part knows the requests here, so the reply to
// each is a refusal.
#pragma once

#include "catalog/uplink.h"
#include "unit/test_catalog.h"

namespace plasmid::catalog {

inline constexpr Duration kTick = kTimeout / kTicksPerTimeout;

struct LoneNode final : Links, Follower {
  LoneNode(TestCatalog& of, int number, std::optional<std::vector<Address>> catalogs,
           Duration timeout = kTimeout)
      : catalog(of),
        context({.self = node(number),
                 .incarnation = 100U + number,
                 .timeout = timeout,
                 .catalogs = std::move(catalogs)}) {
    uplink.follow(*this);
  }
  ~LoneNode() { disconnect(link); }

  Buffer& outbox(PeerId to) override {
    link = to;
    return sent;
  }
  void send_piece(PeerId /*peer*/, wire::Piece /*piece*/, std::uint64_t /*offset*/) override {}
  void disconnect(PeerId /*link*/) override {
    sent.clear();
    inbox.clear();
    if (session) catalog.close(*std::exchange(session, {}));
  }
  void on_catalog_connected() override { ++connections; }
  void on_catalog_notice(const wire::Message& notice) override {
    notices.push_back(notice.body.size());
  }

  void reset(Cause cause = Cause::kReset) {
    disconnect(link);
    uplink.on_reset(link, cause);
  }

  void run(Time now) {
    context.now = now;
    const Buffer heard = std::exchange(inbox, {});
    for (Bytes rest = heard; const auto message = wire::take_message(rest);)
      EXPECT_TRUE(uplink.on_message(link, *message));
    uplink.flush();
    if (sent.empty() || is_mute) return;
    if (peers.address(link) != TestCatalog::address()) {
      if (answer_elsewhere) answer_elsewhere(peers.address(link));
      return;
    }
    if (!catalog.is_alive()) return reset(Cause::kRefused);
    if (!session) session = catalog.open(inbox);
    catalog.hear(*session, std::exchange(sent, {}), now);
  }

  Pending ask(Patience patience, std::size_t bytes = 0) {
    return uplink.ask(wire::CatalogRefusal{}, std::string(bytes, 'x'), patience,
                      [this](const Reply& reply) { errors.push_back(reply.error); });
  }

  TestCatalog& catalog;
  Context context;
  Peers peers{context, *this};
  PeerId link{};
  Buffer sent;
  Buffer inbox;
  std::optional<SessionId> session;
  std::function<void(const Address&)> answer_elsewhere;
  bool is_mute = false;
  int connections = 0;
  std::vector<std::size_t> notices;
  std::vector<Error> errors;
  Uplink uplink{context, peers};
};

class Spine : public testing::Test {
 protected:
  LoneNode& add_node(std::optional<std::vector<Address>> catalogs = {{TestCatalog::address()}}) {
    nodes_.push_back(std::make_unique<LoneNode>(catalog_, nodes_.size(), std::move(catalogs)));
    pass(0);
    return *nodes_.back();
  }

  void pass(Ticks ticks) {
    for (const Time end = now_ + (ticks * kTick);; now_ += kTick) {
      for (int round = 0; round < 4; ++round) {
        for (const auto& each : nodes_) each->run(now_);
        catalog_.run(now_);
      }
      if (now_ >= end) return;
    }
  }

  void commit() {
    catalog_.machine().stamp();
    pass(0);
  }

  void restart(std::optional<Rows> disk = {}) {
    for (const auto& each : nodes_) each->reset();
    if (disk) catalog_.disk = *disk;
    catalog_.start(now_);
  }

  Time now_{std::chrono::hours(1)};
  TestCatalog catalog_{now_};
  std::vector<std::unique_ptr<LoneNode>> nodes_;
  LoneNode& first_ = add_node();
};

}  // namespace plasmid::catalog
