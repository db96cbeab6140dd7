// What the files that call OpenSSL have in common.
#pragma once

#include <openssl/err.h>

#include <memory>
#include <string>
#include <system_error>

namespace tercet::net {

template <class T, void (*kFree)(T*)>
struct FreeWith {
  void operator()(T* object) const { kFree(object); }
};

template <class T, void (*kFree)(T*)>
using Owned = std::unique_ptr<T, FreeWith<T, kFree>>;

// Why the last call on this thread failed. Clears OpenSSL's record of it.
inline std::string take_openssl_error() {
  const unsigned long code = ERR_peek_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason ? reason : "unknown error";
}

}  // namespace tercet::net
