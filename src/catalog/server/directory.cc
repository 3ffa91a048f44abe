// The rows in one SQLite database, DIR/catalog.db. docs/catalog.md describes the format.
#include <fmt/core.h>
#include <sqlite3.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <filesystem>

#include "catalog/history.h"
#include "catalog/server/storage.h"
#include "os/fd.h"
#include "os/paths.h"

namespace plasmid::catalog {
namespace {

constexpr int kApplication = 0x504c534d;  // "PLSM"
const std::string kDatabase = "catalog.db";
const std::string kUnfinished = "catalog.new";
const std::string kWatermark = "catalog.revision";

using Statement = std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)>;

// SQLite has no checksums of its own, and a flipped bit in a range could free an object.
std::int64_t checksum_of_row(const std::string& key, const std::string& value) {
  const auto of = [](const std::string& text) {
    return checksum_of(std::as_bytes(std::span(text)));
  };
  return static_cast<std::int64_t>(of(key) ^ std::rotl(of(value), 1));
}

Result<os::Fd> lock(const std::string& dir) {
  os::Fd opened(open(dir.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!opened) return os::last_error("open --dir " + dir);
  if (flock(opened.get(), LOCK_EX | LOCK_NB) == 0) return opened;
  if (errno != EWOULDBLOCK) return os::last_error("lock --dir " + dir);
  return fail(ErrorCode::kInvalidArgument, fmt::format("another catalog is using --dir {}", dir));
}

// The revision of the last commit, apart from the database. SQLite takes a missing log for an empty
// one, and a damaged frame for the log's end, so it would go back in time and say nothing.
// It is written after the commit and never synced, so it may lag but is never ahead.
class Watermark {
 public:
  explicit Watermark(const os::Fd& directory)
      : file_(openat(directory.get(), kWatermark.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC,
                     S_IRUSR | S_IWUSR)) {}

  std::uint64_t read() const {
    Record record{};
    const bool is_whole = pread(file_.get(), record.data(), sizeof record, 0) == sizeof record;
    return is_whole && record == record_of(record[0]) ? record[0] : 0;
  }
  void write(std::uint64_t revision) const {
    std::ignore = pwrite(file_.get(), record_of(revision).data(), sizeof(Record), 0);
  }

 private:
  using Record = std::array<std::uint64_t, 2>;
  static Record record_of(std::uint64_t revision) {
    return {revision, checksum_of(bytes_of(revision))};
  }

  os::Fd file_;
};

class Database final : public Storage {
 public:
  explicit Database(std::string path, os::Fd locked = {})
      : path_(std::move(path)), lock_(std::move(locked)) {
    open_file();
  }

  // The lock is kept, so the log's index is in this process and needs no shared memory.
  Result<> configure(bool syncs, const std::string& more = "") {
    syncs_ = syncs;
    return run(fmt::format("PRAGMA locking_mode = EXCLUSIVE; PRAGMA synchronous = {}; {}",
                           syncs ? "FULL" : "OFF", more));
  }

  Result<Rows> load() override {
    if (auto known = check_format(); !known) return fail(known.error());
    if (auto opened = open_log(); !opened) return fail(opened.error());
    // A catalog that was killed may have left a commit in the page cache, which nodes now get to
    // see.
    const os::Fd log(open((path_ + "-wal").c_str(), O_RDONLY | O_CLOEXEC));
    if (syncs_ && log && fsync(log.get()) != 0) return os::last_error("write " + path_ + "-wal");
    Rows rows;
    const Statement all = prepare("SELECT key, value, checksum FROM rows");
    int status = SQLITE_ERROR;
    while (all && (status = sqlite3_step(all.get())) == SQLITE_ROW) {
      const auto row = rows.emplace_hint(rows.end(), column(all, 0), column(all, 1));
      if (checksum_of_row(row->first, row->second) != sqlite3_column_int64(all.get(), 2))
        return failure("a row fails its checksum");
    }
    if (status != SQLITE_DONE) return failure();
    rows_ = rows.size();
    const auto head = rows.find(kHeadKey);
    const std::uint64_t revision = head == rows.end() ? 0 : revision_in(head->second);
    if (const std::uint64_t confirmed = watermark_.emplace(lock_).read(); revision < confirmed) {
      sqlite3_db_config(db_.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);  // Keeps the log.
      return failure(fmt::format(
          "it ends at revision {}, and {} was confirmed, so its log is damaged or missing. To run "
          "it all the same, as an old copy, remove {}",
          revision, confirmed, kWatermark));
    }
    return rows;
  }

  std::uint64_t rows() const override { return rows_; }

  Result<> commit(const Batch& batch) override {
    if (batch.empty()) return {};
    if (auto whole = check_log_size(); !whole) return whole;
    Result<> done = write(batch);
    if (!done) std::ignore = run("ROLLBACK");
    if (auto kept = follow_log(); done && !kept) return kept;
    const auto head = batch.rows.find(kHeadKey);
    if (done && watermark_ && head != batch.rows.end() && head->second)
      watermark_->write(revision_in(*head->second));
    return done;
  }

 private:
  void open_file() {
    db_.reset();
    sqlite3* opened = nullptr;
    sqlite3_open_v2(path_.c_str(), &opened, SQLITE_OPEN_READWRITE, nullptr);
    db_.reset(opened);
  }

  std::optional<struct stat> log_at_path() const {
    struct stat status{};
    return stat((path_ + "-wal").c_str(), &status) == 0 ? std::optional(status) : std::nullopt;
  }

  // The read makes SQLite open the log.
  Result<> open_log() {
    auto set = run(
        "PRAGMA journal_mode = WAL; PRAGMA journal_size_limit = 8388608; PRAGMA schema_version");
    if (!set) return set;
    const auto opened = log_at_path();
    if (!opened) return failure("its log has been removed");
    log_ = opened;
    return {};
  }

  // A further commit would pad the log with zeros, and a checkpoint copy those into the database.
  Result<> check_log_size() const {
    const auto now = log_at_path();
    if (!log_ || !now || now->st_ino != log_->st_ino || now->st_size >= log_->st_size) return {};
    return failure("its log has been truncated while in use");
  }

  // If the log has been removed, SQLite's descriptor still has every commit, and no restart would.
  Result<> follow_log() {
    if (!log_) return {};
    if (const auto now = log_at_path(); now && now->st_ino == log_->st_ino) {
      log_ = now;
      return {};
    }
    if (has_moved()) return failure(kHasMoved);
    if (auto saved = run("PRAGMA wal_checkpoint(TRUNCATE)"); !saved) return saved;
    open_file();
    log_->st_ino = 0;
    return configure(syncs_).and_then([this] { return open_log(); });
  }

  // No later start would find what has been written.
  bool has_moved() const {
    int has = 0;
    sqlite3_file_control(db_.get(), "main", SQLITE_FCNTL_HAS_MOVED, &has);
    return has != 0;
  }

  tl::unexpected<Error> failure(std::string why = "") const {
    if (why.empty()) why = sqlite3_errmsg(db_.get());
    return fail(ErrorCode::kSystem, fmt::format("cannot use {}: {}", path_, why));
  }

  Result<> run(const std::string& sql) {
    if (sqlite3_exec(db_.get(), sql.c_str(), nullptr, nullptr, nullptr) == SQLITE_OK) return {};
    return failure();
  }

  Statement prepare(const char* sql) {
    sqlite3_stmt* statement = nullptr;
    sqlite3_prepare_v2(db_.get(), sql, -1, &statement, nullptr);
    return {statement, sqlite3_finalize};
  }

  static std::string column(const Statement& row, int index) {
    const auto* data = static_cast<const char*>(sqlite3_column_blob(row.get(), index));
    return {data, data + sqlite3_column_bytes(row.get(), index)};
  }

  Result<> check_format() {
    const Statement row =
        prepare("SELECT * FROM pragma_application_id, pragma_user_version, pragma_quick_check");
    if (!row || sqlite3_step(row.get()) != SQLITE_ROW) return failure();
    if (sqlite3_column_int(row.get(), 0) != kApplication) return failure("it is not a catalog");
    if (const int format = sqlite3_column_int(row.get(), 1); format != kFormat) {
      return failure(fmt::format("it has format {}, and this Plasmid reads {}; run a newer one",
                                 format, kFormat));
    }
    if (column(row, 2) != "ok") return failure("it is damaged: " + column(row, 2));
    return {};
  }

  static bool change(const Statement& statement, const std::string& key,
                     const std::optional<std::string>& value) {
    sqlite3_reset(statement.get());
    sqlite3_bind_blob64(statement.get(), 1, key.data(), key.size(), SQLITE_STATIC);
    if (value) {
      sqlite3_bind_blob64(statement.get(), 2, value->data(), value->size(), SQLITE_STATIC);
      sqlite3_bind_int64(statement.get(), 3, checksum_of_row(key, *value));
    }
    return sqlite3_step(statement.get()) == SQLITE_DONE;
  }

  Result<> write(const Batch& batch) {
    if (auto begun = run(batch.erases_all ? "BEGIN; DELETE FROM rows" : "BEGIN"); !begun)
      return begun;
    const Statement insert = prepare("INSERT INTO rows VALUES (?1, ?2, ?3)");
    const Statement update = prepare("UPDATE rows SET value = ?2, checksum = ?3 WHERE key = ?1");
    const Statement erase = prepare("DELETE FROM rows WHERE key = ?1");
    if (!insert || !update || !erase) return failure();
    std::uint64_t rows = batch.erases_all ? 0 : rows_;
    for (const auto& [key, value] : batch.rows) {
      if (!change(value ? update : erase, key, value)) return failure();
      const bool was_there = sqlite3_changes(db_.get()) > 0;
      if (value && !was_there && !change(insert, key, value)) return failure();
      rows = rows + (value ? 1 : 0) - (was_there ? 1 : 0);
    }
    if (auto done = run("COMMIT"); !done) return done;
    rows_ = rows;
    if (has_moved()) return failure(kHasMoved);
    return {};
  }

  static constexpr const char* kHasMoved = "it has been removed or replaced while in use";

  const std::string path_;
  const os::Fd lock_;
  bool syncs_ = true;
  std::uint64_t rows_ = 0;
  std::optional<Watermark> watermark_;  // Both are set by load().
  std::optional<struct stat> log_;      // As of the last write.
  std::unique_ptr<sqlite3, decltype(&sqlite3_close)> db_{nullptr, sqlite3_close};
};

// Absolute, or SQLite would take a name that begins with "file:" for a URI.
std::filesystem::path absolute_path(const std::string& dir) {
  std::error_code ignored;
  return std::filesystem::absolute(dir, ignored);
}

// Whoever can write to the directory can replace the records, or have the catalog write through a
// link. A parent that all can write to is allowed, since many volumes of containers are such.
Result<> make_private(const std::filesystem::path& path) {
  const std::vector<os::PathEntry> way = os::entries_on_the_way(path);
  for (const os::PathEntry& entry : way) {
    const bool is_anothers = entry.status.st_uid != geteuid() && entry.status.st_uid != 0;
    const mode_t mode = entry.status.st_mode;
    const bool is_open = &entry == &way.back() && (mode & S_IWOTH) != 0 &&
                         (is_anothers || chmod(entry.path.c_str(), mode & ~S_IWOTH) != 0);
    if (!is_open && !(is_anothers && entry.is_in_public)) continue;
    return fail(ErrorCode::kInvalidArgument,
                fmt::format("another user could write to --dir {}, by way of {}; give a directory "
                            "that is only yours",
                            path.string(), entry.path.string()));
  }
  return {};
}

Result<> write_database(const std::string& path, const Batch& first, bool syncs) {
  unlink(path.c_str());
  const os::Fd file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file) return os::last_error("make " + path);
  Database database(path);
  const std::string schema = fmt::format(
      "PRAGMA journal_mode = OFF;"
      "PRAGMA application_id = {}; PRAGMA user_version = {};"
      "CREATE TABLE rows (key BLOB PRIMARY KEY, value BLOB, checksum INTEGER) WITHOUT ROWID",
      kApplication, kFormat);
  auto written = database.configure(false, schema).and_then([&] { return database.commit(first); });
  if (written && syncs && fsync(file.get()) != 0) return os::last_error("write " + path);
  return written;
}

}  // namespace

