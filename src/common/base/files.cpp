#include "common/base/files.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstring>
#include <memory>

namespace tercet {
namespace {

namespace fs = std::filesystem;

struct Close {
  void operator()(std::FILE* file) const { std::fclose(file); }
};
using OpenFile = std::unique_ptr<std::FILE, Close>;

// Such a link stands for an open descriptor, which would stay with the file that is replaced.
bool is_in_proc(const fs::path& link) {
  struct statfs folder {};
  return ::statfs((link.parent_path() / ".").c_str(), &folder) == 0 &&
         folder.f_type == PROC_SUPER_MAGIC;
}

// The name to which a new file must be renamed, for `path` to lead to it. That name is never a
// link, since renaming would replace the link and leave its target as it was.
Result<fs::path> target_of(const fs::path& path) {
  const auto refuse = [&](const char* what) {
    return fail("cannot write {}: it is {}. Give the name of a plain file", path.string(), what);
  };
  std::error_code error;
  const fs::file_type type = fs::status(path, error).type();
  if (type == fs::file_type::not_found) {
    error.clear();
  } else if (!error && type != fs::file_type::regular) {
    return refuse(type == fs::file_type::directory ? "a folder" : "a pipe, a socket or a device");
  }
  fs::path target = path;
  for (std::error_code absent; !error && fs::is_symlink(target, absent);) {
    if (is_in_proc(target)) return refuse("an open stream");
    target = target.parent_path() / fs::read_symlink(target, error);
  }
  if (error) return fail("cannot write {}: {}", path.string(), error.message());
  return target;
}

}  // namespace

Result<Bytes> read_file(const fs::path& path) {
  const OpenFile file(std::fopen(path.c_str(), "rbe"));
  Bytes contents;
  char piece[16 << 10];
  while (file && !std::feof(file.get()) && !std::ferror(file.get())) {
    contents.append(piece, std::fread(piece, 1, sizeof piece, file.get()));
  }
  if (!file || std::ferror(file.get())) {
    return fail("cannot read {}: {}", path.string(), std::strerror(errno));
  }
  return contents;
}

Result<> write_private_file(const fs::path& path, ByteView contents) {
  const Result<fs::path> target = target_of(path);
  TERCET_TRY(target);
  std::string draft = target->string() + ".XXXXXX";
  const int descriptor = ::mkostemp(draft.data(), O_CLOEXEC);
  const OpenFile file(descriptor < 0 ? nullptr : ::fdopen(descriptor, "wb"));
  if (!file || std::fwrite(contents.data(), 1, contents.size(), file.get()) != contents.size() ||
      std::fflush(file.get()) != 0 || ::fsync(descriptor) != 0 ||
      std::rename(draft.c_str(), target->c_str()) != 0) {
    const int error = errno;
    if (descriptor >= 0) ::unlink(draft.c_str());
    return fail("cannot write {}: {}", path.string(), std::strerror(error));
  }
  // Or a loss of power could undo the renaming. A folder that may not be read cannot be synced.
  const int folder = ::open((target->parent_path() / ".").c_str(), O_RDONLY | O_CLOEXEC);
  if (folder < 0) return {};
  const int error = ::fsync(folder) == 0 || errno == EINVAL ? 0 : errno;
  ::close(folder);
  if (error != 0) return fail("cannot sync {}: {}", path.string(), std::strerror(error));
  return {};
}

Result<> check_can_write(const fs::path& path) {
  const Result<fs::path> target = target_of(path);
  TERCET_TRY(target);
  std::string draft = target->string() + ".XXXXXX";
  const int descriptor = ::mkostemp(draft.data(), O_CLOEXEC);
  const int error = descriptor >= 0 && ::write(descriptor, "\n", 1) == 1 ? 0 : errno;
  if (descriptor >= 0) {
    ::close(descriptor);
    ::unlink(draft.c_str());
  }
  if (error != 0) return fail("cannot write {}: {}", path.string(), std::strerror(error));
  return {};
}

Result<> make_private_folder(const fs::path& path) {
  std::error_code error;
  if (fs::create_directories(path, error)) fs::permissions(path, fs::perms::owner_all, error);
  if (error) return fail("cannot make the folder {}: {}", path.string(), error.message());
  return {};
}

}  // namespace tercet
