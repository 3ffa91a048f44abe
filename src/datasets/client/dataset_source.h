// Anything from which a worker can load a dataset into its node.
#pragma once

#include <filesystem>

#include "base/time.h"
#include "datasets/client/source_file.h"
#include "os/dataset_home.h"
#include "os/file_desk.h"
#include "wire/manifest.h"

namespace plasmid {

class DatasetSource {
 public:
  using Step = SourceStep;

  // Where a load writes. Its thread has only the descriptors().
  struct Destination {
    std::vector<int> descriptors() const {
      return {home != nullptr ? home->descriptor() : -1, desk};
    }
    // `step` outlives it.
    os::DeskClient desk_client(const Step& step) const {
      return {desk, patience, [&step] { return step(0).has_value(); }};
    }
    // Empty, with errno, if it fails.
    os::Fd open_part(std::uint32_t part, const Step& step) const {
      const std::string name = std::to_string(part);
      return home != nullptr ? home->open_to_fill(directory.filename() / name)
                             : desk_client(step).open_to_fill(directory / name);
    }

    std::filesystem::path directory;        // Of the parts, as the node names it.
    const os::DatasetHome* home = nullptr;  // Null if this process has another /dev/shm.
    int desk = -1;                          // These two are as for an os::DeskClient.
    Duration patience{};
  };

  virtual const wire::Manifest& manifest() const = 0;
  // Writes the image's parts. False if the source has changed since its manifest was made, so that
  // the parts may be a mixture.
  virtual Result<bool> copy_to(const Destination& destination, const Step& step) const = 0;

 protected:
  ~DatasetSource() = default;
};

}  // namespace plasmid
