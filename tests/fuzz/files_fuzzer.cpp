// Calls to a guest's file system, and damage to its tables. files_kit/trial.h says what must hold.
#include <cstddef>
#include <cstdint>

#include "files_kit/trial.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tercet::files::kit::run_trial({reinterpret_cast<const char*>(data), size});
  return 0;
}
