#include "os/warden/originals.h"

#include <linux/magic.h>
#include <sys/statvfs.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <filesystem>
#include <fstream>

#include "os/process.h"
#include "os/processes.h"

namespace plasmid::os {
namespace {

namespace fs = std::filesystem;

// Among more arguments, only those are tried whose last name is a part of the result's path.
constexpr std::size_t kFewArguments = 32;

SeenFile seen_at(const std::string& path) {
  return SeenFile(Fd(open(path.c_str(), O_PATH | O_CLOEXEC)));
}

bool could_be_original(const SeenFile& file, const SeenFile& made) {
  return (file.status.st_mode & S_IFMT) == (made.status.st_mode & S_IFMT) &&
         file.identity() != made.identity();
}

std::vector<std::string> words_in(const std::string& path) {
  std::vector<std::string> words;
  std::ifstream file(path);
  for (std::string word; std::getline(file, word, '\0');) words.push_back(word);
  return words;
}

// rsync writes NAME as .NAME.XXXXXX.
fs::path final_path(const TrappedCall& call, const SeenFile& made) {
  fs::path path = made.path();
  const std::string name = path.filename();
  if (S_ISREG(made.status.st_mode) && name.size() > 8 && name.starts_with('.') &&
      name[name.size() - 7] == '.' && is_rsync(call)) {
    path.replace_filename(name.substr(1, name.size() - 8));
  }
  return path;
}

// As paths that work in this process. The caller may have left the directory that it began in.
std::vector<fs::path> arguments_of(const TrappedCall& call, const std::string& result) {
  std::vector<fs::path> starts{call.proc("cwd")};
  for (const std::string& variable : words_in(call.proc("environ"))) {
    if (variable.starts_with("PWD=/")) starts.emplace_back(call.proc("root") + variable.substr(4));
  }
  std::vector<fs::path> paths;
  const std::vector<std::string> words = words_in(call.proc("cmdline"));
  for (std::size_t i = 1; i < words.size(); ++i) {
    const std::string word = words[i].substr(0, words[i].find_last_not_of('/') + 1);
    if (word.empty() ||
        (words.size() > kFewArguments && result.find(fs::path(word).stem()) == std::string::npos)) {
      continue;
    }
    for (const fs::path& start : starts) {
      paths.push_back(word.starts_with('/') ? fs::path(call.proc("root") + word) : start / word);
    }
  }
  std::erase_if(paths, [](const fs::path& path) { return access(path.c_str(), F_OK) != 0; });
  return paths;
}

}  // namespace

SeenFile::SeenFile(Fd opened) : fd(std::move(opened)) { fstat(fd.get(), &status); }

std::string SeenFile::path() const {
  std::error_code error;
  return fs::read_symlink(fd.path(), error);
}

std::string SeenFile::attribute(const std::string& name) const {
  std::string value(std::max<ssize_t>(getxattr(fd.path().c_str(), name.c_str(), nullptr, 0), 0),
                    '\0');
  const ssize_t size = getxattr(fd.path().c_str(), name.c_str(), value.data(), value.size());
  return size == std::ssize(value) ? value : "";
}

std::optional<gid_t> SeenFile::true_group() const {
  struct statfs filesystem{};
  fstatfs(fd.get(), &filesystem);
  if (filesystem.f_type != TMPFS_MAGIC || (filesystem.f_flags & ST_RDONLY) == 0)
    return status.st_gid;
  const SeenFile master = seen_at(path());
  if (!master.fd || master.status.st_mtime != status.st_mtime) return std::nullopt;
  return master.status.st_gid;
}

bool is_rsync(const TrappedCall& call) { return process_name(call.caller()) == "rsync"; }

std::optional<bool> keeps_groups(const TrappedCall& call) {
  const std::string program = process_name(call.caller());
  if (program == "mv" || program == "xz") return true;
  if (program != "cp" && program != "rsync") return std::nullopt;
  bool keeps = false;
  for (const std::string& word : words_in(call.proc("cmdline"))) {
    if (word == "--") break;
    if (word.starts_with("--no-g")) return false;
    for (const char* unclear : {"--no-pres", "--preserve=", "--chown", "--groupmap"}) {
      if (word.starts_with(unclear)) return std::nullopt;
    }
    const bool are_letters = word.starts_with('-') && !word.starts_with("--");
    keeps |= are_letters ? word.find_first_of(program == "cp" ? "ap" : "ag") != std::string::npos
                         : word.starts_with("--ar") || word == "--preserve" || word == "--group";
  }
  return keeps;
}

std::vector<SeenFile> open_originals(const TrappedCall& call, const SeenFile& made,
                                     const Fits& fits) {
  std::vector<SeenFile> found;
  for (const int number : numbers_in(call.proc("fd"))) {
    const std::string link = call.proc("fd/" + std::to_string(number));
    struct stat access{};
    if (lstat(link.c_str(), &access) != 0 || (access.st_mode & S_IRUSR) == 0) continue;
    SeenFile file = seen_at(link);
    const bool is_above =
        S_ISDIR(file.status.st_mode) && made.path().starts_with(file.path() + '/');
    if (could_be_original(file, made) && !is_above && fits(file)) found.push_back(std::move(file));
  }
  return found;
}

std::vector<SeenFile> named_originals(const TrappedCall& call, const SeenFile& made,
                                      const Fits& fits) {
  const std::string result = final_path(call, made);
  const std::vector<fs::path> arguments = arguments_of(call, result);
  std::vector<SeenFile> found;
  const auto consider = [&](const std::string& path) {
    SeenFile file = seen_at(path);
    if (could_be_original(file, made) && !(result + '/').starts_with(file.path() + '/') &&
        fits(file)) {
      found.push_back(std::move(file));
    }
  };
  for (std::size_t at = 0; at < result.size() && found.empty(); at = result.find('/', at + 1)) {
    const std::string end = result.substr(at);
    for (const fs::path& argument : arguments) {
      consider(argument.native() + end);
      if ((end + '/').starts_with('/' + argument.filename().native() + '/')) {
        consider(argument.parent_path().native() + end);
      }
    }
  }
  if (found.empty()) std::ranges::for_each(arguments, consider);
  return found;
}

}  // namespace plasmid::os
