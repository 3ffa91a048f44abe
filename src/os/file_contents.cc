#include "os/file_contents.h"

#include <fcntl.h>

#include <array>
#include <cstring>
#include <thread>

#include "base/layout.h"
#include "os/fd.h"
#include "os/process.h"

namespace plasmid::os {

bool file_differs(const std::filesystem::path& path, Bytes bytes) {
  constexpr auto kRestAfterFailure = std::chrono::milliseconds(50);
  Fd file;
  while (!(file = Fd(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC)))) {
    if (!is_out_of_descriptors()) return true;
    std::this_thread::sleep_for(kRestAfterFailure);
  }
  std::array<std::byte, 4 * kPage> piece;
  while (true) {
    const ssize_t count = read(file.get(), piece.data(), piece.size());
    if (count <= 0) return count < 0 || !bytes.empty();
    if (count > std::ssize(bytes) || std::memcmp(piece.data(), bytes.data(), count) != 0)
      return true;
    bytes = bytes.subspan(count);
  }
}

}  // namespace plasmid::os
