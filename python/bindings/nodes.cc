#include "bindings/nodes.h"

#include <nanobind/stl/string.h>
#include <nanobind/stl/string_view.h>

#include "bindings/bindings.h"
#include "bindings/errors.h"
#include "bindings/interpreter.h"
#include "os/process.h"

namespace plasmid::python {
namespace {

// The connections that can name a node, and the names that they gave lately.
struct NameBook {
  std::vector<const Client*> clients;
  Map<Address, nb::object> names;
  Time stale_at;
};

// Never freed, since finalizers may still use refs.
NameBook& name_book() {
  static auto* const book = new NameBook;
  return *book;
}

Wait rest_of(Wait wait, Time began) {
  if (wait.timeout) *wait.timeout -= os::now() - began;
  return wait;
}

}  // namespace

Homes::Homes(nb::handle names, std::size_t buffers) {
  if (nb::isinstance<nb::str>(names)) {
    throw nb::type_error("expected a list of node names, one for each buffer, not a single name");
  }
  const nb::tuple all = to_tuple(names);  // Keeps the text that `known` points into.
  boost::unordered_flat_map<std::string_view, std::uint32_t> known;
  choices_.reserve(all.size());
  for (const nb::handle item : all) {
    std::string_view name;
    if (!nb::try_cast(item, name)) throw nb::type_error("a node's name is a str, 'HOST:PORT'");
    const auto [entry, is_new] = known.try_emplace(name, static_cast<std::uint32_t>(names_.size()));
    if (is_new) names_.emplace_back(name);
    choices_.push_back(entry->second);
  }
  if (choices_.size() == buffers) return;
  raise({ErrorCode::kInvalidArgument,
         fmt::format("scatter takes a node for each buffer, but got {} buffers and {} nodes",
                     buffers, choices_.size())});
}

Result<std::vector<Address>> Homes::resolve(const Client& client, const Wait& wait) const {
  const Time began = os::now();
  std::vector<Address> distinct;
  for (const std::string& name : names_) {
    const Result<Address> address = client.address_of(name, rest_of(wait, began));
    if (!address) return fail(address.error());
    distinct.push_back(*address);
  }
  std::vector<Address> homes;
  homes.reserve(choices_.size());
  for (const std::uint32_t choice : choices_) homes.push_back(distinct[choice]);
  return homes;
}

Located Located::find(Client& client, std::span<const Ref> refs, const Wait& wait) {
  const Time began = os::now();
  Located located{client.locations_many(refs, wait)};
  for (const auto& holders : located.holders) {
    for (const Address& holder : holders ? std::span(*holders) : std::span<const Address>()) {
      std::string& name = located.names[holder];
      if (name.empty()) name = client.name_of(holder, rest_of(wait, began));
    }
  }
  return located;
}

nb::list Located::to_lists() {
  Map<Address, nb::object> texts;
  return unwrap_all(holders, [&](const std::vector<Address>& of_one) {
    nb::object list = result_of(PyList_New(std::ssize(of_one)));
    for (Py_ssize_t place = 0; const Address& holder : of_one) {
      nb::object& text = texts[holder];
      if (!text.is_valid()) text = nb::cast(names.at(holder));
      PyList_SetItem(list.ptr(), place++, text.inc_ref().ptr());
    }
    return list;
  });
}

NameSource::NameSource(const Client& client) : client_(client) {
  name_book().clients.push_back(&client);
  name_book().names.clear();
}

NameSource::~NameSource() { std::erase(name_book().clients, &client_); }

nb::object name_of_node(const Address& node) {
  NameBook& book = name_book();
  if (const Time now = os::now(); now > book.stale_at) {
    book.names.clear();
    book.stale_at = now + std::chrono::milliseconds(100);
  }
  nb::object& name = book.names[node];
  if (name.is_valid()) return name;
  const std::string digits = node.to_string();
  for (const Client* client : book.clients) {
    const std::string known = client->name_of(node, {.timeout = Duration::zero()});
    if (known != digits) return name = nb::cast(known);
  }
  return name = nb::cast(digits);
}

}  // namespace plasmid::python
