#include "platform/sandbox/file_access.h"

#include <fcntl.h>
#include <link.h>
#include <linux/capability.h>
#include <linux/landlock.h>
#include <sys/auxv.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "platform/os/descriptor.h"

namespace tercet::sandbox {
namespace {

namespace fs = std::filesystem;

// It came with the third version of Landlock, after the headers of Debian 12.
constexpr uint64_t kTruncate = 1 << 14;

constexpr uint64_t kOfFiles = LANDLOCK_ACCESS_FS_EXECUTE | LANDLOCK_ACCESS_FS_READ_FILE |
                              LANDLOCK_ACCESS_FS_WRITE_FILE | kTruncate;
constexpr uint64_t kRead = LANDLOCK_ACCESS_FS_READ_FILE | LANDLOCK_ACCESS_FS_READ_DIR;
constexpr uint64_t kRun = kRead | LANDLOCK_ACCESS_FS_EXECUTE;
constexpr uint64_t kWrite = kRead | LANDLOCK_ACCESS_FS_WRITE_FILE | kTruncate |
                            LANDLOCK_ACCESS_FS_MAKE_REG | LANDLOCK_ACCESS_FS_REMOVE_FILE;

uint64_t all_rights(long version) {
  const uint64_t last = version >= 3 ? kTruncate : LANDLOCK_ACCESS_FS_MAKE_SYM;
  return 2 * last - 1;
}

struct PathRule {
  fs::path path;
  uint64_t rights;
};

// A rule sticks to a file and not to its name, and these are replaced while a process runs. So the
// rules name their folders.
std::vector<PathRule> rules_of_any_process() {
  std::error_code ignored;
  std::vector<PathRule> rules{{"/proc/self/exe", kRun},
                              {"/proc", kRead},
                              {"/etc", kRead},
                              {"/etc/localtime", kRead},
                              {fs::canonical("/etc/resolv.conf", ignored).parent_path(), kRead}};
  dl_iterate_phdr(
      [](dl_phdr_info* library, size_t, void* into) {
        std::error_code missing;
        const fs::path file = fs::canonical(library->dlpi_name, missing);
        auto& found = *static_cast<std::vector<PathRule>*>(into);
        const bool is_loader = library->dlpi_addr == getauxval(AT_BASE);
        found.push_back({file.parent_path(), is_loader ? kRun : kRead});
        return 0;
      },
      &rules);
  return rules;
}

Result<> add(const net::Descriptor& ruleset, const PathRule& rule) {
  const net::Descriptor target(::open(rule.path.c_str(), O_PATH | O_CLOEXEC));
  if (!target) return {};
  std::error_code ignored;
  const landlock_path_beneath_attr beneath{
      fs::is_directory(rule.path, ignored) ? rule.rights : rule.rights & kOfFiles, target.get()};
  if (syscall(SYS_landlock_add_rule, ruleset.get(), LANDLOCK_RULE_PATH_BENEATH, &beneath, 0) != 0) {
    return fail("Landlock cannot allow {}: {}", rule.path.string(), net::error_text());
  }
  return {};
}

// With some of them root can read other processes' memory in spite of Landlock. Those that stay
// open folders of another owner, and low ports.
bool drop_capabilities() {
  constexpr uint32_t kKept = 1 << CAP_DAC_OVERRIDE | 1 << CAP_NET_BIND_SERVICE;
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  __user_cap_data_struct held[_LINUX_CAPABILITY_U32S_3]{};
  if (syscall(SYS_capget, &header, held) != 0) return false;
  const __user_cap_data_struct kept[_LINUX_CAPABILITY_U32S_3]{
      {held[0].effective & kKept, held[0].permitted & kKept, 0}};
  return syscall(SYS_capset, &header, kept) == 0;
}

}  // namespace

Result<bool> restrict_files(const FileAccess& access) {
  const long version =
      syscall(SYS_landlock_create_ruleset, nullptr, 0, LANDLOCK_CREATE_RULESET_VERSION);
  if (version < 1) return false;
  const landlock_ruleset_attr handled{all_rights(version)};
  const net::Descriptor ruleset(
      static_cast<int>(syscall(SYS_landlock_create_ruleset, &handled, sizeof handled, 0)));
  if (!ruleset) return fail("cannot make rules for Landlock: {}", net::error_text());

  std::vector<PathRule> rules = rules_of_any_process();
  for (const fs::path& path : access.readable) rules.push_back({path, kRead});
  for (const fs::path& path : access.writable) rules.push_back({path, kWrite});
  for (const auto& [path, rights] : rules) {
    TERCET_TRY(add(ruleset, {path, rights & handled.handled_access_fs}));
  }

  // A process that has often executed itself again has all the layers of rules that it may have.
  const bool is_restricted =
      prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && drop_capabilities() &&
      (syscall(SYS_landlock_restrict_self, ruleset.get(), 0) == 0 || errno == E2BIG);
  if (!is_restricted) return fail("cannot apply Landlock: {}", net::error_text());
  return true;
}

}  // namespace tercet::sandbox
