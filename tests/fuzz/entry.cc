#include "input.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  plasmid::fuzz::Input input(data, size);
  plasmid::fuzz::run(input);
  return 0;
}
