#include "os/rename_watch.h"

#include <sys/fanotify.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include <array>
#include <cstring>
#include <string_view>

namespace plasmid::os {
namespace {

// The headers that the wheel is built with know nothing of these, from Linux 5.1 and 5.9.
constexpr unsigned kReportFileIds = 0x200;
constexpr unsigned kReportEntries = 0x400 | 0x800;
constexpr std::uint64_t kMovedFromIt = 0x40;
constexpr std::uint64_t kMovedItself = 0x800;

// What follows an event's header. The directory's handle comes next, and then the entry's name.
struct EntryRecord {
  std::uint8_t type;
  std::uint8_t padding;
  std::uint16_t length;
  std::array<std::int32_t, 2> filesystem;
  std::uint32_t handle_bytes;
  std::int32_t handle_type;
};
constexpr std::uint8_t kEntryRecordType = 2;

// Some filesystems take any spelling of a name.
std::string in_one_case(std::string name) {
  for (char& each : name) each = static_cast<char>(each | 0x20);
  return name;
}

std::optional<std::string> entry_named_in(std::string_view record) {
  EntryRecord header{};
  if (record.size() < sizeof header) return {};
  std::memcpy(&header, record.data(), sizeof header);
  const std::size_t start = sizeof header + header.handle_bytes;
  if (header.type != kEntryRecordType || start >= record.size()) return {};
  return std::string(record.substr(start, record.find('\0', start) - start));
}

template <class T>
std::shared_ptr<T> shared_with_children() {
  void* page = mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) return nullptr;
  return {new (page) T{}, [](T* shared) { munmap(shared, sizeof(T)); }};
}

}  // namespace

bool RenameWatch::mark(const std::string& path, std::uint64_t events) {
  if (!events_) {
    const unsigned reports = kReportFileIds | (heard_ ? kReportEntries : 0);
    events_ = Fd(fanotify_init(FAN_CLOEXEC | FAN_NONBLOCK | reports, O_RDONLY));
  }
  return fanotify_mark(events_.get(), FAN_MARK_ADD, events, AT_FDCWD, path.c_str()) == 0;
}

void RenameWatch::add_directory(const std::string& path, bool with_its_entries) {
  is_whole_ =
      is_whole_ && mark(path, kMovedItself | FAN_ONDIR | (with_its_entries ? kMovedFromIt : 0));
}

void RenameWatch::add_name(const std::filesystem::path& path) {
  if (!events_ && !heard_) heard_ = shared_with_children<Heard>();
  is_whole_ = is_whole_ && mark(path, kMovedItself);
  if (!is_whole_ || !heard_) return;
  names_.insert(in_one_case(path.filename()));
  if (!mark(path.parent_path(), kMovedFromIt)) heard_->of_name = true;
}

// Any other event, such as that of a full queue, counts as both.
void RenameWatch::read_events() const {
  std::string buffer(16384, '\0');
  for (ssize_t size = 0; (size = read(events_.get(), buffer.data(), buffer.size())) > 0;) {
    for (std::string_view rest(buffer.data(), size); !rest.empty();) {
      fanotify_event_metadata event{};
      std::memcpy(&event, rest.data(), sizeof event);
      const auto name = entry_named_in(rest.substr(0, event.event_len).substr(event.metadata_len));
      const bool is_other_name =
          event.mask == kMovedFromIt && name && !names_.contains(in_one_case(*name));
      if (event.mask != kMovedFromIt) heard_->of_file = true;
      if (event.mask != kMovedItself && !is_other_name) heard_->of_name = true;
      rest.remove_prefix(event.event_len);
    }
  }
}

std::optional<bool> RenameWatch::has_seen_one() const {
  if (heard_) {
    read_events();
    if (heard_->of_file && heard_->of_name) return true;
  } else if (int bytes = 0; ioctl(events_.get(), FIONREAD, &bytes) == 0 && bytes > 0) {
    return true;
  }
  return is_whole_ ? std::optional(false) : std::nullopt;
}

}  // namespace plasmid::os
