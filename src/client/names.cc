#include "client/names.h"

#include <system_error>

#include "os/process.h"
#include "os/tcp.h"

namespace plasmid {
namespace {

using Lookup = std::shared_future<Result<Address>>;

constexpr Duration kRememberFor = std::chrono::seconds(1);

bool is_numeric(std::string_view name) {
  return name.starts_with('[') || name.find_first_not_of("0123456789.:") == name.npos;
}

bool has_failed(const Lookup& lookup) {
  return lookup.wait_for(Duration::zero()) == std::future_status::ready && !lookup.get();
}

Lookup start_lookup(std::string_view name) {
  const auto task = std::make_shared<std::packaged_task<Result<Address>()>>(
      [text = std::string(name)] { return os::resolve(text); });
  Lookup lookup = task->get_future();
  if (is_numeric(name)) {
    (*task)();
    return lookup;
  }
  try {
    os::thread_without_signals([task] { (*task)(); }).detach();
    return lookup;
  } catch (const std::system_error& error) {
    std::promise<Result<Address>> failed;
    failed.set_value(fail(ErrorCode::kSystem, "cannot start a thread to look up " +
                                                  std::string(name) + ": " + error.what()));
    return failed.get_future();
  }
}

}  // namespace

Result<Address> Names::address_of(std::string_view name, const PeerList& peers,
                                  Deadline& deadline) {
  const auto listed = peers.addresses.find(name);
  return listed != peers.addresses.end() ? listed->second : look_up(name, deadline);
}

Result<Address> Names::look_up(std::string_view name, Deadline& deadline) {
  std::unique_lock lock(mutex_);
  if (const Time now = os::now(); now >= forget_at_) {
    addresses_.clear();
    forget_at_ = now + kRememberFor;
  }
  if (const auto known = addresses_.find(name); known != addresses_.end()) return known->second;
  Lookup& shared = lookups_[std::string(name)];
  if (!shared.valid() || has_failed(shared)) shared = start_lookup(name);
  const Lookup lookup = shared;
  lock.unlock();

  for (Time until; lookup.wait_until(until) != std::future_status::ready;) {
    if (const auto ended = deadline.check()) {
      return fail(gave_up(*ended, "the look-up of " + std::string(name)));
    }
    if (os::this_fiber() != nullptr) {
      os::sleep_until(os::now() + std::chrono::milliseconds(2));
    } else {
      until = std::min(deadline.wake_at(), os::now() + std::chrono::hours(1));
    }
  }
  lock.lock();
  lookups_.erase(std::string(name));
  if (!lookup.get()) return lookup.get();
  return addresses_.emplace(name, *lookup.get()).first->second;
}

}  // namespace plasmid