Result<> make_directory(const std::string& dir, const Batch& first, bool syncs) {
  const std::filesystem::path path = absolute_path(dir);
  std::error_code error;
  std::filesystem::create_directories((path / "").parent_path().parent_path(), error);
  if (mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST)
    return os::last_error("make --dir " + dir);
  if (auto safe = make_private(path); !safe) return safe;
  const Result<os::Fd> locked = lock(dir);
  if (!locked) return fail(locked.error());
  for (const auto& entry : std::filesystem::directory_iterator(path, error)) {
    const std::string name = entry.path().filename();
    if (name == "lost+found" || name == kUnfinished) continue;
    return fail(ErrorCode::kInvalidArgument,
                fmt::format("--dir {} is not empty: it has {}. --init is only for a new cluster; "
                            "leave it out to run the catalog",
                            dir, name));
  }
  if (auto written = write_database(path / kUnfinished, first, syncs); !written) return written;
  const os::Fd parent(openat(locked->get(), "..", O_RDONLY | O_CLOEXEC));
  if (rename((path / kUnfinished).c_str(), (path / kDatabase).c_str()) != 0 ||
      (syncs && (fsync(locked->get()) != 0 || (parent && fsync(parent.get()) != 0)))) {
    return os::last_error("write to --dir " + dir);
  }
  return {};
}

Result<> retire_directory(const std::string& dir) {
  const std::filesystem::path path = absolute_path(dir);
  if (rename((path / kDatabase).c_str(), (path / "catalog.moved").c_str()) == 0) return {};
  return os::last_error("rename the database in --dir " + dir);
}

Result<std::unique_ptr<Storage>> open_directory(const std::string& dir, bool syncs) {
  const std::filesystem::path path = absolute_path(dir) / kDatabase;
  if (access(path.c_str(), F_OK) != 0 && errno == ENOENT) {
    return fail(ErrorCode::kInvalidArgument,
                fmt::format("--dir {} has no catalog. If nodes are running, give their catalog's "
                            "directory; for a new cluster, run this once with --init",
                            dir));
  }
  Result<os::Fd> locked = lock(dir);
  if (!locked) return fail(locked.error());
  auto database = std::make_unique<Database>(path, std::move(*locked));
  if (auto set = database->configure(syncs); !set) return fail(set.error());
  return database;
}

}  // namespace plasmid::catalog
