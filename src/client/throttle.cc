#include "client/throttle.h"

#include "wire/backlog.h"
#include "wire/codec.h"

namespace plasmid {
namespace {

constexpr std::uint64_t kLargestSmall = 16 * kKiB;

}  // namespace

RequestThrottle::Account::Account()
    : small{wire::kMostBacklog / 16 * 15}, large{wire::kMostBacklog / 4 * 3} {}

void RequestThrottle::add(wire::Tag tag, Buffer& outbox, std::size_t start) {
  const Bytes message = Bytes(outbox).subspan(start);
  Account& account = accounts_[load<wire::Prefix>(message).kind];
  const std::uint64_t bytes = wire::backlog_of(message.size());
  Line& line = bytes <= kLargestSmall ? account.small : account.large;
  Request& request = requests_.emplace(tag, Request{&account, &line, bytes}).first->second;
  if (line.held.empty() && account.sent < line.limit) {
    account.sent += bytes;
    return;
  }
  request.place = line.held.insert(line.held.end(), {tag, {message.begin(), message.end()}});
  outbox.resize(start);
}

void RequestThrottle::remove(wire::Tag tag, Buffer& outbox) {
  const auto found = requests_.find(tag);
  if (found == requests_.end()) return;
  const Request ended = found->second;
  requests_.erase(found);
  if (ended.place) {
    ended.line->held.erase(*ended.place);
    return;
  }
  Account& account = *ended.account;
  account.sent -= ended.bytes;
  for (Line* line : {&account.small, &account.large}) {
    for (; !line->held.empty() && account.sent < line->limit; line->held.pop_front()) {
      Request& next = requests_.at(line->held.front().tag);
      next.place.reset();
      account.sent += next.bytes;
      extend(outbox, line->held.front().message);
    }
  }
}

bool RequestThrottle::holds(wire::Tag tag) const {
  const auto found = requests_.find(tag);
  return found != requests_.end() && found->second.place.has_value();
}

void RequestThrottle::clear() {
  requests_.clear();
  accounts_.clear();
}

}  // namespace plasmid
