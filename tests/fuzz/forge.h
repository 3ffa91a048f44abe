// Makes a message of any kind from the fuzzer's choices.
//
// Random bytes would never name an object that exists. So a struct is filled field by field, by
// type: mostly with refs, owners and addresses that are in play and with small numbers, and now and
// then with anything at all. Nothing here knows any one message.
#pragma once

#include <array>
#include <boost/pfr/core.hpp>
#include <limits>
#include <vector>

#include "all_messages.h"
#include "base/bytes.h"
#include "base/layout.h"
#include "input.h"

namespace plasmid::fuzz {

// Empty, tiny, small, just large, and more than a seeder shows at once.
inline constexpr auto kObjectSizes = std::to_array<std::uint64_t>(
    {0, 1, 1000, 70 * kKiB, Layout::kLargestSmallObject + 1, 1100 * kKiB});

// More than an object has upload slots.
inline constexpr std::size_t kAddresses = 20;

inline Address address_of(std::size_t node) {
  return Address::from_ipv4(0x7f000001, static_cast<std::uint16_t>(node + 1));
}

class Forge {
 public:
  // Most addresses that it makes are those of the first `nodes`. `refs` may grow.
  Forge(Input& input, std::size_t nodes, const std::vector<Ref>& refs)
      : input_(input), nodes_(nodes), refs_(refs) {}

  template <class T>
  T make() {
    T value{};
    fill(value);
    return value;
  }

  template <class T>
  std::vector<T> make_few() {
    std::vector<T> values((input_.below(4) + 1) % 4);
    for (T& value : values) fill(value);
    return values;
  }

  template <class M>
  void append(Buffer& out) {
    const M message = make<M>();
    if constexpr (wire::HasItems<M>) {
      wire::append<M>(out, message, make_few<typename M::Item>());
    } else {
      wire::append(out, message);
    }
  }

  template <class... Ms>
  Buffer any_of(wire::Kinds<Ms...> /*kinds*/) {
    static constexpr std::array kAppends{&Forge::append<Ms>...};
    Buffer out;
    (this->*input_.pick(kAppends))(out);
    return out;
  }

 private:
  std::uint64_t number() {
    static constexpr auto kEdges = std::to_array<std::uint64_t>(
        {64, 4096, 64 * kKiB, kMiB, 0x7fffffff, 0xffffffff, Layout::kLargestObject,
         std::numeric_limits<std::int64_t>::max(), std::numeric_limits<std::uint64_t>::max()});
    const std::size_t choice = input_.below(256);
    if (choice < 144) return choice % 4;
    if (choice < 208) return choice % 64;
    if (choice < 232) return kObjectSizes[choice % kObjectSizes.size()];
    if (choice < 252) return kEdges[choice % kEdges.size()];
    return input_.word();
  }

  // The latest come first, so that a choice keeps its meaning when steps are added before it.
  Ref known_ref() { return refs_.empty() ? Ref{} : refs_.rbegin()[input_.below(refs_.size())]; }

  void fill(Ref& ref) {
    ref = known_ref();
    if (!input_.one_in(8)) return;
    const std::size_t altered = input_.below(boost::pfr::tuple_size_v<Ref>);
    boost::pfr::for_each_field(ref, [&](auto& field, std::size_t index) {
      if (index == altered) fill(field);
    });
  }

  void fill(ObjectId& id) {
    id = known_ref().id;
    if (input_.one_in(8)) id.number = number();
  }

  void fill(OwnerId& owner) { owner = input_.one_in(8) ? OwnerId{number()} : known_ref().id.owner; }

  // The key of the swarm of one object, or of the latest few. See subscription_to() in swarm.cc.
  void fill(wire::SwarmKey& key) {
    std::vector<Ref> refs{known_ref()};
    if (input_.one_in(4) && refs_.size() > 1) refs.assign(refs_.end() - 2, refs_.end());
    std::vector<std::uint64_t> names;
    for (const Ref& ref : refs) {
      names.insert(names.end(),
                   {static_cast<std::uint64_t>(ref.id.owner), ref.id.number, ref.size});
    }
    key = wire::SwarmKey{checksum_of(std::as_bytes(std::span(names)))};
  }

  void fill(Address& address) {
    address = address_of(input_.below(input_.one_in(4) ? kAddresses : nodes_));
  }

  void fill(wire::Route& route) {
    const Ref ref = known_ref();
    route = {ref.id.owner, ref.owner_node};
    if (input_.one_in(2)) fill(route.node);
    if (input_.one_in(8)) fill(route.owner);
  }

  template <class T, std::size_t kSize>
  void fill(std::array<T, kSize>& values) {
    values.fill(make<T>());
  }

  template <class T>
  void fill(T& value) {
    if constexpr (std::is_class_v<T>) {
      boost::pfr::for_each_field(value, [this](auto& field) { this->fill(field); });
    } else {
      value = static_cast<T>(number());
    }
  }

  Input& input_;
  std::size_t nodes_;
  const std::vector<Ref>& refs_;
};

// The one message in `buffer`.
inline wire::Message message_in(Bytes buffer) { return wire::take_message(buffer).value(); }

}  // namespace plasmid::fuzz
