// Spreads the view. A record that changes this node's view is passed on over all its other links.
// What a link has missed, because it is new or for any other reason, is found by comparing digests.
#pragma once

#include <map>
#include <span>

#include "cluster/membership/links.h"
#include "cluster/membership/view.h"

namespace plasmid::membership {

class Gossip {
 public:
  // Major news goes out at once, but no more often than every `spacing`. So however much happens, a
  // node sends a bounded number of messages.
  Gossip(const Time& now, Duration spacing, View& view, ViewLinks& links)
      : now_(now), spacing_(spacing), view_(view), links_(links) {}

  // Merges a record of this node's own making, and passes it on.
  void say(const Record& record) { take(record, {}); }
  void on_records(const ViewLink& from, std::span<const Record> records);

  // Has the two ends of a link that this node has dialed exchange what the other lacks.
  void compare(const ViewLink& link);
  // The link gets all news from here on. False if the digests are malformed.
  bool on_digests(const ViewLink& from, std::span<const std::uint64_t> digests);
  void on_closed(const ViewLink& link) { open_.erase(link); }

  void set_spacing(Duration spacing) { spacing_ = spacing; }
  void flush() {
    if (deadline() <= now_) send_news();
  }
  // Sends minor news too.
  void send_news();
  Time deadline() const { return has_major_news_ ? sent_at_ + spacing_ : kNever; }

 private:
  // Links have numbers, so that news need not go back where it came from. Zero is this node.
  using Source = std::uint32_t;

  struct Item {
    Record record;
    Source source;
  };

  void take(const Record& record, Source source);
  void send(const ViewLink& link, std::span<const Record> records);

  const Time& now_;
  Duration spacing_;
  View& view_;
  ViewLinks& links_;
  std::map<ViewLink, Source> open_;
  Source last_source_ = 0;
  std::vector<Item> tombstones_;  // These two are the news.
  Map<Address, Source> changed_;
  bool has_major_news_ = false;
  Time sent_at_ = Time::min();
};

}  // namespace plasmid::membership
