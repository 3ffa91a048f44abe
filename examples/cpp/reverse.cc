// reverse SOCKET REF: stores the object's bytes backwards, prints the new ref, and owns that
// object until its input ends.
#include <plasmid/client.h>
#include <plasmid/scope.h>

#include <algorithm>
#include <cstdlib>
#include <iostream>
#include <utility>

template <class T>
T or_exit(plasmid::Result<T> result) {
  if (result) return std::move(*result);
  std::cerr << name_of(result.error().code) << ": " << result.error().message << '\n';
  std::exit(1);
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  plasmid::Client client = or_exit(plasmid::Client::connect(argv[1]));
  const plasmid::View view = or_exit(client.get(or_exit(plasmid::Ref::parse(argv[2]))));
  plasmid::Draft draft = or_exit(client.create(view.bytes().size()));
  std::ranges::reverse_copy(view.bytes(), draft.buffer().begin());
  plasmid::Scope scope(client);
  std::cout << or_exit(scope.add(draft.seal())).to_string() << std::endl;
  std::cin.get();
}
