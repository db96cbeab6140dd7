// SHA-256 of what comes in parts.
#pragma once

#include <memory>

#include "common/base/bytes.h"

struct evp_md_ctx_st;

namespace tercet {

class Sha256Stream {
 public:
  Sha256Stream();

  void add(ByteView part);
  // 32 raw bytes. The stream then begins anew.
  Bytes finish();

 private:
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> context_;
};

}  // namespace tercet
