// A node's connection to the catalog, which Core::catalog() gives. No call here calls back.
//
// The catalog executes a connection's requests in order, and none after those of a later
// connection. Requests that have no reply yet are repeated on each new connection, so every request
// must be idempotent. Replies and notices arrive in the order in which the catalog made them.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "base/time.h"
#include "wire/catalog_messages.h"

namespace plasmid::catalog {

struct Request;

// Valid during the callback.
struct Reply {
  // The first message of this kind.
  template <class M>
  std::optional<wire::In<M>> as() const {
    for (Bytes rest = messages; const auto message = wire::take_message(rest);) {
      if (message->kind == M::kKind) return message->template as<M>();
    }
    return std::nullopt;
  }

  Bytes messages{};
  // Set if the catalog is away (NodeUnreachable: the request may yet take effect), or has refused.
  Failure failure{};
  Error error{};  // The same in words.
};

// Dropping it ends the repeats and the callback, but what has been sent may still take effect. A
// callback may drop its own.
class [[nodiscard]] Pending {
 public:
  Pending() = default;
  explicit Pending(Request* request) : request_(request) {}

  // True until the callback begins.
  explicit operator bool() const;

 private:
  struct Cancel {
    void operator()(Request* request) const;
  };
  std::unique_ptr<Request, Cancel> request_;
};

class Follower {
 public:
  // Subscriptions end with their connection. What is asked here goes ahead of the repeats.
  virtual void on_catalog_connected() {}
  // Every follower is shown every notice.
  virtual void on_catalog_notice(const wire::Message& /*notice*/) {}

 protected:
  ~Follower() = default;
};

enum class Patience : std::uint8_t {
  kTimeout,  // For a worker's call: it fails at gives_up_at().
  kForever,  // For work in the background.
};

class Client {
 public:
  using OnReply = std::function<void(const Reply&)>;

  template <class M>
  Pending ask(const M& request, Patience patience, OnReply on_reply) {
    Buffer encoded;
    wire::append(encoded, request);
    return ask_encoded(std::move(encoded), patience, std::move(on_reply));
  }
  template <wire::HasItems M>
  Pending ask(const M& request, std::span<const typename M::Item> items, Patience patience,
              OnReply on_reply) {
    Buffer encoded;
    wire::append(encoded, request, items);
    return ask_encoded(std::move(encoded), patience, std::move(on_reply));
  }
  // One message, of up to kLargestCatalogRequest bytes.
  virtual Pending ask_encoded(Buffer request, Patience patience, OnReply on_reply) = 0;

  // Followers are called in this order. REQUIRES: it lasts for as long as the Core is given events.
  virtual void follow(Follower& follower) = 0;

  // Welcomed by a catalog of this cluster, whose history has all that this node has seen.
  virtual bool is_connected() const = 0;
  // Since when the catalog has been disconnected, or has owed an answer for long. Else kNever.
  // This is for logs and for extra effort.
  virtual Time away_since() const = 0;
  // It has been away for as long as a call waits. Nothing goes on without the catalog before then.
  virtual bool is_given_up() const = 0;
  // When a call that began to wait at `began` is to fail with failure(). It moves on for as long as
  // the catalog answers, and after a pause of this node.
  virtual Time gives_up_at(Time began) const = 0;
  // A NodeUnreachable that names the catalog.
  virtual Failure failure() const = 0;

  // Why the last try to connect has failed, such as kWrongSecret or kCatalogEnded. Else kNone.
  virtual Cause last_refusal() const = 0;
  // Catalogs, or members, which pass the node on. They are tried in turn.
  virtual void set_addresses(std::span<const Address> addresses) = 0;

  // The node has no --join, and its catalog is inside it.
  virtual bool is_embedded() const = 0;
  // Zero until the first connection, and the same from then on.
  virtual std::uint64_t cluster() const = 0;
  // The catalog's newest, at the last connection. It refuses a request of a newer kind.
  virtual std::uint16_t protocol() const = 0;
  // The latest that this node has seen, which only rises. In a callback: that of the reply or the
  // notice.
  virtual wire::CatalogPosition position() const = 0;
  // True only if the catalog has that position in its history. False if this node cannot tell.
  virtual bool has_followed(const wire::CatalogPosition& position) const = 0;
  // Another node has seen this position, so a catalog that lacks it is an old copy.
  virtual void witness(const wire::CatalogPosition& position) = 0;

 protected:
  ~Client() = default;
};

}  // namespace plasmid::catalog
