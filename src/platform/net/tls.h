// Who a node is and whom it trusts.
#pragma once

#include <filesystem>
#include <memory>

#include "common/base/result.h"

struct ssl_ctx_st;

namespace tercet::net {

// PEM files.
struct TlsFiles {
  std::filesystem::path authority;
  std::filesystem::path certificate;
  std::filesystem::path key;
};

// May be shared between threads.
class Tls {
 public:
  // If there is an authority, clients must show a certificate from it.
  static Result<std::shared_ptr<Tls>> for_server(const TlsFiles& files);
  // The server must be certified for the host that was dialled: by the authority, or without one
  // by any that the system trusts. Certificate and key are optional.
  static Result<std::shared_ptr<Tls>> for_client(const TlsFiles& files);
  // For links: both ends must show a certificate from the authority, for whatever host.
  static Result<std::shared_ptr<Tls>> for_peers(const TlsFiles& files);

  Tls(std::shared_ptr<ssl_ctx_st> context, bool checks_host)
      : context_(std::move(context)), checks_host_(checks_host) {}

  ssl_ctx_st* context() const { return context_.get(); }
  bool checks_host() const { return checks_host_; }

 private:
  std::shared_ptr<ssl_ctx_st> context_;
  bool checks_host_;
};

}  // namespace tercet::net
