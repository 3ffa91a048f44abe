#include "datasets/client/buckets.h"

#include <fmt/core.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <map>

#include "base/units.h"
#include "client/job_listing.h"
#include "datasets/client/apart.h"
#include "datasets/client/job_keys.h"
#include "datasets/client/node_tree.h"

namespace plasmid {
namespace {

constexpr std::string_view kKeyScheme = "plasmid://";

std::string as_prefix(const std::string& key) {
  return key.empty() || key.ends_with('/') ? key : key + '/';
}

bool can_be_named(std::string_view name) {
  return !name.empty() && name != "." && name != ".." && name.size() <= NAME_MAX &&
         name.find('\0') == std::string_view::npos;
}

bool write_at(const os::Fd& file, Bytes bytes, std::uint64_t offset) {
  while (!bytes.empty()) {
    const ssize_t count =
        pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0) return false;
    bytes = bytes.subspan(count);
    offset += count;
  }
  return true;
}

// The file is opened for each piece, so that any number of them take few descriptors.
Result<s3::Upload> upload_of(int tree, const std::string& name, std::string key) {
  struct stat listed{};
  if (fstatat(tree, name.c_str(), &listed, 0) != 0) return changed_in_memory(name);
  const auto read = [=](std::uint64_t offset, MutableBytes room) -> Result<> {
    const os::Fd file(openat(tree, name.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) return os::last_error("read " + name);
    struct stat status{};
    const bool is_read =
        pread(file.get(), room.data(), room.size(), static_cast<off_t>(offset)) == std::ssize(room);
    return is_read && fstat(file.get(), &status) == 0 && is_finished_file(status)
               ? Result<>()
               : changed_in_memory(name);
  };
  const std::uint64_t size = S_ISDIR(listed.st_mode) ? 0 : listed.st_size;
  if (!S_ISDIR(listed.st_mode) && !is_finished_file(listed)) return changed_in_memory(name);
  return s3::Upload{std::move(key), size, read};
}

}  // namespace

bool is_bucket_url(std::string_view text) {
  return s3::is_url(text) || text.starts_with(kKeyScheme);
}

bool is_mistaken_url(std::string_view path) {
  const std::string_view scheme = path.substr(0, path.find(":/"));
  const auto is_of_scheme = [](unsigned char letter) { return std::isalnum(letter) != 0; };
  return !scheme.empty() && scheme != path && std::ranges::all_of(scheme, is_of_scheme);
}

Result<BucketSource> BucketSource::scan(Client& client, const std::string& url, std::uint64_t room,
                                        Deadline& deadline) {
  BucketSource source;
  source.client_ = &client;
  source.room_ = room;
  source.manifest_.label = url.substr(0, wire::kLongestLabel);
  source.manifest_.user = geteuid();
  const auto work = [&](s3::Readable& bucket, const Step& /*own*/) {
    return source.list(bucket).map([&](auto objects) { source.objects_ = std::move(objects); });
  };
  return source.locate(url, deadline)
      .and_then([&] { return source.visit({}, steps_within(deadline, url), work); })
      .and_then([&]() -> Result<> {
        if (source.objects_.empty())
          return refuse(url, "there is no such object, and none is under it");
        return source.make_manifest();
      })
      .map([&] { return std::move(source); });
}

Result<> BucketSource::locate(const std::string& url, Deadline& deadline) {
  if (s3::is_url(url)) {
    return s3::Url::parse(url).and_then([&](const s3::Url& parsed) {
      url_ = parsed;
      return s3::Settings::from_environment().map([&](const auto& found) { settings_ = found; });
    });
  }
  const std::string rest = url.substr(kKeyScheme.size());
  const std::string name = rest.substr(0, rest.find('/'));
  return client_->find_job(name, deadline.left()).map([&](const Job& job) {
    job_ = job;
    url_ = {id_text(job.id), rest.substr(std::min(rest.size(), name.size() + 1))};
  });
}

std::string BucketSource::url_of(const std::string& key) const {
  return fmt::format("{}{}/{}", job_ ? kKeyScheme : "s3://", url_.bucket, key);
}

Result<> BucketSource::visit(std::vector<int> kept, const Step& step, const Work& work) const {
  if (job_) {
    JobKeys keys(*client_, *job_, std::min(room_ / 32, 32 * kMiB), step);
    return work(keys, step);
  }
  return run_apart(std::move(kept), step, [&](const Step& own) {
    s3::Bucket bucket(settings_, url_.bucket, own);
    return work(bucket, own);
  });
}

wire::DatasetKey BucketSource::key() const {
  KeyDigest digest;
  digest.add(settings_.endpoint);
  digest.add(url_of(objects_.front().key == url_.key ? url_.key : as_prefix(url_.key)));
  for (const s3::Object& object : objects_) {
    digest.add(object.key);
    digest.add(fmt::format("{} {} {}", object.size, object.modified_ns, object.etag));
  }
  wire::DatasetKey key = digest.key();  // See datasets::job_in().
  if (job_) copy_bytes(bytes_of(job_->id), std::as_writable_bytes(std::span(key.digest)));
  return key;
}

Result<std::vector<s3::Object>> BucketSource::list(s3::Readable& bucket) const {
  const std::string prefix = as_prefix(url_.key);
  std::vector<s3::Object> objects;
  std::uint64_t room = 0;
  const auto add = [&](s3::Object object) {
    room += wire::Manifest::room_for({.name = {}, .size = std::min(object.size, room_)});
    objects.push_back(std::move(object));
    *has_listed_ = true;
    return room <= room_;
  };
  if (prefix != url_.key) {
    const Result<std::optional<s3::Object>> object = bucket.find(url_.key);
    if (!object) return fail(object.error());
    if (const std::optional<s3::Object>& found = *object) add(*found);
  }
  if (auto listed = objects.empty() ? bucket.list(prefix, add) : Result<>(); !listed) {
    return fail(listed.error());
  }
  if (room <= room_) return objects;
  return fail(ErrorCode::kStoreFull,
              fmt::format("{} is larger than the store's {}", manifest_.label, format_size(room_)));
}

// A key that ends with a slash stands for a directory, which has the time of the newest in it. Any
// of a job's files may be a program.
Result<> BucketSource::make_manifest() {
  using Kind = wire::Manifest::Kind;
  const std::string prefix = as_prefix(url_.key);
  const std::string whole = url_.bucket + '/' + prefix;
  const std::size_t top = whole.rfind('/', whole.size() - 2) + 1;
  std::map<std::pair<std::uint32_t, std::string>, std::uint32_t> numbers;
  for (const s3::Object& object : objects_) {
    const std::string path = (url_.bucket + '/' + object.key).substr(top);
    std::uint32_t number = wire::Manifest::kNoParent;
    for (std::size_t at = 0, level = 0; at < path.size(); ++level) {
      const std::size_t end = std::min(path.find('/', at), path.size());
      const bool is_file = end == path.size();
      wire::Manifest::Entry entry{
          .name = path.substr(at, end - at),
          .parent = number,
          .kind = is_file ? Kind::kFile : Kind::kDirectory,
          .mode = static_cast<std::uint16_t>(is_file && !job_ ? 0444 : 0555),
          .size = is_file ? object.size : 0};
      const auto [known, is_new] =
          numbers.try_emplace({number, entry.name}, manifest_.entries.size());
      if (!can_be_named(entry.name) || level >= wire::kMostLevels ||
          (path.ends_with('/') && object.size > 0) ||
          (!is_new && (is_file || manifest_.entries[known->second].kind == Kind::kFile))) {
        return refuse(url_of(object.key),
                      "no file can have that name, or it is both a file's and a directory's");
      }
      if (is_new) manifest_.entries.push_back(std::move(entry));
      number = known->second;
      std::int64_t& modified = manifest_.entries[number].modified_ns;
      modified = std::max(modified, object.modified_ns);
      at = end + 1;
    }
    entries_.push_back(number);
  }
  return {};
}

Result<bool> BucketSource::copy_to(const Destination& destination, const Step& step) const {
  bool is_sound = false;
  const auto work = [&](s3::Readable& bucket, const Step& own) {
    return download(bucket, destination, own).map([&](bool is_same) { is_sound = is_same; });
  };
  return visit(destination.descriptors(), step, work).map([&] { return is_sound; });
}

// Ranges land straight in the node's files. The listings before and after show that a bucket's
// objects were all there together. A job's never change.
Result<bool> BucketSource::download(s3::Readable& bucket, const Destination& destination,
                                    const Step& step) const {
  const auto cannot_write = [&] {
    return os::last_error("write to " + destination.directory.string());
  };
  const os::Fd pack = destination.open_part(0, step);
  if (!pack || !os::write_all(pack.get(), manifest_.encode())) return cannot_write();
  const wire::Manifest::Plan plan = manifest_.plan();
  const auto open = [&](std::size_t object) -> s3::Bucket::Sink {
    const wire::Manifest::Place place = plan.places[entries_[object]];
    return [&, place, own = std::make_shared<os::Fd>()](std::uint64_t offset, Bytes bytes) {
      if (place.part != 0 && !*own) *own = destination.open_part(place.part, step);
      const os::Fd& part = place.part == 0 ? pack : *own;
      return part && write_at(part, bytes, place.offset + offset) ? Result<>() : cannot_write();
    };
  };
  if (Result<bool> is_same = bucket.download(objects_, open); !is_same || !*is_same || job_)
    return is_same;
  return list(bucket).map([this](const auto& again) { return again == objects_; });
}

Result<> with_bucket(const std::string& text, int kept, Deadline& deadline,
                     const std::function<Result<>(s3::Bucket&, const std::string&)>& work) {
  const Result<s3::Url> url = s3::Url::parse(text);
  if (!url) return fail(url.error());
  const Result<s3::Settings> settings = s3::Settings::from_environment();
  if (!settings) return fail(settings.error());
  const SourceStep step = [&](std::uint64_t bytes) -> Result<> {
    moved_bytes() += bytes;
    return check_deadline(deadline, text);
  };
  return run_apart({kept}, step, [&](const SourceStep& own) {
    s3::Bucket bucket(*settings, url->bucket, own);
    return work(bucket, url->key);
  });
}

Result<> upload_put(const Dataset::State& put, const std::string& url, Deadline& deadline) {
  const Result<std::vector<std::string>> names = NodeTree(put).list();
  if (!names) return fail(names.error());
  const int tree = put.lock.get();
  const std::string& top = names->front();
  return with_bucket(
      url, tree, deadline, [&](s3::Bucket& bucket, const std::string& key) -> Result<> {
        const std::string prefix = as_prefix(key);
        std::vector<s3::Upload> uploads;
        for (std::size_t i = 0; i < names->size(); ++i) {
          // A directory needs an object of its own only if it is empty.
          const std::string& name = (*names)[i];
          if (name.ends_with('/') && i + 1 < names->size() && (*names)[i + 1].starts_with(name))
            continue;
          std::string own = prefix + name.substr(top.ends_with('/') ? top.size() : 0);
          if (!top.ends_with('/') && prefix != key) own = key;
          if (own.empty()) continue;
          Result<s3::Upload> upload = upload_of(tree, name, std::move(own));
          if (!upload) return fail(upload.error());
          uploads.push_back(std::move(*upload));
        }
        return top.ends_with('/') ? bucket.upload_directory(prefix, uploads)
                                  : bucket.upload(uploads.front());
      });
}

Result<> upload_bytes(std::span<const Bytes> parts, const std::string& url, Deadline& deadline) {
  std::vector<std::uint64_t> starts{0};
  for (const Bytes part : parts) starts.push_back(starts.back() + part.size());
  const auto read = [&](std::uint64_t offset, MutableBytes room) {
    for (auto at = std::ranges::upper_bound(starts, offset) - 1; !room.empty(); offset = *++at) {
      const Bytes rest = parts[at - starts.begin()].subspan(offset - *at);
      const Bytes piece = rest.first(std::min(rest.size(), room.size()));
      copy_bytes(piece, std::exchange(room, room.subspan(piece.size())));
    }
    return Result<>();
  };
  return with_bucket(url, -1, deadline,
                     [&](s3::Bucket& bucket, const std::string& key) -> Result<> {
                       if (as_prefix(key) == key)
                         return refuse(url, "an object has no name of its own: give a whole key");
                       return bucket.upload({key, starts.back(), read});
                     });
}

std::atomic<std::uint64_t>& moved_bytes() {
  static std::atomic<std::uint64_t> bytes = 0;
  return bytes;
}

}  // namespace plasmid
