#include "node/peers/lives_file.h"

#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <iterator>

namespace plasmid {
namespace {

struct WrittenLives {
  // Of the boot and the name. A disk that was copied while a node ran has its file, but no lock.
  std::uint64_t place = 0;
  std::array<std::uint64_t, 63> latest_first{};
};

// Version 2 wrote more after the lives.
bool is_own_private_file(int file) {
  constexpr off_t kSize = sizeof(WrittenLives);
  struct stat status{};
  return fstat(file, &status) == 0 && S_ISREG(status.st_mode) && status.st_uid == geteuid() &&
         status.st_nlink == 1 && (status.st_mode & (S_IWGRP | S_IWOTH)) == 0 &&
         (status.st_size == 0 || (status.st_size >= kSize && status.st_size < 2 * kSize));
}

// Any child of a service inherits these variables, such as a LocalCluster under Jupyter.
std::string path_of_lives(const std::string& socket) {
  const std::filesystem::path beside_socket = socket + ".lives";
  const char* directory = secure_getenv("STATE_DIRECTORY");
  const char* service = secure_getenv("SYSTEMD_EXEC_PID");
  if (directory == nullptr || service == nullptr || service != std::to_string(getpid()))
    return beside_socket;
  const std::string_view directories = directory;
  return directories.substr(0, directories.find(':')) / beside_socket.filename();
}

}  // namespace

LivesFile::LivesFile(const std::string& socket, const Address& name, std::uint64_t incarnation)
    : path_(path_of_lives(socket)) {
  std::string place;
  if (!(std::ifstream("/proc/sys/kernel/random/boot_id") >> place)) return;
  place += name.to_string();
  os::Fd file(open(path_.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600));
  if (!file || !is_own_private_file(file.get()) || flock(file.get(), LOCK_EX | LOCK_NB) != 0)
    return;
  locked_ = std::move(file);

  WrittenLives before;
  WrittenLives after{checksum_of(std::as_bytes(std::span(place))), {incarnation}};
  if (pread(locked_.get(), &before, sizeof before, 0) == sizeof before &&
      before.place == after.place) {
    std::ranges::remove_copy(before.latest_first, std::back_inserter(ended_), 0U);
    std::copy_n(before.latest_first.begin(), before.latest_first.size() - 1,
                after.latest_first.begin() + 1);
  }
  os::write_all(locked_.get(), bytes_of(after));
}

void LivesFile::remove() {
  if (locked_) unlink(path_.c_str());
}

}  // namespace plasmid
