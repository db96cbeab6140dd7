#include "tools/fleet/node_folder.h"

#include <absl/strings/str_replace.h>

#include <algorithm>

#include "common/base/files.h"
#include "common/base/identity.h"
#include "common/base/json.h"

namespace tercet::fleet {

namespace fs = std::filesystem;

Result<NodeCommand> NodeCommand::read(const fs::path& node_folder) {
  const fs::path file = node_folder / kCommandFile;
  const Result<Bytes> text = read_file(file);
  TERCET_TRY(text);
  Result<NodeCommand> command = json::parse<NodeCommand>(*text);
  if (command && role_named(command->role)) return command;
  return fail("{} is damaged: copy it again from what `tercet fleet` wrote", file.string());
}

std::vector<std::string> NodeCommand::words(const fs::path& tercet, const fs::path& node_folder,
                                            const fs::path& data_folder) const {
  std::vector<std::string> line = {role};
  if (role_named(role) != Role::kEtcd) line.insert(line.begin(), tercet);
  for (const std::string& flag : flags) {
    line.push_back(absl::StrReplaceAll(
        flag, {{kOwnFolder, node_folder.native()}, {kDataFolder, data_folder.native()}}));
  }
  line.insert(line.end(), bootstrap_flags.begin(), bootstrap_flags.end());
  return line;
}

Result<std::vector<std::string>> list_nodes(const fs::path& machine_folder) {
  std::vector<std::string> ids;
  std::error_code error;
  for (const fs::path& entry : fs::directory_iterator(machine_folder, error)) {
    if (fs::exists(entry / kCommandFile, error)) ids.push_back(entry.filename());
    if (error) break;
  }
  if (error) return fail("cannot list {}: {}", machine_folder.string(), error.message());
  std::ranges::sort(ids);
  return ids;
}

}  // namespace tercet::fleet
