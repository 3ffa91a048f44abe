#include "client/archive/place.h"

#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <set>

#include "base/units.h"
#include "client/archive/format.h"
#include "datasets/client/buckets.h"
#include "os/fd.h"

namespace plasmid::archive {
namespace {

constexpr std::size_t kFileStep = 4 * kMiB;
constexpr Duration kTimeToRemove = std::chrono::milliseconds(100);  // Each file of a bucket.

class DirectoryPlace final : public Place {
 public:
  DirectoryPlace(const std::string& path, Deadline& deadline) : Place(path), deadline_(deadline) {}

  Result<std::optional<Buffer>> read(std::string_view name) override {
    const std::string path = url_of(name);
    const os::Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    if (!file && (errno == ENOENT || errno == ENOTDIR)) return std::nullopt;
    struct stat status{};
    if (!file || fstat(file.get(), &status) != 0) return os::last_error("read " + path);
    Buffer bytes(status.st_size);
    for (std::size_t done = 0; done < bytes.size();) {
      if (const auto ended = deadline_.check()) return fail(gave_up(*ended, path));
      const ssize_t count =
          ::read(file.get(), bytes.data() + done, std::min(bytes.size() - done, kFileStep));
      if (count < 0 && errno != EINTR) return os::last_error("read " + path);
      if (count == 0) bytes.resize(done);
      done += std::max<ssize_t>(count, 0);
    }
    moved_bytes() += bytes.size();
    return bytes;
  }

  Result<> write(std::string_view name, std::span<const Bytes> parts) override {
    const std::string path = url_of(name);
    const std::string partial = fmt::format("{}.{:x}", path, os::unpredictable<std::uint64_t>());
    Result<> written = create(partial, path).and_then([&](const os::Fd& file) {
      return fill(file, path, parts).and_then([&] { return move_in(partial, path); });
    });
    if (!written) unlink(partial.c_str());
    return written;
  }

  // A filesystem without locks only makes a living save look dead.
  Result<> write_ticket(std::string_view name) override {
    return create(url_of(name), url_of(name)).map([&](os::Fd file) {
      ticket_ = std::move(file);
      flock(ticket_.get(), LOCK_EX | LOCK_NB);
    });
  }

  // Of this rename and a revocation's, only one can succeed.
  Result<> redeem(const std::string& ticket, std::string_view name, Bytes bytes) override {
    const std::string path = url_of(name);
    is_full_ = false;
    if (lseek(ticket_.get(), 0, SEEK_SET) != 0) return cannot_write(path);
    return fill(ticket_, path, std::span(&bytes, 1)).and_then([&] {
      ticket_ = {};  // On SMB a lock would keep readers out.
      return move_in(url_of(ticket), path);
    });
  }

  void revoke(std::string_view ticket, std::string_view name) override {
    const std::string path = url_of(ticket);
    const os::Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    if (file && (flock(file.get(), LOCK_SH | LOCK_NB) == 0 || errno != EWOULDBLOCK))
      std::ignore = move_in(path, url_of(name));
  }

  bool is_full() const override { return is_full_; }

  std::string identity() const override {
    std::error_code unknown;
    return std::filesystem::canonical(url_of(""), unknown);
  }

  // One pass over a large directory can miss both names of a file that is renamed meanwhile.
  Result<std::vector<std::string>> list() override {
    std::set<std::string> names;
    std::error_code error;
    for (int pass = 0; pass < 2 && !error; ++pass) {
      for (std::filesystem::directory_iterator next(url_of(""), error); !error && next != end(next);
           next.increment(error)) {
        std::string name = next->path().filename();
        if (name.starts_with(kFilePrefix)) names.insert(std::move(name));
      }
    }
    if (errno = error.value(); !error || errno == ENOENT)
      return std::vector(names.begin(), names.end());
    Error failure = os::last_error("list " + url_of("")).value();
    if (error.value() == EACCES) failure.code = ErrorCode::kInvalidArgument;
    return fail(std::move(failure));
  }

  bool remove(std::span<const std::string> names) override {
    return std::ranges::count_if(names, [&](const std::string& name) {
             return unlink(url_of(name).c_str()) != 0 && errno != ENOENT;
           }) == 0;
  }

 private:
  // Some filesystems cannot, and a directory may be unreadable.
  static bool sync_directory(const std::string& path) {
    const os::Fd directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    return !directory || fsync(directory.get()) == 0 || errno == EINVAL;
  }

  tl::unexpected<Error> cannot_write(const std::string& path) {
    is_full_ = errno == ENOSPC || errno == EDQUOT;
    return os::last_error("write " + path);
  }

