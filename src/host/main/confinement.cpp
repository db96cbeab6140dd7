#include "host/main/confinement.h"

#include <sys/single_threaded.h>

#include <cstdlib>

#include "common/base/check.h"
#include "common/base/files.h"
#include "common/base/sanitizer.h"
#include "platform/sandbox/file_access.h"
#include "platform/sandbox/system_calls.h"

namespace tercet::host {
namespace {

Result<bool> restrict_files(const HostProcessOptions& options) {
  // A test may preload a library that fakes a clock or a disk, by files that only it knows of.
  if (options.allow_inject && std::getenv("LD_PRELOAD")) return false;
  if (!options.record_dir.empty()) TERCET_TRY(make_private_folder(options.record_dir));
  return sandbox::restrict_files(
      {.readable = {options.credentials}, .writable = {options.data_dir, options.record_dir}});
}

}  // namespace

Result<Confinement> confine(const HostProcessOptions& options) {
  if (options.unconfined || kIsSanitized) return Confinement{};
  TERCET_CHECK(__libc_single_threaded);
  const Result<bool> of_files = restrict_files(options);
  TERCET_TRY(of_files);
  // An injected fault takes the CPU away with a child process.
  using enum sandbox::Needs;
  const sandbox::Needs needs = options.allow_inject ? kServingWithChildren : kServing;
  TERCET_TRY(sandbox::restrict_system_calls(options.machine_code ? kServingWithCompiler : needs));
  return Confinement{.of_system_calls = true, .of_files = *of_files};
}

}  // namespace tercet::host
