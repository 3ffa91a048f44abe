#include "node/log.h"

#include <fmt/format.h>
#include <poll.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <system_error>

#include "os/process.h"

namespace plasmid::log {
namespace {

constexpr int kMostInPeriod = 10;
constexpr Duration kPeriod = std::chrono::minutes(1);
constexpr std::size_t kMostQueued = 256;
// A line is normally out before its consequences are seen, and before a crash could lose it. A log
// that has blocked costs this wait once, and not for each line.
constexpr Duration kWaitForLine = std::chrono::milliseconds(50);
constexpr Duration kWaitForFlush = std::chrono::seconds(2);

std::string quoted_if_needed(std::string_view value) {
  const std::string quoted = fmt::format("{:?}", value);
  const bool is_plain =
      quoted.size() == value.size() + 2 && value.find_first_of(" =") == std::string_view::npos;
  return is_plain ? std::string(value) : quoted;
}

class Log {
 public:
  Log() { logger_.set_pattern("time=%Y-%m-%dT%T.%eZ %v", spdlog::pattern_time_type::utc); }

  void write(std::string_view level, std::string_view event, std::string_view message,
             Fields fields) {
    std::unique_lock lock(mutex_);
    Recent& recent = recent_[event];
    if (const Time now = os::now(); now >= recent.until)
      recent = {now + kPeriod, 0, recent.omitted};
    if (recent.written == kMostInPeriod || queue_.size() == kMostQueued)
      return static_cast<void>(++recent.omitted);
    ++recent.written;

    std::string line = fmt::format("level={} event={} msg={:?}", level, event, message);
    for (const auto& [key, value] : fields) {
      if (!value.empty()) line += fmt::format(" {}={}", key, quoted_if_needed(value));
    }
    if (recent.omitted > 0) line += fmt::format(" omitted={}", std::exchange(recent.omitted, 0));
    queue_.push_back({spdlog::log_clock::now(), std::move(line)});
    if (!is_writing_) write_queue(lock, kWaitForLine);
  }

  bool flush() {
    std::unique_lock lock(mutex_);
    write_queue(lock, kWaitForFlush);
    return !is_writing_;
  }

 private:
  struct Recent {
    Time until;
    int written = 0;
    std::uint64_t omitted = 0;
  };

  struct Line {
    spdlog::log_clock::time_point time;
    std::string text;
  };

  void write_queue(std::unique_lock<std::mutex>& lock, Duration patience) {
    if (!is_writing_ && !queue_.empty()) start_writer();
    has_written_.wait_for(lock, patience, [this] { return !is_writing_; });
    if (!is_writing_ && writer_.joinable()) writer_.join();
  }

  // With no thread to be had, lines are written for as long as standard error is ready for them.
  void start_writer() {
    if (writer_.joinable()) writer_.join();
    try {
      writer_ = os::thread_without_signals([this] { run_writer(); });
      is_writing_ = true;
    } catch (const std::system_error&) {
      pollfd ready{.fd = STDERR_FILENO, .events = POLLOUT};
      for (; !queue_.empty() && poll(&ready, 1, 0) == 1; queue_.pop_front()) print(queue_.front());
    }
  }

  void run_writer() {
    std::unique_lock lock(mutex_);
    while (!queue_.empty()) {
      const Line line = std::move(queue_.front());
      queue_.pop_front();
      lock.unlock();
      print(line);
      lock.lock();
    }
    is_writing_ = false;
    has_written_.notify_all();
  }

  void print(const Line& line) { logger_.log(line.time, {}, spdlog::level::info, line.text); }

  std::mutex mutex_;
  std::condition_variable has_written_;
  std::deque<Line> queue_;
  bool is_writing_ = false;
  std::thread writer_;
  std::map<std::string_view, Recent> recent_;
  spdlog::logger logger_{"node", std::make_shared<spdlog::sinks::stderr_sink_st>()};
};

// Never destroyed, since its thread may be blocked for good.
Log& the_log() {
  static Log* const log = new Log;
  return *log;
}

}  // namespace

void info(std::string_view event, std::string_view message, Fields fields) {
  the_log().write("info", event, message, fields);
}

void warn(std::string_view event, std::string_view message, Fields fields) {
  the_log().write("warn", event, message, fields);
}

bool flush() { return the_log().flush(); }

}  // namespace plasmid::log
