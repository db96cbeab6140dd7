// Who a node is and whom it trusts.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "common/base/bytes.h"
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
  // The caller then adds authorities to its context.
  static Result<std::shared_ptr<Tls>> for_client_that_trusts_nobody();
  // For links: both ends must show a certificate from the authority, for whatever host.
  static Result<std::shared_ptr<Tls>> for_peers(const TlsFiles& files);

  // Gives the server's Tls for the name that a client asks for, which may be empty. Any thread may
  // call it.
  using Choose = std::function<std::shared_ptr<Tls>(ByteView name)>;
  // For a server that has several certificates. `first` only begins each handshake.
  static std::shared_ptr<Tls> choosing(const Tls& first, Choose choose);

  Tls(std::shared_ptr<ssl_ctx_st> context, bool checks_host)
      : context_(std::move(context)), checks_host_(checks_host) {}

  // Sessions that begin from now on are as those of `newer`. No other thread may be using this.
  void replace(const Tls& newer) { context_ = newer.context_; }

  // Adds the system's authorities to those that a client trusts. No other thread may be using this.
  void trust_system_authorities() const;

  ssl_ctx_st* context() const { return context_.get(); }
  bool checks_host() const { return checks_host_; }
  // Null, or what a session must keep and have as its application data.
  const std::shared_ptr<Choose>& choose() const { return choose_; }

 private:
  std::shared_ptr<ssl_ctx_st> context_;
  bool checks_host_;
  std::shared_ptr<Choose> choose_;
};

}  // namespace tercet::net
