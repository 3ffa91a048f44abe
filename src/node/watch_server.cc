#include "node/watch_server.h"

#include "os/direct_io.h"

namespace plasmid {

// A loader that meets pinned pages gives up, and hashes the files. Without this look, each open
// would have room made for such a load, although a node has the hashed copy.
void WatchServer::ask(Time until, Answer answer) {
  if (os::machine_counts_pinned_pages()) return answer("");
  if (listener_ && home_ && os::WriterWatch::is_offered_in(*home_)) return answer(home_->path());
  waiting_.push_back(std::move(answer));
  if (waiting_.size() == 1 && !begin_to_join(until)) on_joined(std::nullopt);
}

// A cleaner of /dev/shm may have removed the last home, or its socket.
Result<> WatchServer::begin_to_join(Time until) {
  listener_.reset();
  close();
  Result<os::DatasetHome> home = os::DatasetHome::create(group_);
  if (!home) return fail(home.error());
  home_ = std::move(*home);
  return thread_.submit([this, until] {
    const auto joined = std::make_shared<Joined>(os::WriterWatch::join(*home_, until));
    thread_.hand_back([this, joined] { on_joined(std::move(*joined)); });
  });
}

void WatchServer::on_joined(Joined joined) {
  if (joined) {
    listener_.emplace(
        poller_, std::move(joined->second),
        [watch = std::make_shared<os::WriterWatch>(std::move(joined->first))](os::Fd caller) {
          watch->offer(caller.get());
        },
        [] { return true; });
  }
  const std::string path = joined && home_ ? home_->path() : "";
  for (const Answer& answer : std::exchange(waiting_, {})) answer(path);
}

void WatchServer::on_time(Time now) {
  if (listener_) listener_->on_time(now);
}

void WatchServer::close() {
  if (home_) home_->remove();
}

}  // namespace plasmid
