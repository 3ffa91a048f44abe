// How a worker gets the descriptor of an object that has a file of its own. It comes over a socket
// made for the purpose, so it needs no place in the stream of replies.
#include "base/timeouts.h"
#include "client/call.h"

namespace plasmid {

Result<os::Fd> Session::open_file(const wire::Open& request, Deadline& deadline) {
  if (auto usable = check_usable(); !usable) return fail(usable.error());
  const std::lock_guard one_at_a_time(opening_);
  if (os::now() < silent_until_) return fail(silence_error());
  auto [ours, theirs] = os::open_socket_pair();
  if (!ours) return os::last_error("open its file");
  Call call(*this);
  call.attach(std::move(theirs));
  call.send(request);
  const auto done = call.wait_for<wire::Done>(deadline, 1);
  if (!done && done.error().code == ErrorCode::kNodeUnreachable) {
    silent_until_ = os::now() + tick_length(timeout());
  }
  if (!done) return fail(done.error());
  if (done->front().failure)
    return fail(ErrorCode::kSystem, std::string(explain(Cause::kNoDescriptors)));
  os::Fd file;
  std::array<std::byte, 1> first{};
  os::receive_with_fd(ours.get(), first, file);
  if (file) return file;
  return fail(ErrorCode::kSystem, "cannot open its file: this process is out of descriptors");
}

}  // namespace plasmid
