#include "sim/engine/describe.h"

#include <fmt/core.h>

#include <boost/core/demangle.hpp>
#include <boost/pfr/core.hpp>

#include "all_messages.h"
#include "sim/engine/run.h"
#include "sim/engine/scenario.h"

namespace plasmid::sim {
namespace {

constexpr std::size_t kMostItemsShown = 12;

std::string words(const Ref& ref) {
  return fmt::format("{}({}B,n{})", short_name(ref.id), ref.size, node_at(ref.home));
}
std::string words(const Address& address) { return fmt::format("n{}", node_at(address)); }
std::string words(const ObjectId& id) { return short_name(id); }
std::string words(OwnerId owner) { return short_name(owner); }
std::string words(const wire::Route& route) { return short_name(route.owner); }
std::string words(const Failure& failure) { return describe(failure); }
std::string words(const wire::Outcome& outcome) {
  return outcome.failure ? describe(outcome.failure) : std::to_string(outcome.value);
}
std::string words(const wire::IndexedOutcome& item) {
  return fmt::format("{}:{}", item.index, words(item.outcome));
}
std::string words(const wire::Reported& reported) {
  return fmt::format("{}{}", "+-!*"[static_cast<int>(reported.change)], reported.number);
}
std::string words(const wire::Introduction& other) { return words(other.node); }
std::string words(const wire::Sought& sought) { return std::to_string(sought.number); }

std::string words(const wire::MemberRecord& record) {
  return fmt::format("{}:{:04x}.{}/{:b}{}", words(record.address), record.incarnation & 0xffff,
                     record.counter, record.accusers,
                     record.has(wire::MemberRecord::kGone) ? "/gone" : "");
}

std::string words(const wire::Listing& listing) {
  return fmt::format("{}{}", "LDF"[static_cast<int>(listing.fate)], listing.is_complete ? "" : "+");
}

// Numbers that count on from an incarnation are told apart by their last digits.
template <class T>
std::string words(const T& value) {
  if constexpr (std::ranges::range<T>) {
    return "..";
  } else if constexpr (std::is_class_v<T>) {
    std::string text;
    boost::pfr::for_each_field(value, [&](const auto& field) { text += "," + words(field); });
    return "{" + text.substr(1) + "}";
  } else {
    return std::to_string(static_cast<std::uint64_t>(value) % 100'000'000);
  }
}

#define SHOW(field) \
  if constexpr (requires { message.field; }) text += " " #field "=" + words(message.field)

template <class M>
std::string show(const wire::In<M>& message) {
  std::string text = boost::core::demangle(typeid(M).name());
  text.erase(0, text.rfind(':') + 1);
  SHOW(tag);
  SHOW(route);
  SHOW(owner);
  SHOW(job);
  SHOW(share);
  SHOW(object);
  SHOW(ref);
  SHOW(to);
  SHOW(relay);
  SHOW(block);
  SHOW(pieces);
  SHOW(holds);
  SHOW(swarm);
  SHOW(first);
  SHOW(holder);
  SHOW(is_alive);
  SHOW(rack);
  SHOW(has_slot);
  SHOW(first_word);
  SHOW(held);
  SHOW(keep);
  SHOW(copies);
  SHOW(step);
  SHOW(inspects);
  SHOW(offer);
  SHOW(offers);
  SHOW(failure);
  SHOW(round);
  SHOW(renews);
  SHOW(number);
  SHOW(is_freed);
  SHOW(code);
  SHOW(position);
  SHOW(refusal);
  if constexpr (requires { message.sent; })
    text += fmt::format(" {:.3f}", seconds(Time(Duration(message.sent))));
  if constexpr (std::is_same_v<M, wire::CatalogData> || std::is_same_v<M, wire::Publish> ||
                std::is_same_v<M, wire::CloseShares>) {
    for (Bytes rest = message.items; const auto inner = wire::take_message(rest);)
      text += " [" + describe(*inner) + "]";
  } else if constexpr (wire::HasItems<M> && !std::is_same_v<M, wire::Rejected> &&
                       !std::is_same_v<M, wire::Stats> && !std::is_same_v<M, wire::Put>) {
    for (const auto& item : message.items.first(std::min(message.items.size(), kMostItemsShown))) {
      text += " " + words(item);
    }
  }
  return text;
}

#undef SHOW

}  // namespace

std::string short_name(OwnerId owner) {
  return fmt::format("w{:04x}", static_cast<std::uint64_t>(owner) & 0xffff);
}

std::string short_name(const ObjectId& id) {
  return fmt::format("{}.{}", short_name(id.owner), id.number);
}

std::string describe(const Failure& failure) {
  return fmt::format("{}(n{}: {:.28})", name_of(failure.code), node_at(failure.node),
                     explain(failure.cause));
}

std::string describe(const wire::Message& message) {
  std::string text = fmt::format("kind {}", message.kind);
  const auto keep = [&](const auto& decoded) { text = show(decoded); };
  wire::AllKinds::dispatch(message, keep);
  return text;
}

}  // namespace plasmid::sim
