// The real Disk: a folder.
#pragma once

#include <filesystem>
#include <memory>

#include "common/runtime/disk.h"
#include "platform/faults/faults.h"
#include "platform/os/descriptor.h"

namespace tercet::net {

// Creates the folder if need be, readable by its owner only, and holds a lock on it for as long as
// the Disk lives: a second node on the same folder is refused. `faults` may be null.
Result<std::unique_ptr<Disk>> open_disk(const std::filesystem::path& folder,
                                        const Faults* faults = nullptr);

// One that is open already. `name` is for errors.
std::unique_ptr<File> adopt_file(Descriptor file, const std::string& name);

}  // namespace tercet::net
