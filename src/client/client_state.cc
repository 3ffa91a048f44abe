#include "client/client_state.h"

#include <sys/un.h>

#include <filesystem>

namespace plasmid {
namespace {

// To look for the node's end costs a system call, and no node restarts as fast as this.
constexpr Duration kLookForEndEvery = std::chrono::milliseconds(2);
// Or a program that only polls, with a timeout of zero, would never be connected again.
constexpr Duration kLeastWaitToReconnect = std::chrono::milliseconds(200);

// The process may change its directory before the node restarts.
std::string lasting_path(const std::string& socket_path) {
  std::error_code failed;
  const std::string absolute = std::filesystem::absolute(socket_path, failed);
  return failed || absolute.size() >= sizeof(sockaddr_un::sun_path) ? socket_path : absolute;
}

}  // namespace

Client::State::State(std::shared_ptr<Session> first, const std::string& socket_path,
                     bool reconnects)
    : socket_path_(lasting_path(socket_path)),
      reconnects_(reconnects),
      session_(std::move(first)),
      node_names_{session_->node()},
      node_(&*node_names_.begin()) {}

Client::State::State(std::shared_ptr<Session> borrowed)
    : is_borrowed_(true),
      reconnects_(false),
      session_(std::move(borrowed)),
      node_(&session_->node()) {}

Client Client::State::pin(std::shared_ptr<Session> session) {
  return Client(std::make_unique<State>(std::move(session)));
}

// In a forked child a thread of the parent may hold the lock, and nothing replaces the session.
std::shared_ptr<Session> Client::State::latest() const {
  if (os::this_process() != process_) return session_;
  const std::lock_guard lock(mutex_);
  return session_;
}

std::shared_ptr<Session> Client::State::session(const Wait& wait) {
  std::shared_ptr<Session> present = latest();
  const Time now = os::now();
  if (now < look_at_.load() || !reconnects_ || present->is_inherited()) return present;
  if (present->has_ended()) return reconnect(present, wait);
  look_at_ = now + kLookForEndEvery;
  return present;
}

// Each thread that finds the node gone connects by itself, and the first to succeed wins. So none
// waits for another's timeout, or for a callback of another's Wait.
std::shared_ptr<Session> Client::State::reconnect(const std::shared_ptr<Session>& ended,
                                                  Wait wait) {
  if (wait.timeout) wait.timeout = std::max(*wait.timeout, kLeastWaitToReconnect);
  wait.interrupted = [this, is_interrupted = std::move(wait.interrupted)] {
    return !reconnects_ || (is_interrupted && is_interrupted());
  };
  Deadline deadline(wait);
  deadline.before_sleeping();
  const Result<std::shared_ptr<Session>> opened = Session::open(socket_path_, deadline);
  if (!opened) ended->note_absence(opened.error());
  const std::lock_guard lock(mutex_);
  if (opened && session_ == ended && reconnects_) {
    session_ = *opened;
    session_->resume_jobs_of(*ended);
    node_ = &*node_names_.insert(session_->node()).first;
  }
  return session_;
}

void Client::State::close() {
  reconnects_ = false;
  if (!is_borrowed_) latest()->close();
}

}  // namespace plasmid
