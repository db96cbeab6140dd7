// The certificates that a server shows its clients: one for each name that they may ask for, and
// renewed from their files while it runs.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "common/runtime/lifetime.h"
#include "common/runtime/loop.h"
#include "platform/tls/tls.h"

namespace tercet::net {

class SiteCertificates {
 public:
  struct Options {
    TlsFiles usual;  // For a client that asks for no name, or for one that no other has.
    std::filesystem::path folder;  // Optional. Each NAME.crt in it, with its NAME.key.
    Duration period = 1s;          // How often the files are looked at.
    // A file has changed, and has been taken up or, with an error, has not.
    std::function<void(const Result<std::string>& file)> on_change;
  };

  // Fails unless the usual certificate is good. One that is bad later, as it is for a moment while
  // it is being replaced, leaves its last good version in force.
  static Result<std::unique_ptr<SiteCertificates>> open(Loop& loop, Options options);

  // Any thread may use it, even after this has been destroyed.
  std::shared_ptr<Tls> tls() const { return tls_; }
  // How many files cannot be used as they are now.
  size_t faults() const;
  // Of the certificate in force that expires first.
  WallTime first_expiry() const;

 private:
  struct Shelf;
  struct Display;

  SiteCertificates(Loop& loop, Options options);
  void look_again();
  void put_in_force(std::shared_ptr<const Shelf> shelf);

  Loop& loop_;
  const Options options_;
  std::shared_ptr<const Shelf> shelf_;
  const std::shared_ptr<Display> display_;
  std::shared_ptr<Tls> tls_;
  const std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tercet::net