  // An error names `path`.
  Result<os::Fd> create(const std::string& partial, const std::string& path) {
    is_full_ = false;
    if (Result<> made = make_directory(); !made) return fail(made.error());
    os::Fd file(open(partial.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
    if (!file) return cannot_write(path);
    return file;
  }

  Result<> move_in(const std::string& from, const std::string& path) {
    if (rename(from.c_str(), path.c_str()) == 0 && sync_directory(url_of(""))) return {};
    return os::last_error("write " + path);
  }

  Result<> make_directory() const {
    std::filesystem::path path;
    for (const std::filesystem::path& step : std::filesystem::path(url_of(""))) {
      std::error_code unknown;
      if (std::filesystem::is_directory(path /= step, unknown)) continue;
      if ((mkdir(path.c_str(), 0777) != 0 && errno != EEXIST) || !sync_directory(path / ".."))
        return os::last_error("make the directory " + path.string());
    }
    return {};
  }

  // Writes and syncs. Small objects share their writes.
  Result<> fill(const os::Fd& file, const std::string& path, std::span<const Bytes> parts) {
    Buffer gathered;
    for (Bytes rest : parts) {
      moved_bytes() += rest.size();
      while (!rest.empty()) {
        const Bytes piece = rest.first(std::min(rest.size(), kFileStep - gathered.size()));
        rest = rest.subspan(piece.size());
        if (piece.size() < kFileStep) extend(gathered, piece);
        if (piece.size() < kFileStep && gathered.size() < kFileStep) continue;
        if (const auto ended = deadline_.check()) return fail(gave_up(*ended, path));
        if (!os::write_all(file.get(), gathered.empty() ? piece : Bytes(gathered)))
          return cannot_write(path);
        gathered.clear();
      }
    }
    const bool is_written = os::write_all(file.get(), gathered) && fsync(file.get()) == 0;
    return is_written ? Result<>() : cannot_write(path);
  }

  Deadline& deadline_;
  os::Fd ticket_;
  bool is_full_ = false;
};

class BucketPlace final : public Place {
 public:
  BucketPlace(const std::string& url, Deadline& deadline) : Place(url), deadline_(deadline) {}

  Result<std::optional<Buffer>> read(std::string_view name) override {
    constexpr int kMostReads = 16;  // Saves that end together each replace the manifest.
    std::optional<Buffer> bytes;
    const auto take = [&](std::uint64_t offset, Bytes piece) {
      copy_bytes(piece, std::span(*bytes).subspan(offset));
      return Result<>();
    };
    const auto work = [&](s3::Bucket& bucket, const std::string& key) -> Result<> {
      for (int reads = 0; reads < kMostReads; ++reads) {
        bytes.reset();
        const Result<std::optional<s3::Object>> object = bucket.find(key);
        if (!object || !*object) return object.map([](const auto& /*none*/) {});
        bytes.emplace((*object)->size);
        const Result<bool> is_same =
            bucket.download(std::span(&**object, 1),
                            [&](std::size_t /*object*/) { return s3::Bucket::Sink(take); });
        if (!is_same || *is_same) return is_same.map([](bool /*is_same*/) {});
      }
      return fail(ErrorCode::kSystem, url_of(name) + " has changed while it was read: try again");
    };
    return with_bucket(url_of(name), -1, deadline_, work).map([&] { return std::move(bytes); });
  }

  Result<> write(std::string_view name, std::span<const Bytes> parts) override {
    return upload_bytes(parts, url_of(name), deadline_);
  }

  Result<> write_ticket(std::string_view name) override { return write(name, {}); }

  Result<> redeem(const std::string& ticket, std::string_view name, Bytes bytes) override {
    return write(name, std::span(&bytes, 1)).map([&] { remove(std::span(&ticket, 1)); });
  }

  Result<std::vector<std::string>> list() override {
    std::vector<std::string> names;
    const auto work = [&](s3::Bucket& bucket, const std::string& key) {
      return bucket.list(key + std::string(kFilePrefix), [&](const s3::Object& object) {
        names.push_back(object.key.substr(key.size()));
        return true;
      });
    };
    return with_bucket(url_of(""), -1, deadline_, work).map([&] {
      std::ranges::sort(names);
      return std::move(names);
    });
  }

  bool remove(std::span<const std::string> names) override {
    const Wait brief{.timeout = std::chrono::minutes(1) + names.size() * kTimeToRemove};
    Deadline deadline(brief);
    if (names.empty()) return true;
    const auto work = [&](s3::Bucket& bucket, const std::string& key) {
      std::vector<std::string> keys;
      for (const std::string& name : names) keys.push_back(key + name);
      return bucket.remove(keys);
    };
    return with_bucket(url_of(""), -1, deadline, work).has_value();
  }

 private:
  Deadline& deadline_;
};

}  // namespace

Result<std::unique_ptr<Place>> Place::at(const std::string& url, Deadline& deadline) {
  if (s3::is_url(url)) return std::make_unique<BucketPlace>(url, deadline);
  if (url.empty() || url.find('\0') != std::string::npos || url.find("://") != std::string::npos ||
      is_mistaken_url(url)) {
    return fail(ErrorCode::kInvalidArgument,
                fmt::format("a save is in a directory or under s3://, and not at \"{}\"", url));
  }
  return std::make_unique<DirectoryPlace>(url, deadline);
}

}  // namespace plasmid::archive
