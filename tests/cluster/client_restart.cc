// Uses one Client before and after its node's restart. See test_reconnecting.py.
//
//     client_restart SOCKET      prints a line, and reads one when the node has restarted
#include <algorithm>
#include <iostream>

#include "base/check.h"
#include "plasmid/client.h"

int main(int /*count*/, char** words) {
  using plasmid::check;
  plasmid::Client client = plasmid::Client::connect(words[1]).value();
  const std::vector bytes(100'000, std::byte{7});
  const plasmid::Ref own = client.put(bytes).value();
  const plasmid::Ref saved = client.put(bytes, {.copies = 2, .detached = true}).value();
  const plasmid::View view = client.get(own).value();
  const std::string& name = client.node();
  std::cout << '\n' << std::flush;
  std::cin.get();

  const auto views = client.start_get({&saved, 1}).value().wait().value();
  check(std::ranges::equal(views.front().value().bytes(), bytes), "a saved object is read");
  check(!client.has_ended() && name == client.node(), "the client is connected again");
  check(client.get(own).error().code == plasmid::ErrorCode::kOwnerDied, "its own object has ended");
  check(client.put(bytes).value().id.owner != own.id.owner, "it is a new owner");
  check(std::ranges::equal(view.bytes(), bytes), "a view keeps its bytes");
}
