#include "platform/etcd/members.h"

#include "platform/etcd/grpc_messages.h"
#include "platform/etcd/messages.h"
#include "platform/http/http2_pool.h"

namespace tercet::etcd {
namespace {

// With the second, a member that has no leader refuses at once, and ends its watches.
constexpr ByteView kHeaders =
    "Content-Type: application/json\r\n"
    "Grpc-Metadata-Hasleader: true\r\n";
constexpr ByteView kGrpcHeaders =
    "content-type: application/grpc\r\n"
    "hasleader: true\r\n";

http::Client::Options client_options(const EtcdOptions& options,
                                     const http::ClientProtocol* protocol) {
  return {.tls = options.tls,
          .connections = 64,
          .waiting = 10'000,
          .body = 512 << 20,
          .protocol = protocol,
          .faults = options.faults,
          .peer = std::string(net::Faults::kEtcd),
          .priority = net::Priority::kUrgent};
}

}  // namespace

Members::Members(net::EventLoop& loop, const EtcdOptions& options)
    : endpoints_(options.endpoints),
      // A fleet's nodes spread themselves over the members.
      current_(static_cast<uint8_t>(loop.random_bytes(1)[0]) % endpoints_.size()),
      client_(loop, client_options(options, nullptr)),
      grpc_client_(loop, client_options(options, &http::kHttp2)) {}

void Members::note_failure(Member member) {
  if (member == current_) current_ = (current_ + 1) % count();
}

void Members::note_success(Member member) {
  current_ = member;
  has_succeeded_ = true;
}

void Members::post(Member member, ByteView path, ByteView body, Duration timeout, Done done) {
  const std::string url = endpoints_[member] + std::string(path);
  const bool is_grpc = path == grpc::kTransactionPath;
  http::Client& client = is_grpc ? grpc_client_ : client_;
  client.send({"POST", url, is_grpc ? kGrpcHeaders : kHeaders, body}, timeout,
              [this, member, done = std::move(done)](const Result<Response>& response) {
                if (response && response->status == 200 && !response->body.empty())
                  return done(response->body);
                note_failure(member);
                done(fail("etcd at {}: {}", endpoints_[member],
                          response ? error_message(response->body) : response.error().message));
              });
}

std::unique_ptr<http::Client::Download> Members::stream(Member member, ByteView path, ByteView body,
                                                        http::Client::DownloadHandler handler) {
  const std::string url = endpoints_[member] + std::string(path);
  return client_.download({"POST", url, kHeaders, body}, std::move(handler));
}

}  // namespace tercet::etcd
