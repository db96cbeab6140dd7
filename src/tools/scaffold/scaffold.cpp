#include "tools/scaffold/scaffold.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <fstream>
#include <map>

#include "cluster/records/records.h"

namespace tercet::scaffold {
namespace {

namespace fs = std::filesystem;

// By their paths in sdk/.
constexpr std::pair<std::string_view, const char*> kFiles[] = {
#include "files.inc"
};

// How the paths of each language's SDK begin.
const std::map<std::string, std::vector<std::string_view>> kSdks = {
    {"c",
     {"tercet.h", "tercet_crypto.h", "tercet_json.h", "tercet_scan.h", "tercet_store.h",
      "tercet_timers.h"}},
    {"go", {"go/"}},
    {"js",
     {"js/", "tercet.h", "tercet_crypto.h", "tercet_json.h", "tercet_store.h", "tercet_timers.h"}},
    {"rust", {"rust/"}}};

std::map<fs::path, std::string> files_of(const std::string& name, const std::string& language) {
  std::map<fs::path, std::string> files;
  for (const auto& [path, text] : kFiles) {
    const auto is_below = [&path = path](std::string_view start) {
      return path.starts_with(start);
    };
    if (std::ranges::any_of(kSdks.at(language), is_below)) files["sdk" / fs::path(path)] = text;
    for (const std::string& folder :
         {std::string("templates/all/"), "templates/" + language + "/"}) {
      if (!is_below(folder)) continue;
      files[path.substr(folder.size())] = absl::StrReplaceAll(text, {{"@NAME@", name}});
    }
  }
  return files;
}

Result<> write(const fs::path& path, const std::string& text) {
  std::error_code ignored;  // The file's own failure says enough.
  fs::create_directories(path.parent_path(), ignored);
  if (std::ofstream(path) << text << std::flush) return {};
  return fail("cannot write {}: {}", path.string(), std::generic_category().message(errno));
}

}  // namespace

std::vector<std::string> languages() {
  std::vector<std::string> names;
  names.reserve(kSdks.size());
  for (const auto& [language, unused] : kSdks) names.push_back(language);
  return names;
}

Result<> create_project(const fs::path& folder, const std::string& language) {
  const std::string name = folder.filename();
  TERCET_TRY(cluster::check_name("guest", name));
  std::error_code error;
  if (fs::exists(folder, error) &&
      !(fs::is_directory(folder, error) && fs::is_empty(folder, error))) {
    return fail("{} exists already: choose another name, or remove it", folder.string());
  }
  for (const auto& [path, text] : files_of(name, language)) TERCET_TRY(write(folder / path, text));
  return {};
}

}  // namespace tercet::scaffold
