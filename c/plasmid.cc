// plasmid.h, over the C++ client. Errors travel as exceptions up to call(), and no further.
#pragma GCC visibility push(default)
#include "plasmid.h"
#pragma GCC visibility pop

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <cstring>
#include <unordered_map>

#include "plasmid/client.h"

struct plasmid_client : plasmid::Client {};
struct plasmid_job : plasmid::Job {};
struct plasmid_view : plasmid::View {};
struct plasmid_draft : plasmid::Draft {};

namespace {

using plasmid::Error;
using plasmid::ErrorCode;
using plasmid::Ref;
using plasmid::Result;

// The numbers are part of the ABI.
static_assert(static_cast<int>(ErrorCode::kObjectLost) == PLASMID_OBJECT_LOST &&
              static_cast<int>(ErrorCode::kTimeout) == PLASMID_TIMEOUT &&
              static_cast<int>(ErrorCode::kKeyExists) == PLASMID_KEY_EXISTS);

thread_local std::string last_error;

template <class Body>
plasmid_status call(Body body) {
  try {
    body();
    return PLASMID_OK;
  } catch (Error& error) {
    last_error = std::move(error.message);
    return static_cast<plasmid_status>(error.code);
  } catch (const std::bad_alloc&) {
    last_error = "out of memory";
  } catch (const std::exception& error) {
    last_error = error.what();
  }
  return PLASMID_SYSTEM;
}

[[noreturn]] void refuse(std::string why) {
  throw Error{ErrorCode::kInvalidArgument, std::move(why)};
}

template <class T>
T take(Result<T> result) {
  if (!result) throw std::move(result.error());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

// Results are asked for before the work, so that no object is made whose ref has nowhere to go.
template <class T>
T& given(T* pointer, const char* name) {
  if (pointer == nullptr) refuse(fmt::format("`{}` is NULL", name));
  return *pointer;
}

template <class T>
std::span<T> array(T* first, std::size_t count, const char* name) {
  return count == 0 ? std::span<T>() : std::span(&given(first, name), count);
}

std::string text_of(const char* text, const char* name) { return &given(text, name); }

void write_text(const std::string& from, char* text) {
  std::memcpy(&given(text, "text"), from.c_str(), from.size() + 1);
}

plasmid::Bytes bytes_of(const plasmid_bytes& bytes) {
  return array(static_cast<const std::byte*>(bytes.data), bytes.size, "data");
}

plasmid::Wait wait_for(double timeout) {
  constexpr double kLongest = 1e9;
  if (timeout == PLASMID_NO_TIMEOUT) return {};
  if (std::isnan(timeout) || timeout < 0) refuse("a timeout is seconds, or PLASMID_NO_TIMEOUT");
  const std::chrono::duration<double> seconds(std::min(timeout, kLongest));
  return {std::chrono::duration_cast<std::chrono::nanoseconds>(seconds)};
}

// A length, and then the ref's bytes, which have a check of their own.
plasmid_ref pack(const Ref& ref) {
  const std::string bytes = ref.to_bytes();
  plasmid_ref packed{{static_cast<std::uint8_t>(bytes.size())}};
  std::ranges::copy(bytes, packed.opaque + 1);
  return packed;
}

Ref unpack(const plasmid_ref* ref) {
  const auto rest = std::as_bytes(std::span(given(ref, "ref").opaque)).subspan(1);
  return take(Ref::from_bytes(rest.first(std::min<std::size_t>(ref->opaque[0], rest.size()))));
}

std::vector<Ref> unpack(const plasmid_ref* refs, std::size_t count) {
  std::vector<Ref> all;
  all.reserve(count);
  for (const plasmid_ref& ref : array(refs, count, "refs")) all.push_back(unpack(&ref));
  return all;
}

std::string id_of(const plasmid::Job& job) {
  return fmt::format("{:016x}", static_cast<std::uint64_t>(job.id));
}

plasmid::PutOptions put_options(const plasmid_job* job, const char* key, double timeout) {
  plasmid::PutOptions options{wait_for(timeout)};
  if (job != nullptr) options.job = *job;
  if (key != nullptr) options.key = key;
  return options;
}

std::vector<plasmid::Address> addresses_of(const plasmid::Client& client,
                                           std::span<const char* const> nodes,
                                           const plasmid::Wait& wait) {
  std::unordered_map<std::string, plasmid::Address> known;
  std::vector<plasmid::Address> addresses;
  for (const char* node : nodes) {
    const auto [entry, is_new] = known.try_emplace(text_of(node, "nodes[i]"));
    if (is_new) entry->second = take(client.address_of(node, wait));
    addresses.push_back(entry->second);
  }
  return addresses;
}

// If the whole call fails, each object has its error.
template <class Body, class Keep>
plasmid_status call_for_many(std::size_t count, plasmid_status* statuses, Body body, Keep keep) {
  std::size_t done = 0;
  const plasmid_status status = call([&] {
    array(statuses, count, "statuses");
    auto results = body();
    for (; done < count; ++done) {
      auto& result = results[done];
      if (result) keep(done, std::move(*result));
      statuses[done] = result ? PLASMID_OK : static_cast<plasmid_status>(result.error().code);
    }
    for (auto& result : results) take(std::move(result));
  });
  if (statuses != nullptr) std::fill(statuses + done, statuses + count, status);
  return status;
}

}  // namespace

const char* plasmid_last_error() { return last_error.c_str(); }

plasmid_status plasmid_connect(const char* socket, double timeout, plasmid_client** client) {
  return call([&] {
    plasmid_client*& result = given(client, "client");
    if (socket == nullptr) socket = std::getenv("PLASMID_SOCKET");
    if (socket == nullptr) refuse("give a node's --socket, or set $PLASMID_SOCKET to it");
    result = new plasmid_client{take(plasmid::Client::connect(socket, wait_for(timeout)))};
  });
}

void plasmid_close(plasmid_client* client) { delete client; }

plasmid_status plasmid_nodes(plasmid_client* client, plasmid_visitor visit, void* context) {
  return call([&] {
    given(visit, "visit");
    for (const std::string& node : take(given(client, "client").members()))
      visit(context, node.c_str(), nullptr);
  });
}

plasmid_status plasmid_put(plasmid_client* client, const plasmid_job* job, const char* key,
                           plasmid_bytes bytes, double timeout, plasmid_ref* ref) {
  return call([&] {
    plasmid_ref& result = given(ref, "ref");
    result =
        pack(take(given(client, "client").put(bytes_of(bytes), put_options(job, key, timeout))));
  });
}

plasmid_status plasmid_put_many(plasmid_client* client, const plasmid_job* job,
                                const char* const* keys, const char* const* nodes,
                                const plasmid_bytes* buffers, size_t count, double timeout,
                                plasmid_ref* refs, plasmid_status* statuses) {
  const auto put = [&] {
    plasmid::Client& own = given(client, "client");
    array(refs, count, "refs");
    plasmid::PutOptions options = put_options(job, nullptr, timeout);
    for (const char* key : std::span(keys, keys == nullptr ? 0 : count))
      options.keys.push_back(text_of(key, "keys[i]"));
    std::vector<plasmid::Bytes> all;
    for (const plasmid_bytes& each : array(buffers, count, "buffers"))
      all.push_back(bytes_of(each));
    if (nodes == nullptr) return own.put_many(all, options);
    return own.scatter(all, addresses_of(own, {nodes, count}, options.wait), options);
  };
  return call_for_many(count, statuses, put,
                       [&](std::size_t i, const Ref& ref) { refs[i] = pack(ref); });
}

plasmid_status plasmid_create(plasmid_client* client, const plasmid_job* job, const char* key,
                              size_t size, double timeout, plasmid_draft** draft, void** data) {
  return call([&] {
    plasmid_draft*& result = given(draft, "draft");
    void*& start = given(data, "data");
    result = new plasmid_draft{
        take(given(client, "client").create(size, put_options(job, key, timeout)))};
    start = result->buffer().data();
  });
}

plasmid_status plasmid_seal(plasmid_draft* draft, double timeout, plasmid_ref* ref) {
  return call([&] {
    plasmid_ref& result = given(ref, "ref");
    result = pack(take(given(draft, "draft").seal(wait_for(timeout))));
  });
}

void plasmid_draft_release(plasmid_draft* draft) { delete draft; }

plasmid_status plasmid_get(plasmid_client* client, const plasmid_ref* ref, double timeout,
                           plasmid_view** view) {
  return call([&] {
    plasmid_view*& result = given(view, "view");
    result = new plasmid_view{take(given(client, "client").get(unpack(ref), {wait_for(timeout)}))};
  });
}

plasmid_status plasmid_get_range(plasmid_client* client, const plasmid_ref* ref, uint64_t offset,
                                 uint64_t length, double timeout, plasmid_view** view) {
  return call([&] {
    plasmid_view*& result = given(view, "view");
    result = new plasmid_view{take(
        given(client, "client").get_range(unpack(ref), {offset, length}, {wait_for(timeout)}))};
  });
}

plasmid_status plasmid_get_many(plasmid_client* client, const plasmid_ref* refs, size_t count,
                                double timeout, plasmid_view** views, plasmid_status* statuses) {
  if (views != nullptr) std::fill_n(views, count, nullptr);
  const auto get = [&] {
    array(views, count, "views");
    return given(client, "client").get_many(unpack(refs, count), {wait_for(timeout)});
  };
  return call_for_many(count, statuses, get, [&](std::size_t i, plasmid::View view) {
    views[i] = new plasmid_view{std::move(view)};
  });
}

plasmid_bytes plasmid_view_bytes(const plasmid_view* view) {
  const plasmid::Bytes bytes = view == nullptr ? plasmid::Bytes() : view->bytes();
  return {bytes.data(), bytes.size()};
}

void plasmid_view_release(plasmid_view* view) { delete view; }

plasmid_status plasmid_free(plasmid_client* client, const plasmid_ref* refs, size_t count,
                            double timeout) {
  return call([&] { take(given(client, "client").free(unpack(refs, count), wait_for(timeout))); });
}

plasmid_status plasmid_ref_format(const plasmid_ref* ref, char* text) {
  return call([&] { write_text(unpack(ref).to_string(), text); });
}

plasmid_status plasmid_ref_parse(const char* text, plasmid_ref* ref) {
  return call([&] { given(ref, "ref") = pack(take(Ref::parse(text_of(text, "text")))); });
}

plasmid_status plasmid_ref_size(const plasmid_ref* ref, uint64_t* size) {
  return call([&] { given(size, "size") = unpack(ref).size; });
}

plasmid_status plasmid_job_make(plasmid_client* client, const char* label, uint32_t copies,
                                uint64_t quota, int detached, double timeout, plasmid_job** job) {
  return call([&] {
    plasmid_job*& result = given(job, "job");
    plasmid::JobOptions options{wait_for(timeout), {}, quota, detached != 0};
    if (copies != 0) options.copies = copies;
    result = new plasmid_job{take(given(client, "client").job(text_of(label, "label"), options))};
  });
}

plasmid_status plasmid_job_find(plasmid_client* client, const char* name, double timeout,
                                plasmid_job** job) {
  return call([&] {
    plasmid_job*& result = given(job, "job");
    const std::string wanted = text_of(name, "name");
    std::vector<plasmid::Job> jobs = take(given(client, "client").jobs(wait_for(timeout)));
    const bool is_id = std::ranges::count(jobs, wanted, id_of) > 0;
    std::erase_if(jobs, [&](const auto& it) { return (is_id ? id_of(it) : it.label) != wanted; });
    if (jobs.size() != 1)
      refuse(fmt::format("{} jobs have the id or label {:?}; see `plasmid jobs`", jobs.size(),
                         wanted));
    result = new plasmid_job{jobs.front()};
  });
}

plasmid_status plasmid_job_id(const plasmid_job* job, char* text) {
  return call([&] { write_text(id_of(given(job, "job")), text); });
}

plasmid_status plasmid_job_end(plasmid_client* client, const plasmid_job* job, double timeout) {
  return call([&] { take(given(client, "client").end_job(given(job, "job"), wait_for(timeout))); });
}

void plasmid_job_release(plasmid_job* job) { delete job; }

plasmid_status plasmid_refs(plasmid_client* client, const plasmid_job* job, double timeout,
                            plasmid_visitor visit, void* context) {
  return call([&] {
    given(visit, "visit");
    const auto refs = take(given(client, "client").refs(given(job, "job"), wait_for(timeout)));
    for (const Ref& ref : refs) {
      const plasmid_ref packed = pack(ref);
      visit(context, nullptr, &packed);
    }
  });
}

plasmid_status plasmid_lookup(plasmid_client* client, const plasmid_job* job, const char* key,
                              double timeout, plasmid_ref* ref) {
  return call([&] {
    plasmid_ref& result = given(ref, "ref");
    result = pack(take(
        given(client, "client").lookup(given(job, "job"), text_of(key, "key"), wait_for(timeout))));
  });
}

plasmid_status plasmid_keys(plasmid_client* client, const plasmid_job* job, const char* prefix,
                            double timeout, plasmid_visitor visit, void* context) {
  return call([&] {
    given(visit, "visit");
    const auto keys =
        take(given(client, "client")
                 .keys(given(job, "job"), text_of(prefix, "prefix"), wait_for(timeout)));
    for (const plasmid::Keyed& keyed : keys) {
      const plasmid_ref packed = pack(keyed.ref);
      visit(context, keyed.key.c_str(), &packed);
    }
  });
}
