// Puts objects into the job "named", and then makes one write_keys of them all for each line of its
// input, and prints the outcome. The line is the first object's key. With "alias", the last object
// is given twice.
//
//   client_keys SOCKET COUNT
#include <iostream>

#include "plasmid/client.h"

int main(int count, char** arguments) {
  if (count != 3) return 2;
  auto client = plasmid::Client::connect(arguments[1]).value();
  const plasmid::Job job = client.job("named", {.detached = true}).value();
  const std::string data = "GATTACA";
  const std::vector<plasmid::Bytes> buffers(std::stoul(arguments[2]),
                                            std::as_bytes(std::span(data)));
  std::vector<plasmid::KeyWrite> writes;
  for (const auto& ref : client.put_many(buffers, {.job = job}))
    writes.push_back({std::string(900, 'k') + std::to_string(writes.size()), ref.value()});
  std::cout << "put\n" << std::flush;
  for (std::string line; std::getline(std::cin, line);) {
    std::vector<plasmid::KeyWrite> asked = writes;
    asked.front().key = line;
    if (line == "alias") asked.push_back({"latest", asked.back().ref});
    const auto named = client.write_keys(job, asked);
    if (named) {
      std::cout << (named->front().ref == asked.front().ref ? "won" : "lost");
    } else {
      std::cout << (named.error().code == plasmid::ErrorCode::kInvalidArgument ? "refused"
                                                                               : "failed");
    }
    std::cout << '\n' << std::flush;
  }
}
