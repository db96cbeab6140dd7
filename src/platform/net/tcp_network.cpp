// On the wire, the dialler first sends one line, "tercet-link VERSION NAME\n". After that each
// message, in either direction, follows its length as four bytes, least significant first.
// If the length's top bit is set, what follows is no message but a proof: see certified_peer.h.
#include "platform/net/tcp_network.h"

#include <endian.h>
#include <spdlog/spdlog.h>

#include <cstring>
#include <list>

#include "platform/loop/poller.h"
#include "platform/net/acceptor.h"
#include "platform/net/link_register.h"
#include "platform/streams/sliced_stream.h"
#include "platform/streams/tcp_stream.h"
#include "platform/streams/tls_stream.h"

namespace tercet::net {
namespace {

constexpr ByteView kProtocol = "tercet-link ";
constexpr ByteView kGreeting = "tercet-link 1 ";
constexpr size_t kLongestGreeting = 512;
constexpr Duration kGreetingTimeout = 10s;
constexpr size_t kMaxStrangers = 1024;
constexpr uint32_t kProofBit = 1U << 31;
// A link that holds no more is not worth a look at its peer's share.
constexpr size_t kLittle = 256 << 10;

// Shared with the handshake of a link that is dialled, which fills it in.
struct LinkPeer {
  std::optional<CertifiedPeer> certified;
  uint64_t number = 0;  // The link's, in the register.
  bool was_accepted = false;
};
using Peer = std::shared_ptr<LinkPeer>;

class TcpLink final : public Link, private Stream::Reader, private LinkRegister::Entry {
 public:
  TcpLink(EventLoop& loop, std::unique_ptr<Stream> stream, Peer peer,
          std::shared_ptr<LinkRegister> links)
      : loop_(loop),
        stream_(std::make_unique<SlicedStream>(loop, std::move(stream))),
        peer_(std::move(peer)),
        links_(std::move(links)) {
    stream_->start(*this);
    if (links_) peer_->number = links_->enter(*this);
  }
  ~TcpLink() override { close(); }

  void start(Handler handler) override {
    handler_ = std::make_shared<const Handler>(std::move(handler));
  }

  void send(Bytes message) override {
    if (message.size() > kMaxMessage) {
      spdlog::error("closing a link: a message of {} bytes is too long for it", message.size());
    } else if (!holds_too_much()) {
      return write(0, std::move(message));
    }
    // Nothing may follow a gap.
    if (!stream_) return;
    close();
    loop_.defer(lifetime_.guard([this] { on_error("a message could not be sent"); }));
  }

  size_t backlog() const override { return stream_ ? stream_->backlog() : 0; }
  bool is_acknowledged() const override { return stream_ && stream_->is_acknowledged(); }
  const NodeIdentity* peer() const override {
    return peer_->certified ? &peer_->certified->identity() : nullptr;
  }

  // For bytes that came before the link had a handler. The stream is read again only after them.
  void receive_soon(Bytes bytes) {
    const bool must_wait = links_ && !links_->knows_revoked();
    if (bytes.empty() && !must_wait) return;
    stream_->set_reading(false);
    held_ = std::move(bytes);
    if (!must_wait) release();
  }

 private:
  void write(uint32_t flags, Bytes bytes) {
    const uint32_t length = htole32(bytes.size() | flags);
    const ByteView head(reinterpret_cast<const char*>(&length), sizeof length);
    if (stream_) stream_->write_owned(head, std::move(bytes));
  }

  void close() {
    stream_.reset();
    Bytes().swap(message_);
    if (links_) links_->leave(peer_->number);
  }

  CertifiedPeer* certified_peer() override {
    return peer_->certified ? &*peer_->certified : nullptr;
  }
  void send_proof(Bytes proof) override { write(kProofBit, std::move(proof)); }
  void cut() override { on_error("the peer is not trusted"); }
  bool was_accepted() const override { return peer_->was_accepted; }
  // On a link that it has dialled, this node chooses how much to send.
  size_t bytes_held() const override { return message_.size() + (was_accepted() ? backlog() : 0); }

