// Puts files as objects under keys, all of which are written at the end.
#include <sys/stat.h>

#include "base/layout.h"
#include "client/client_state.h"
#include "client/keys.h"
#include "client/put/new_objects.h"
#include "os/fd.h"

namespace plasmid {
namespace {

constexpr std::uint64_t kMostBytesOfSmallFiles = 16 * kMiB;  // At a time.

class FileToPut {
 public:
  static Result<FileToPut> at(const std::string& path, bool may_be_directory) {
    FileToPut file;
    file.path_ = path;
    file.fd_ = os::Fd(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    if (!file.fd_ || fstat(file.fd_.get(), &file.status_) != 0)
      return os::last_error("read " + path);
    if (S_ISREG(file.status_.st_mode) || (may_be_directory && file.is_directory())) return file;
    return fail(ErrorCode::kInvalidArgument, path + " is not a regular file");
  }

  std::uint64_t size() const { return is_directory() ? 0 : status_.st_size; }

  Result<> read_into(MutableBytes room, Deadline& deadline) const {
    if (is_directory()) return {};
    ssize_t count = 1;
    while (!room.empty() && count != 0) {
      if (const auto ended = deadline.check()) return fail(gave_up(*ended, path_));
      count = read(fd_.get(), room.data(), std::min<std::size_t>(room.size(), 4 * kMiB));
      if (count < 0 && errno != EINTR) return os::last_error("read " + path_);
      room = room.subspan(std::max<ssize_t>(count, 0));
    }
    struct stat now{};
    char beyond = 0;
    if (room.empty() && read(fd_.get(), &beyond, 1) == 0 && fstat(fd_.get(), &now) == 0 &&
        now.st_ctim.tv_sec == status_.st_ctim.tv_sec &&
        now.st_ctim.tv_nsec == status_.st_ctim.tv_nsec) {
      return {};
    }
    return fail(ErrorCode::kSystem, path_ + " has changed while it was read");
  }

 private:
  bool is_directory() const { return S_ISDIR(status_.st_mode); }

  std::string path_;
  os::Fd fd_;
  struct stat status_{};
};

// Whatever it has made is freed, unless it is claimed.
class FilePutter {
 public:
  FilePutter(const std::shared_ptr<Session>& session, const PutOptions& options, Deadline& deadline)
      : client_(Client::State::pin(session)),
        options_(options),
        deadline_(deadline),
        unclaimed_(*session) {}

  Result<> add(const FileToPut& file) {
    if (Layout(file.size()).is_small()) {
      waiting_bytes_ += Layout(file.size()).footprint();
      return file.read_into(waiting_.emplace_back(file.size()), deadline_).and_then([&] {
        return waiting_bytes_ < kMostBytesOfSmallFiles ? Result<>() : put_the_small();
      });
    }
    Result<Draft> draft =
        put_the_small().and_then([&] { return client_.create(file.size(), unnamed()); });
    if (!draft) return fail(draft.error());
    return file.read_into(draft->buffer(), deadline_).and_then([&] {
      return keep(std::array{draft->seal(deadline_.left())});
    });
  }

  Result<std::vector<Ref>> claim() {
    Result<Ref> is_open;
    return put_the_small().and_then([&] {
      unclaimed_.claim(std::span(&is_open, 1));
      return is_open.map([&](const Ref& /*none*/) { return std::move(made_); });
    });
  }

 private:
  PutOptions unnamed() const {
    return {deadline_.left(), options_.copies, options_.detached, options_.job};
  }

  Result<> put_the_small() {
    const std::vector<Buffer> buffers = std::exchange(waiting_, {});
    waiting_bytes_ = 0;
    return keep(client_.put_many(std::vector<Bytes>(buffers.begin(), buffers.end()), unnamed()));
  }

  Result<> keep(std::span<const Result<Ref>> results) {
    Result<> outcome;
    for (const Result<Ref>& each : results) {
      if (each) unclaimed_.add(std::span(&made_.emplace_back(*each), 1));
      if (!each && outcome) outcome = fail(each.error());
    }
    return outcome;
  }

  Client client_;
  const PutOptions& options_;
  Deadline& deadline_;
  Unclaimed unclaimed_;
  std::vector<Buffer> waiting_;
  std::uint64_t waiting_bytes_ = 0;
  std::vector<Ref> made_;
};

}  // namespace

std::vector<Result<Ref>> Client::put_files(std::span<const std::string> paths,
                                           const PutOptions& options,
                                           std::span<const std::string> roots) {
  const auto session = state_->session(options.wait);
  Deadline deadline(options.wait);
  FilePutter putter(session, options, deadline);
  const std::span<const std::string> keys = keys_in(options);
  Result<> done = options.job ? check_keys(options, paths.size())
                              : fail(ErrorCode::kInvalidArgument, "put_files needs a job");
  for (std::size_t i = 0; done && i < paths.size(); ++i) {
    done = FileToPut::at(paths[i], !keys.empty() && keys[i].ends_with('/'))
               .and_then([&](const auto& file) { return putter.add(file); });
  }
  auto made = done.and_then([&] { return putter.claim(); });
  if (!made) return {paths.size(), Result<Ref>(fail(made.error()))};
  if (keys.empty()) return {made->begin(), made->end()};
  std::vector<KeyWrite> writes;
  writes.reserve(made->size());
  for (std::size_t i = 0; i < made->size(); ++i) writes.push_back({keys[i], (*made)[i]});
  return write_keys_together(session, options.job->id, writes, roots, deadline);
}

}  // namespace plasmid
