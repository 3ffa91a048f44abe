// What puts with keys are made of.
#pragma once

#include <memory>
#include <span>

#include "client/get/getter.h"
#include "client/put/sources.h"
#include "client/session.h"
#include "wire/key_messages.h"

namespace plasmid {

inline std::span<const std::string> keys_in(const PutOptions& options) {
  return options.key ? std::span(&*options.key, 1) : std::span(options.keys);
}

// Whether the options have no keys, or good ones for that many objects.
Result<> check_keys(const PutOptions& options, std::size_t objects);

// Writes the keys of the objects that were made. Each result becomes what its key names, or an
// error. From here on, the caller frees none of them. `sources` are their bytes, if it still has
// those. REQUIRES: check_keys()
void attach_keys(const std::shared_ptr<Session>& session, const PutOptions& options,
                 std::span<Result<Ref>> made, Deadline& deadline, const Sources* sources = nullptr);

// The same for keys that appear together or not at all. See Client::put_files for `roots`.
// REQUIRES: this call has made the objects, and the keys are valid.
std::vector<Result<Ref>> write_keys_together(const std::shared_ptr<Session>& session, JobId job,
                                             std::span<const KeyWrite> writes,
                                             std::span<const std::string> roots,
                                             Deadline& deadline);

// For a new object whose caller acts on having lost. Unlike Client::write_keys, it never reports a
// winner as a loser, even one that was replaced before its answer came.
Result<Keyed> name_own_object(const std::shared_ptr<Session>& session, JobId job,
                              const KeyWrite& write, Deadline& deadline);
// For Client::write_keys.
Result<std::vector<Keyed>> name_given_objects(const std::shared_ptr<Session>& session, JobId job,
                                              std::span<const KeyWrite> writes, Deadline& deadline);

// A put or scatter up to attach_keys(). Lists leave out the objects that are to get keys.
std::vector<Result<Ref>> save_without_naming(Session& session, const Sources& sources,
                                             std::span<const Address> homes,
                                             const PutOptions& options);

// A whole put or scatter.
std::vector<Result<Ref>> save_with_keys(const std::shared_ptr<Session>& session,
                                        const Sources& sources, std::span<const Address> homes,
                                        const PutOptions& options);

// Those that exist, in the same order.
Result<std::vector<Keyed>> find_keys(Session& session, JobId job,
                                     std::span<const std::string_view> keys, Deadline& deadline);
std::vector<Result<>> mend_objects(Session& session, JobId job,
                                   std::span<const wire::Mending> items, Deadline& deadline);
// Views of these bytes in the store, as this worker's own objects, which no job's quota counts.
// They last only as long as the views.
struct Temporary {
  std::uint64_t checksum = 0;
  Pinned view;
};
std::vector<Temporary> put_temporaries(const std::shared_ptr<Session>& session,
                                       std::span<const Sources::Parts> objects, Deadline& deadline);
// An object's number of copies is a part of its id, so a repeated put cannot raise it.
Result<> check_copies_of_key(const std::string& key, const Ref& first, std::uint32_t copies);
Error key_exists(const std::string& key, const Ref& first);

}  // namespace plasmid
