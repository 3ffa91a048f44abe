// The blocking puts and scatters of several buffers.
#include "client/client_state.h"
#include "client/keys.h"

namespace plasmid {
namespace {

std::vector<Result<Ref>> save_objects(const std::shared_ptr<Session>& session, Sources sources,
                                      std::span<const Address> homes, const PutOptions& options) {
  if (!keys_in(options).empty()) return save_with_keys(session, sources, homes, options);
  return save_without_naming(*session, sources, homes, options);
}

}  // namespace

std::vector<Result<Ref>> Client::scatter(std::span<const Bytes> buffers,
                                         std::span<const Address> nodes,
                                         const PutOptions& options) {
  if (const auto fits = check_one_node_each(buffers.size(), nodes.size()); !fits) {
    return {buffers.size(), Result<Ref>(fail(fits.error()))};
  }
  return save_objects(state_->session(options.wait), Sources::each_of(buffers), nodes, options);
}

std::vector<Result<Ref>> Client::put_many(std::span<const Bytes> buffers,
                                          const PutOptions& options) {
  const auto session = state_->session(options.wait);
  const std::vector homes(buffers.size(), session->address());
  return save_objects(session, Sources::each_of(buffers), homes, options);
}

Result<Ref> Client::put_joined(std::span<const Bytes> parts, const PutOptions& options) {
  return std::move(put_many_joined({&parts, 1}, options).front());
}

std::vector<Result<Ref>> Client::put_many_joined(std::span<const std::span<const Bytes>> objects,
                                                 const PutOptions& options) {
  const auto session = state_->session(options.wait);
  const std::vector homes(objects.size(), session->address());
  return save_objects(session, Sources::each_joined(objects), homes, options);
}

std::vector<Result<Ref>> Client::scatter_joined(std::span<const std::span<const Bytes>> objects,
                                                std::span<const Address> nodes,
                                                const PutOptions& options) {
  if (const auto fits = check_one_node_each(objects.size(), nodes.size()); !fits) {
    return {objects.size(), Result<Ref>(fail(fits.error()))};
  }
  return save_objects(state_->session(options.wait), Sources::each_joined(objects), nodes, options);
}

}  // namespace plasmid
