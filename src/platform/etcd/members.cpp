#include "platform/etcd/members.h"

#include "platform/etcd/messages.h"

namespace tercet::etcd {
namespace {

// With the second, a member that has no leader refuses at once, and ends its watches.
constexpr ByteView kHeaders =
    "Content-Type: application/json\r\n"
    "Grpc-Metadata-Hasleader: true\r\n";

}  // namespace

Members::Members(net::EventLoop& loop, const EtcdOptions& options)
    : endpoints_(options.endpoints),
      // A fleet's nodes spread themselves over the members.
      current_(static_cast<uint8_t>(loop.random_bytes(1)[0]) % endpoints_.size()),
      client_(loop, {.tls = options.tls,
                     .connections = 64,
                     .waiting = 10'000,
                     .body = 512 << 20,
                     .faults = options.faults,
                     .peer = std::string(net::Faults::kEtcd),
                     .priority = net::Priority::kUrgent}) {}

void Members::note_failure(Member member) {
  if (member == current_) current_ = (current_ + 1) % count();
}

void Members::note_success(Member member) {
  current_ = member;
  has_succeeded_ = true;
}

void Members::post(Member member, ByteView path, ByteView body, Duration timeout, Done done) {
  const std::string url = endpoints_[member] + std::string(path);
  client_.send({"POST", url, kHeaders, body}, timeout,
               [this, member, done = std::move(done)](const Result<Response>& response) {
                 if (response && response->status == 200) return done(response->body);
                 if (!response || response->status != 400) note_failure(member);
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
