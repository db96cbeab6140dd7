// etcd's members, and which of them to ask.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "platform/etcd/etcd_store.h"
#include "platform/http/client.h"

namespace tercet::etcd {

class Members {
 public:
  using Member = size_t;
  // The body of a successful response.
  using Done = std::function<void(const Result<ByteView>&)>;

  Members(net::EventLoop& loop, const EtcdOptions& options);

  size_t count() const { return endpoints_.size(); }
  // The same one until it fails, or another answers sooner.
  Member current() const { return current_; }
  void note_failure(Member member);
  void note_success(Member member);
  bool has_succeeded() const { return has_succeeded_; }

  // Notes any failure itself. No status proves the request at fault: a learner refuses with 400.
  void post(Member member, ByteView path, ByteView body, Duration timeout, Done done);
  std::unique_ptr<http::Client::Download> stream(Member member, ByteView path, ByteView body,
                                                 http::Client::DownloadHandler handler);
  // Of the copies that were answered first, so a member that is away adds nothing.
  void note_round_trip(Duration took) { usual_round_trip_ += (took - usual_round_trip_) / 8; }
  Duration usual_round_trip() const { return usual_round_trip_; }

 private:
  std::vector<std::string> endpoints_;
  Member current_;
  bool has_succeeded_ = false;
  http::Client client_;
  http::Client grpc_client_;
  Duration usual_round_trip_{};
};

}  // namespace tercet::etcd
