// The native half of jobs. plasmid.Job is in python/plasmid/jobs.py.
#include <nanobind/stl/filesystem.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/pair.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/string_view.h>
#include <nanobind/stl/vector.h>

#include "bindings/bindings.h"
#include "bindings/blocking.h"
#include "bindings/errors.h"
#include "bindings/interpreter.h"
#include "bindings/puts.h"
#include "client/shuffle/losses.h"

namespace plasmid::python {
namespace {

using namespace nb::literals;

nb::tuple make_job(nb::handle store, std::string_view label, std::optional<std::int64_t> copies,
                   std::uint64_t quota, bool detached, Timeout timeout) {
  Client& client = client_of(store);
  JobOptions options{.quota = quota, .detached = detached};
  if (copies) options.copies = to_copies(*copies);
  return fields_of(unwrap(blocking(timeout, [&](const Wait& wait) {
    options.wait = wait;
    return client.job(label, options);
  })));
}

nb::list list_jobs(nb::handle store, Timeout timeout) {
  Client& client = client_of(store);
  const auto ask = [&](const Wait& wait) { return client.jobs(wait); };
  return fields_of_each(unwrap(blocking(timeout, ask)));
}

std::vector<Ref> refs_of_job(nb::handle store, nb::handle object, Timeout timeout) {
  Client& client = client_of(store);
  const Job job = to_job(object);
  return unwrap(blocking(timeout, [&](const Wait& wait) { return client.refs(job, wait); }));
}

void end_job(nb::handle store, nb::handle object, Timeout timeout) {
  Client& client = client_of(store);
  const Job job = to_job(object);
  unwrap(blocking(timeout, [&](const Wait& wait) { return client.end_job(job, wait); }));
}

Ref look_up_key(nb::handle store, nb::handle object, nb::handle text, Timeout timeout) {
  Client& client = client_of(store);
  const Job job = to_job(object);
  const std::string key = to_key(text);
  return unwrap(blocking(timeout, [&](const Wait& wait) { return client.lookup(job, key, wait); }));
}

nb::dict list_keys(nb::handle store, nb::handle object, nb::handle text, Timeout timeout) {
  Client& client = client_of(store);
  const Job job = to_job(object);
  const std::string prefix = to_key(text, "prefix");
  const auto ask = [&](const Wait& wait) { return client.keys(job, prefix, wait); };
  return dict_of_keys(unwrap(blocking(timeout, ask)));
}

nb::list put_files(nb::handle store, nb::handle job, nb::handle keys,
                   const std::vector<std::filesystem::path>& files, std::int64_t copies,
                   const std::vector<std::string>& roots) {
  Client& client = client_of(store);
  const PutKeywords how(copies, false, job, keys, files.size());
  const std::vector<std::string> paths(files.begin(), files.end());
  const auto put = [&](const Wait& wait) { return client.put_files(paths, how.with(wait), roots); };
  return hand_over(client, blocking({}, put), how.lifetime());
}

void replace_key(nb::handle store, nb::handle object, const std::string& key, const Ref& old,
                 const Ref& ref) {
  Client& client = client_of(store);
  const Job job = to_job(object);
  const std::array writes{KeyWrite{key, ref, {}, old.id}};
  unwrap(blocking({}, [&](const Wait& wait) { return client.write_keys(job, writes, wait); }));
}

void accept_losses_of_shuffles(nb::handle store, nb::handle object) {
  Client& client = client_of(store);
  const Job job = to_job(object);
  unwrap(
      blocking({}, [&](const Wait& wait) { return shuffles::accept_losses(client, job, wait); }));
}

std::string to_url(const nb::bytes& url) { return {url.c_str(), url.size()}; }

// A number that does not fit gets the client's error.
SavePart to_part(std::pair<std::int64_t, std::int64_t> part) {
  if (!std::in_range<std::uint32_t>(part.first) || !std::in_range<std::uint32_t>(part.second))
    return {0, 0};
  return {static_cast<std::uint32_t>(part.first), static_cast<std::uint32_t>(part.second)};
}

bool save_job(nb::handle store, nb::handle object, const nb::bytes& place, Timeout timeout,
              std::pair<std::int64_t, std::int64_t> part) {
  Client& client = client_of(store);
  const Job job = to_job(object);
  const std::string url = to_url(place);
  const auto ask = [&](const Wait& wait) { return client.save(job, url, wait, to_part(part)); };
  return unwrap(blocking(timeout, ask));
}

nb::tuple load_job(nb::handle store, const nb::bytes& place, Timeout timeout,
                   std::pair<std::int64_t, std::int64_t> part) {
  Client& client = client_of(store);
  const std::string url = to_url(place);
  const auto ask = [&](const Wait& wait) { return client.load(url, wait, to_part(part)); };
  return fields_of(unwrap(blocking(timeout, ask)));
}

nb::tuple find_job(nb::handle store, const std::string& name) {
  Client& client = client_of(store);
  return fields_of(
      unwrap(blocking({}, [&](const Wait& wait) { return client.find_job(name, wait); })));
}

void stop_node_and_wait(nb::handle store) {
  Client& client = client_of(store);
  unwrap(blocking({}, [&](const Wait& wait) { return client.stop_node_and_wait(wait); }));
}

// Not a field of plasmid.Job, whose pickles the release before must be able to load.
nb::list jobs_without_drivers(nb::handle store) {
  Client& client = client_of(store);
  nb::list ids;
  for (const Job& job : unwrap(blocking({}, [&](const Wait& wait) { return client.jobs(wait); }))) {
    if (job.lacks_driver) ids.append(static_cast<std::uint64_t>(job.id));
  }
  return ids;
}

}  // namespace

nb::dict dict_of_keys(const std::vector<Keyed>& keys) {
  nb::dict dict;
  for (const Keyed& each : keys) dict[nb::cast(each.key)] = nb::cast(each.ref, nb::rv_policy::copy);
  return dict;
}

// A C++ program's label need not be UTF-8.
nb::tuple fields_of(const Job& job) {
  const nb::bytes label(job.label.data(), job.label.size());
  nb::dict waited;
  for (const auto& [reason, time] : job.waited)
    waited[reason.c_str()] = std::chrono::duration<double>(time).count();
  return nb::make_tuple(
      static_cast<std::uint64_t>(job.id), label.attr("decode")("utf-8", "backslashreplace"),
      job.copies, job.quota != 0 ? std::optional(job.quota) : std::nullopt, job.detached,
      job.objects, job.bytes, job.moved_bytes, waited, job.lost, job.short_of_copies, job.in_doubt);
}

nb::list fields_of_each(const std::vector<Job>& jobs) {
  nb::list all;
  for (const Job& job : jobs) all.append(fields_of(job));
  return all;
}

Job to_job(nb::handle object) {
  if (!nb::hasattr(object, "_job_id")) {
    PyErr_Format(PyExc_TypeError, "expected a plasmid.Job, not %s (see store.job and store.jobs)",
                 Py_TYPE(object.ptr())->tp_name);
    throw nb::python_error();
  }
  return {.id = JobId{nb::cast<std::uint64_t>(object.attr("_job_id"))},
          .label = nb::cast<std::string>(object.attr("label")),
          .copies = nb::cast<std::uint32_t>(object.attr("copies"))};
}

void bind_jobs(nb::module_& module) {
  module.def("make_job", &make_job, "store"_a, "label"_a, "copies"_a.none(), "quota"_a,
             "detached"_a, "timeout"_a.none());
  module.def("list_jobs", &list_jobs, "store"_a, "timeout"_a.none());
  module.def("refs_of_job", &refs_of_job, "store"_a, "job"_a.none(), "timeout"_a.none());
  module.def("lookup", &look_up_key, "store"_a, "job"_a.none(), "key"_a.none(), "timeout"_a.none());
  module.def("list_keys", &list_keys, "store"_a, "job"_a.none(), "prefix"_a.none(),
             "timeout"_a.none());
  module.def("put_files", &put_files, "store"_a, "job"_a, "keys"_a.none(), "paths"_a, "copies"_a,
             "roots"_a = std::vector<std::string>());
  module.def("replace_key", &replace_key, "store"_a, "job"_a, "key"_a, "old"_a, "new"_a);
  module.def("accept_losses_of_shuffles", &accept_losses_of_shuffles, "store"_a, "job"_a);
  module.def("save_job", &save_job, "store"_a, "job"_a.none(), "url"_a, "timeout"_a.none(),
             "part"_a);
  module.def("load_job", &load_job, "store"_a, "url"_a, "timeout"_a.none(), "part"_a);
  module.def("find_job", &find_job, "store"_a, "name"_a);
  module.def("jobs_without_drivers", &jobs_without_drivers, "store"_a);
  module.def("stop_node_and_wait", &stop_node_and_wait, "store"_a);
  module.def("end_job", &end_job, "store"_a, "job"_a.none(), "timeout"_a.none());
}

}  // namespace plasmid::python
