// One subject of the catalog: its members, jobs, shares or keys. A part keeps its state in
// memory, and records each change as rows, from which it is rebuilt at a start. It does no I/O.
//
// All that is written between two commits is stored together or not at all, and nothing that a part
// says leaves the catalog until all that was written before it is stored.
#pragma once

#include <string_view>

#include "base/random.h"
#include "base/time.h"
#include "catalog/rows.h"
#include "wire/catalog_messages.h"

namespace plasmid::catalog {

class MembersPart;
class JobsPart;
class SharesPart;
class KeysPart;

// One connection. Ids are never used again, and an incarnation has at most one at a time.
enum class SessionId : std::uint64_t {};

// A request. It may be kept, and answered later.
struct Call {
  SessionId session{};
  wire::Tag tag = 0;
  Address node{};
  std::uint64_t incarnation = 0;
  wire::Protocols protocols{};  // The caller's. A reply of a newer kind must not be sent.
};

struct Options {
  Duration timeout = std::chrono::seconds(10);
  Duration retire_after = std::chrono::minutes(5);
  std::uint64_t seed = 0;  // Random, and new at every start.
  Duration wall_offset{};  // Added to a Time, it gives the time since 1970.
  // `timeout` then changes: it is the longest of those of the connected nodes.
  bool takes_nodes_timeout = false;
  bool is_embedded = false;  // In its only node.
};

// The Machine, as its parts see it. No call here calls back.
class Host {
 public:
  virtual void put(Table table, const Fields& key, const Fields& value) = 0;
  virtual void erase(Table table, const Fields& key) = 0;

  // A call gets one reply or one refusal. These do nothing if the session has closed.
  template <class M, class... Items>
  void reply(const Call& call, const M& message, const Items&... items) {
    send(call.session, call.tag, encode(message, items...));
  }
  void refuse(const Call& call, ErrorCode code, std::string_view why) {
    reply(call, wire::CatalogRefusal{code}, why);
  }
  template <class M, class... Items>
  void notify(SessionId session, const M& message, const Items&... items) {
    send(session, 0, encode(message, items...));
  }
  // Any number of messages, of any size. The tag is a call's, or zero for notices.
  virtual void send(SessionId session, wire::Tag tag, Bytes messages) = 0;

  virtual const Options& options() const = 0;
  virtual Time now() const = 0;  // Means nothing after a restart: store wall_time().
  Duration wall_time() const { return now().time_since_epoch() + options().wall_offset; }
  virtual Random& random() = 0;

  // The position of the commit that will have this round's rows. There is one even without rows.
  virtual wire::CatalogPosition stamp() = 0;
  // False if this catalog has been restored from a backup that is older than that.
  virtual bool has_in_history(const wire::CatalogPosition& position) const = 0;

  // Null if the incarnation is not connected.
  virtual const SessionId* session_of(std::uint64_t incarnation) const = 0;
  // When that session last spoke. A node that runs does so at least twice in a timeout.
  virtual Time heard_at(SessionId session) const = 0;

  // At the end of this round: sends what has been said, closes every session, erases all rows,
  // makes the parts anew, and draws a new id for the cluster.
  virtual void end_cluster() = 0;

  // Not for a part's constructor.
  virtual MembersPart& members() = 0;
  virtual JobsPart& jobs() = 0;
  virtual SharesPart& shares() = 0;
  virtual KeysPart& keys() = 0;

 protected:
  ~Host() = default;

 private:
  template <class M, class... Items>
  static Buffer encode(const M& message, const Items&... items) {
    Buffer encoded;
    wire::append(encoded, message, items...);
    return encoded;
  }
};

class Part {
 public:
  virtual ~Part() = default;

  // Each of this part's rows, in order of table. False if it makes no sense: nothing then starts.
  virtual bool load(Table table, FieldReader& key, FieldReader& value) = 0;
  // After all parts' rows.
  virtual void on_loaded() {}

  // False, with nothing changed, if the request is another part's or is malformed.
  virtual bool on_request(const Call& call, const wire::Message& request) = 0;
  // The caller has dropped its Pending. The call may have been answered, or be another part's.
  virtual void on_cancel(const Call& /*call*/) {}
  // Its kept calls and its subscriptions are over. `last` has no tag.
  virtual void on_closed(const Call& /*last*/) {}

  // Once in each round, after the requests: the place for timers, and to send notices in batches.
  virtual void flush() {}
  virtual Time deadline() const { return kNever; }
};

}  // namespace plasmid::catalog
