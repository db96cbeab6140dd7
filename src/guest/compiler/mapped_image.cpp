// An image is copied to a file in memory, which is sealed against writing before it is mapped. So
// no page is ever both writable and executable, by this mapping or by any other.
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "guest/compiler/compiled_runner.h"
#include "guest/compiler/compiler.h"

namespace tercet::wasm::compiler {
namespace {

class MappedImage final : public NativeCode {
 public:
  explicit MappedImage(std::span<char> mapping) : mapping_(mapping) {}
  MappedImage(const MappedImage&) = delete;
  ~MappedImage() override { munmap(mapping_.data(), mapping_.size()); }

  std::unique_ptr<NativeRunner> runner_for(Machine& machine) const override {
    return std::make_unique<CompiledRunner>(machine, mapping_.data());
  }

 private:
  std::span<char> mapping_;
};

}  // namespace

Result<> check_processor() {
#ifdef __x86_64__
  // Every processor with BMI1 also has SSE4.1, POPCNT and LZCNT.
  if (__builtin_cpu_supports("bmi")) return {};
#endif
  return fail("machine code needs an x86-64 processor with BMI1: leave out --machine-code");
}

Result<> install(const Module& module, ByteView image) {
  TERCET_TRY(check_processor());
  ImageHeader header{};
  image.copy(reinterpret_cast<char*>(&header), sizeof header);
  const Code& code = module.definition().code;
  if (header.cells != code.cells.size() || header.safe_points != code.safe_points.size() ||
      header.size != image.size()) {
    return fail("the machine code is incomplete, or of another module");
  }

  const int file = memfd_create("tercet-machine-code", MFD_CLOEXEC | MFD_ALLOW_SEALING);
  const absl::Cleanup close_file = [file] { close(file); };
  constexpr int kSeals = F_SEAL_WRITE | F_SEAL_GROW | F_SEAL_SHRINK | F_SEAL_SEAL;
  const bool is_sealed = file >= 0 &&
                         write(file, image.data(), image.size()) == std::ssize(image) &&
                         fcntl(file, F_ADD_SEALS, kSeals) == 0;
  void* mapping = is_sealed ? mmap(nullptr, image.size(), PROT_READ | PROT_EXEC,
                                   MAP_PRIVATE | MAP_POPULATE, file, 0)
                            : MAP_FAILED;
  if (mapping == MAP_FAILED) return fail("cannot map machine code: {}", std::strerror(errno));
  module.set_native_code(
      std::make_shared<MappedImage>(std::span(static_cast<char*>(mapping), image.size())));
  return {};
}

}  // namespace tercet::wasm::compiler
