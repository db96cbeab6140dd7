#include "tools/tenant/used_backups.h"

#include "common/base/files.h"
#include "common/base/hash.h"
#include "tools/command/common.h"

namespace tercet::cli {
namespace {

std::filesystem::path note_beside(const std::string& file) {
  std::error_code error;
  const std::filesystem::path target = std::filesystem::canonical(file, error);
  return (error ? file : target.string()) + ".used";
}

// A note has a line for each backup that has had the file's name: this, and its successor's name.
std::string start_of_line(const api::BackupFile& backup) {
  return to_hex(sha256(backup.state)) + ' ';
}

}  // namespace

Result<> check_is_unused(const std::string& file, const api::BackupFile& backup) {
  const std::filesystem::path path = note_beside(file);
  if (std::error_code error; !std::filesystem::exists(path, error)) return {};
  const Result<Bytes> note = read_file(path);
  TERCET_TRY(note);
  const std::string start = start_of_line(backup);
  const size_t at = note->find(start);
  if (at == Bytes::npos) return {};
  const size_t name = at + start.size();
  return fail(
      "the guest of that file has been restored already, as {}, says {}. The file lacks what it "
      "did since. Use a later backup, or leave --continue out, and review the calls with `tercet "
      "calls`",
      harmless(note->substr(name, note->find_first_of("\r\n", name) - name)), path.string());
}

Result<> note_as_used(const std::string& file, const api::BackupFile& backup,
                      const std::string& successor) {
  const std::filesystem::path path = note_beside(file);
  return write_private_file(
      path, read_file(path).value_or("") + start_of_line(backup) + successor + '\n');
}

}  // namespace tercet::cli
