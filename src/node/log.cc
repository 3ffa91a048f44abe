#include "node/log.h"

#include <fmt/format.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <map>
#include <mutex>

#include "os/process.h"

namespace plasmid::log {
namespace {

constexpr int kMostInPeriod = 10;
constexpr Duration kPeriod = std::chrono::minutes(1);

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
    const std::lock_guard lock(mutex_);
    Recent& recent = recent_[event];
    if (const Time now = os::now(); now >= recent.until)
      recent = {now + kPeriod, 0, recent.omitted};
    if (recent.written == kMostInPeriod) return static_cast<void>(++recent.omitted);
    ++recent.written;

    std::string line = fmt::format("level={} event={} msg={:?}", level, event, message);
    for (const auto& [key, value] : fields) {
      if (!value.empty()) line += fmt::format(" {}={}", key, quoted_if_needed(value));
    }
    if (recent.omitted > 0) line += fmt::format(" omitted={}", std::exchange(recent.omitted, 0));
    logger_.info(line);
  }

 private:
  struct Recent {
    Time until;
    int written = 0;
    std::uint64_t omitted = 0;
  };

  std::mutex mutex_;
  std::map<std::string_view, Recent> recent_;
  spdlog::logger logger_{"node", std::make_shared<spdlog::sinks::stderr_sink_st>()};
};

Log& the_log() {
  static Log log;
  return log;
}

}  // namespace

void info(std::string_view event, std::string_view message, Fields fields) {
  the_log().write("info", event, message, fields);
}

void warn(std::string_view event, std::string_view message, Fields fields) {
  the_log().write("warn", event, message, fields);
}

}  // namespace plasmid::log