  bool holds_too_much() const {
    if (!links_ || bytes_held() <= kLittle || !peer() || !links_->is_over_its_share(*peer()))
      return false;
    spdlog::warn("closing a link of {}, whose links take too much memory", peer()->id);
    return true;
  }

  void release() override {
    if (!held_) return;
    loop_.defer(lifetime_.guard([this, bytes = *std::exchange(held_, std::nullopt)] {
      if (!stream_) return;
      stream_->set_reading(true);
      on_bytes(bytes);
    }));
  }

  void on_bytes(ByteView bytes) override {
    const auto alive = lifetime_.observe();
    while (fill(length_, sizeof(uint32_t), bytes)) {
      uint32_t length;
      std::memcpy(&length, length_.data(), sizeof length);
      length = le32toh(length);
      const bool is_proof = (length & kProofBit) != 0 && peer_->certified;
      if (is_proof) length &= ~kProofBit;
      if (length > (is_proof ? CertifiedPeer::kLongestProof : kMaxMessage))
        return on_error("a message is too long");
      // Each message has a buffer of just its size, since its receiver may keep it for long.
      if (!fill(message_, length, bytes)) {
        if (holds_too_much()) on_error("the peer has used up its share");
        return;
      }
      length_.clear();
      if (is_proof) {
        peer_->certified->take_proof(std::exchange(message_, {}));
        continue;
      }
      const std::shared_ptr<const Handler> handler = handler_;
      Poller& poller = loop_.poller();
      poller.more_was_read = !bytes.empty();
      handler->on_message(SharedBytes(std::exchange(message_, {})));
      poller.more_was_read = false;
      if (alive.expired() || !stream_) return;
    }
  }

  // Moves bytes from `source` until `buffer` has `size` of them. True if it then has.
  static bool fill(Bytes& buffer, size_t size, ByteView& source) {
    const ByteView part = source.substr(0, size - buffer.size());
    source.remove_prefix(part.size());
    buffer.reserve(size);
    return buffer.append(part).size() == size;
  }

  void on_error(ByteView reason) override {
    if (reason.starts_with("TLS")) spdlog::warn("a link failed: {}", reason);
    close();
    const std::shared_ptr<const Handler> handler = handler_;
    if (handler->on_close) handler->on_close();
  }

  EventLoop& loop_;
  std::unique_ptr<SlicedStream> stream_;
  const Peer peer_;
  const std::shared_ptr<LinkRegister> links_;
  std::optional<Bytes> held_;
  std::shared_ptr<const Handler> handler_;  // Shared, to outlive a call that destroys the link.
  Bytes length_;
  Bytes message_;
  Lifetime lifetime_;
};

// Hands a connection over only once it has proved who it is and has greeted. Until then it is a
// stranger, and strangers are limited in number and time.
class TcpListener final : public Listener {
 public:
  TcpListener(EventLoop& loop, const TcpNetwork::Options& options, Network::OnAccept on_accept)
      : loop_(loop),
        faults_(options.faults),
        links_(options.links),
        on_accept_(std::move(on_accept)) {}

  Result<> open(const Address& address, std::shared_ptr<Tls> tls) {
    checks_peers_ = tls != nullptr;
    auto acceptor =
        Acceptor::open(loop_, address, {std::move(tls), Priority::kUrgent}, [this](auto stream) {
          if (strangers_.size() == kMaxStrangers) strangers_.pop_front();
          const auto place = strangers_.emplace(strangers_.end(), *this, std::move(stream));
          place->place = place;
        });
    TERCET_TRY(acceptor);
    acceptor_ = std::move(*acceptor);
    return {};
  }

  Address address() const override { return acceptor_->address(); }

 private:
  struct Stranger final : Stream::Reader {
    Stranger(TcpListener& listener, std::unique_ptr<Stream> accepted)
        : listener(listener),
          stream(std::move(accepted)),
          deadline(listener.loop_.make_timer([this] { on_error("no greeting"); })) {
      stream->start(*this);
      deadline->set(listener.loop_.now() + kGreetingTimeout);
    }

