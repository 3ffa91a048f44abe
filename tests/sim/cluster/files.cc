#include "sim/cluster/files.h"

namespace plasmid::sim {
namespace {

void spoil(MutableBytes image) {
  for (std::size_t offset = 0; offset < image.size(); offset += kPage)
    image[offset] = ~image[offset];
}

}  // namespace

void Files::queue(std::function<void()> finish) {
  Run& run = world_.run;
  const Duration length = run.dice.spread(std::chrono::microseconds(20), run.scenario.tick() / 8);
  jobs_.emplace_back((jobs_.empty() ? run.now() : jobs_.back().first) + length, std::move(finish));
}

void Files::dispatch() {
  while (deadline() <= world_.run.now()) {
    const auto finish = std::move(jobs_.front().second);
    jobs_.pop_front();
    finish();
  }
}

MutableBytes Files::image_in(std::string_view directory) const {
  for (const auto& [offset, room] : rooms_) {
    if (room.directory == directory) return room.image;
  }
  return {};
}

void Files::create(Extent room, const wire::Shape& shape, Done<std::string> done) {
  queue([=, this] {
    const Room& made = rooms_[room.offset] = {std::to_string(made_++),
                                              room.of(*memory_).first(shape.image_size())};
    std::ranges::fill(made.image, std::byte{});
    done(made.directory);
  });
}

void Files::install(Extent room, bool with_checksums, Done<datasets::Contents> done) {
  queue([=, this] {
    Room& mine = rooms_.at(room.offset);
    mine.installed = world_.datasets.on_installed(node_, mine.image);
    done(datasets::Contents{
        .root = mine.directory,
        .checksum = with_checksums ? add_checksums(room.of(*memory_), mine.image.size()) : 0});
  });
}

void Files::check(Extent room, std::uint64_t checksum, Done<void> done) {
  queue([=, this] {
    const Layout layout(rooms_.at(room.offset).image.size());
    const bool is_damaged =
        layout.find_damage(room.of(*memory_), checksum, 0, layout.data_blocks()).has_value();
    done(is_damaged ? fail(ErrorCode::kObjectCorrupt, "damaged") : Result<>());
  });
}

void Files::mend(Extent room, Done<std::string> done) {
  queue([=, this] { done(rooms_.at(room.offset).directory); });
}

void Files::remove(Extent room, Done<void> done) {
  queue([=, this] {
    if (const auto gone = rooms_.extract(room.offset)) {
      spoil(gone.mapped().image);
      if (DatasetRecord* record = gone.mapped().installed)
        world_.datasets.on_removed(node_, *record);
    }
    done({});
  });
}

}  // namespace plasmid::sim
