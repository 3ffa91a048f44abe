#include "node/peers/own_name.h"

#include <fmt/format.h>
#include <net/if.h>

#include <algorithm>
#include <set>
#include <vector>

#include "node/log.h"
#include "os/tcp.h"

namespace plasmid {
namespace {

using status::Member;
using Locals = std::vector<os::LocalAddress>;

Member named_by(Address host, std::uint16_t port) {
  host.port = port;
  return {host.to_string(), host};
}

bool has(const Locals& locals, const Address& address) {
  return std::ranges::any_of(locals, [&](const auto& each) { return each.host.ip == address.ip; });
}

// Keeps those that pass the test, unless none does.
template <class Test>
void prefer(Locals& locals, Test test) {
  if (std::ranges::any_of(locals, test)) std::erase_if(locals, std::not_fn(test));
}

// The members that show which network the cluster is on. Every machine has loopback.
std::vector<Member> telling(std::span<const Member> members) {
  std::vector<Member> kept(members.begin(), members.end());
  std::erase_if(kept,
                [](const Member& each) { return !each.address || each.address->is_loopback(); });
  return kept;
}

// By the first of these that any of `locals` passes: packets to a member come from
// it; it is meant for other machines. Several results mean that the evidence is ambiguous.
std::vector<Member> candidates(Locals locals, std::uint16_t port, bool prefers_ipv4,
                               std::span<const Member> members) {
  std::vector<Member> found;
  std::set<Address> hosts;
  for (const Member& member : telling(members)) {
    const std::optional<Address> source = os::source_towards(*member.address);
    if (source && has(locals, *source)) hosts.insert(*source);
  }
  // A bridge such as docker0 has the same subnet on every machine, so a route over one does not
  // rule out the machine's other networks.
  const auto bridge = std::ranges::find_if(
      locals, [&](const auto& local) { return local.is_bridge && hosts.contains(local.host); });
  if (bridge != locals.end()) {
    for (const os::LocalAddress& local : locals) {
      if (local.is_outward && local.has_carrier && local.interface != bridge->interface)
        hosts.insert(local.host);
    }
  }
  if (hosts.empty()) {
    prefer(locals, [](const auto& local) { return local.is_outward; });
    prefer(locals, [](const auto& local) { return local.has_carrier; });
    prefer(locals, [&](const auto& local) { return local.host.is_ipv4() == prefers_ipv4; });
    for (const os::LocalAddress& local : locals) hosts.insert(local.host);
  }
  found.reserve(hosts.size());
  for (const Address& host : hosts) found.push_back(named_by(host, port));
  return found;
}

Result<Member> the_only(const std::vector<Member>& found, std::string_view option,
                        std::string_view text) {
  if (found.size() == 1) return found.front();
  std::vector<std::string> names;
  std::ranges::transform(found, std::back_inserter(names), &Member::name);
  return fail(ErrorCode::kInvalidArgument,
              fmt::format("{} {} could give this node any of the names {}; give --listen or "
                          "--advertise the address, or the interface, by which other nodes reach "
                          "it",
                          option, text, fmt::join(names, ", ")));
}

}  // namespace

bool only_seems_public(const Member& member) {
  return member.address && member.address->is_loopback() &&
         member.name != member.address->to_string() && !member.name.starts_with("localhost");
}

Result<Member> resolve_own(std::string_view option, const std::string& text,
                           std::span<const Member> members) {
  const auto refuse = [&](std::string_view why) {
    return fail(ErrorCode::kInvalidArgument, fmt::format("in {}: {}", option, why));
  };
  const Result<os::HostAndPort> parts = os::split_name(text);
  if (!parts || if_nametoindex(parts->host.c_str()) == 0) {
    const Result<Address> address = os::resolve(text);
    if (!address) return refuse(address.error().message);
    return Member{text, *address};
  }
  Locals locals = os::local_addresses();
  std::erase_if(locals, [&](const auto& local) { return local.interface != parts->host; });
  if (locals.empty()) return refuse(fmt::format("{} is down, or has no address", parts->host));
  return the_only(candidates(locals, parts->port, true, members), option, text);
}

Result<Member> name_for(const Member& listening, std::span<const Member> members) {
  const Address& bound = *listening.address;
  Locals locals = os::local_addresses();
  const bool has_network = std::ranges::any_of(locals, &os::LocalAddress::is_outward);
  if (!bound.is_wildcard()) {
    const std::string host = listening.name.substr(0, listening.name.rfind(':'));
    return Member{fmt::format("{}:{}", host, bound.port), bound};
  }
  if (bound.is_ipv4()) std::erase_if(locals, [](const auto& each) { return !each.host.is_ipv4(); });
  const std::vector<Member> found = candidates(locals, bound.port, bound.is_ipv4(), members);
  const bool is_blind =
      telling(members).empty() && std::ranges::none_of(locals, &os::LocalAddress::is_outward);
  if (!found.empty() && !is_blind) return the_only(found, "--listen", listening.name);
  if (has_network) {
    return fail(ErrorCode::kInvalidArgument,
                fmt::format("this machine has no IPv4 address to take as the node's name; give "
                            "--listen [::]:{} for IPv6",
                            bound.port));
  }
  log::warn("name_local", "this machine has no address on a network, so the name is on loopback");
  return named_by(Address::from_ipv4(0x7f000001, 0), bound.port);
}

}  // namespace plasmid