    void on_bytes(ByteView bytes) override {
      const size_t end = heard.append(bytes).find('\n');
      if (std::min(end, heard.size()) > kLongestGreeting) return on_error("not a link");
      if (end == Bytes::npos) return;
      if (!heard.starts_with(kGreeting)) {
        if (heard.starts_with(kProtocol)) {
          spdlog::error("refused a link from a node of another version: upgrade both to the same");
        }
        return on_error("not a link");
      }
      listener.admit(*this, heard.substr(kGreeting.size(), end - kGreeting.size()),
                     heard.substr(end + 1));
    }

    void on_error(ByteView) override { listener.strangers_.erase(place); }

    TcpListener& listener;
    std::unique_ptr<Stream> stream;
    std::unique_ptr<Timer> deadline;
    std::list<Stranger>::iterator place;
    Bytes heard;
  };

  void admit(Stranger& stranger, std::string name, Bytes unread) {
    std::unique_ptr<Stream> stream = std::move(stranger.stream);
    strangers_.erase(stranger.place);
    const Peer peer = std::make_shared<LinkPeer>();
    peer->was_accepted = true;
    if (checks_peers_) {
      peer->certified = CertifiedPeer::of(stream->tls_session());
      if (!peer->certified) return spdlog::warn("refused a link: its certificate is no node's");
      if (links_ && links_->is_revoked(peer->certified->identity().id)) return;
    }
    if (faults_)
      stream = faults_->afflict(std::move(name), std::move(stream), std::exchange(unread, {}));
    auto link = std::make_unique<TcpLink>(loop_, std::move(stream), peer, links_);
    if (links_) links_->on_met(peer->number, *peer->certified);
    if (links_ && links_->is_over_its_share(*link->peer())) return;
    link->receive_soon(std::move(unread));
    const Network::OnAccept outlives_listener = on_accept_;
    outlives_listener(std::move(link));
  }

  EventLoop& loop_;
  Faults* faults_;
  const std::shared_ptr<LinkRegister> links_;
  Network::OnAccept on_accept_;
  bool checks_peers_ = false;
  std::unique_ptr<Acceptor> acceptor_;
  std::list<Stranger> strangers_;
};

}  // namespace

Result<std::unique_ptr<Listener>> TcpNetwork::listen(const Address& address, OnAccept on_accept) {
  auto listener = std::make_unique<TcpListener>(loop_, options_, std::move(on_accept));
  TERCET_TRY(listener->open(address, options_.tls));
  return listener;
}

std::unique_ptr<Link> TcpNetwork::connect(const Address& address, PeerCheck expected) {
  const Peer peer = std::make_shared<LinkPeer>();
  const auto check = [peer, links = options_.links,
                      expected = std::move(expected)](ssl_st* session) {
    std::optional<CertifiedPeer> met = CertifiedPeer::of(session);
    if (!met || !expected(met->identity()) || (links && links->is_revoked(met->identity().id)))
      return false;
    peer->certified = std::move(met);
    if (links) links->on_met(peer->number, *peer->certified);
    return true;
  };
  const auto open = [&loop = loop_, tls = options_.tls, server = parse_address(address), check] {
    if (!server) return failed_stream(loop, server.error());
    std::unique_ptr<Stream> stream = dial(loop, *server, Priority::kUrgent);
    if (!tls) return stream;
    return secure_as_client(loop, std::move(stream), *tls, server->host, {}, check);
  };
  const std::string name = options_.leads_to_etcd ? std::string(Faults::kEtcd) : address;
  std::unique_ptr<Stream> stream = options_.faults ? options_.faults->afflict(name, open) : open();
  stream->write(fmt::format("{}{}\n", kGreeting, options_.name));
  return std::make_unique<TcpLink>(loop_, std::move(stream), peer, options_.links);
}

}  // namespace tercet::net
