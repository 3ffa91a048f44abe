// The part of the Workload that uses keys. There are few, so that most puts find theirs taken.
#include "sim/seeds/workload.h"

namespace plasmid::sim {

void Workload::add_calls_on_keys() {
  const auto add = [this](std::uint64_t weight, auto act) {
    menu_.add(weight, [this, act] {
      with_client([&](Client& client) {
        if (jobs_.empty()) return make_job(client);
        act(client, *dice_.any_of(jobs_), std::string(1, dice_.among({'a', 'a', 'b', 'c'})));
      });
    });
  };
  add(8, std::bind_front(&Workload::put_with_key, this));
  add(2, std::bind_front(&Workload::look_up, this));
  add(1, [this](Client& client, JobRecord& job, const std::string& /*key*/) {
    client.keys().list(job, on_named());
  });
}

KeyCalls::OnNamed Workload::on_named() {
  return [this](Object& object) {
    remember(object);
    if (!dice_.one_in(3) || !can_afford(object.ref.size)) return;
    world_.run.after(
        {}, [this, &object] { with_client([&](Client& reader) { reader.get({&object}); }); });
  };
}

void Workload::put_with_key(Client& client, JobRecord& job, const std::string& key) {
  Client::Saving saving{.copies = job.copies, .job = &job};
  for (const Object* attempt : job.keys[key]) {
    if (attempt->is_live() && !dice_.one_in(3) && can_afford(2 * attempt->ref.size))
      saving.content = &attempt->content;
  }
  const std::uint64_t size = saving.content != nullptr ? saving.content->size() : any_size();
  const NodeId home = dice_.one_in(2) ? client.node() : any_node();
  on_involved(home);
  client.save({{size, home}}, saving, [this, &client, key](Object& object) {
    client.keys().write(object, key, on_named());
  });
}

void Workload::look_up(Client& client, JobRecord& job, const std::string& key) {
  const wire::Tag tag = client.keys().look_up(job, key, !dice_.one_in(3), on_named());
  const auto give_up = [=, this, &job, node = client.node(), id = client.id(),
                        start = world_.run.now()] {
    Client* same = machines_[node] ? machines_[node]->find_client(id) : nullptr;
    if (same != nullptr && same->is_usable()) same->keys().give_up(tag, job, key, start);
  };
  world_.run.after(dice_.up_to(3 * scenario_.timeout), give_up);
}

}  // namespace plasmid::sim
