// A client's records after its handshake, good and bad, go both to RecordLayer and to an OpenSSL
// server with the same keys. Ours may refuse sooner, but must pass on nothing that OpenSSL does
// not. If ours refuses nothing, the two agree, and an OpenSSL client can read its reply.
#include <fuzzer/FuzzedDataProvider.h>
#include <openssl/ssl.h>

#include "platform/tls/credentials.h"
#include "platform/tls/openssl.h"
#include "platform/tls/record_layer.h"
#include "support/hand_sealer.h"
#include "support/temporary_folder.h"

namespace tercet {
namespace {

constexpr char kAlert = 21, kHandshake = 22, kData = 23;

Bytes secret_of_client, secret_of_server;

void note_secret(const SSL*, const char* line) {
  const ByteView words = line;
  const Bytes secret = from_hex(words.substr(words.rfind(' ') + 1));
  if (words.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) secret_of_client = secret;
  if (words.starts_with("SERVER_TRAFFIC_SECRET_0 ")) secret_of_server = secret;
}

SSL_CTX* context() {
  static const std::shared_ptr<net::Tls> tls = [] {
    const test::TemporaryFolder folder;
    const net::TlsFiles files = *net::issue_certificate(folder.path(), "own", {"127.0.0.1"});
    auto made = *net::Tls::for_server({{}, files.certificate, files.key});
    SSL_CTX_set_keylog_callback(made->context(), note_secret);
    return made;
  }();
  return tls->context();
}

struct OpenSslEnd {
  explicit OpenSslEnd(void (*set_side)(SSL*)) {
    SSL_set_bio(ssl.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    set_side(ssl.get());
  }

  // Takes in `wire`, and returns what it would send.
  Bytes step(ByteView wire) {
    BIO_write(SSL_get_rbio(ssl.get()), wire.data(), static_cast<int>(wire.size()));
    char part[4096];
    int size = 0;
    while ((size = SSL_read(ssl.get(), part, sizeof part)) > 0) read.append(part, size);
    status = SSL_get_error(ssl.get(), size);
    ERR_clear_error();
    Bytes out(BIO_ctrl_pending(SSL_get_wbio(ssl.get())), '\0');
    BIO_read(SSL_get_wbio(ssl.get()), out.data(), static_cast<int>(out.size()));
    return out;
  }

  net::Owned<SSL, SSL_free> ssl{SSL_new(context())};
  Bytes read;
  int status = SSL_ERROR_NONE;
};

Bytes make_records(FuzzedDataProvider& data) {
  const auto choose = [&](int count) { return data.ConsumeIntegralInRange(0, count - 1); };
  test::HandSealer client(secret_of_client);
  Bytes wire;
  for (int records = 0; records < 100 && data.remaining_bytes() > 0; ++records) {
    const Bytes update{24, 0, 0, 1, static_cast<char>(choose(2))};
    switch (choose(16)) {
      case 0:
        wire += client.seal(data.ConsumeRandomLengthString(8), static_cast<char>(20 + choose(5)));
        break;
      case 1:
        wire += data.ConsumeRandomLengthString(30);
        break;
      case 2:
        wire += client.seal(Bytes{static_cast<char>(choose(3)), static_cast<char>(90 * choose(2))},
                            kAlert);
        break;
      case 3:
        wire += client.seal(Bytes((16 << 10) - 1 + choose(3), 'x'), kData);
        break;
      case 4:  // With padding.
        wire += client.seal(data.ConsumeRandomLengthString(8) + Bytes(choose(2) * 16'378, '\0'), 0);
        break;
      case 5:
        for (ByteView rest = update; !rest.empty();)
          wire += client.seal(take_prefix(rest, 1 + choose(5)), kHandshake);
        [[fallthrough]];
      case 6:
        client.renew();
        break;
      default:
        wire += client.seal(data.ConsumeRandomLengthString(100), kData);
    }
  }
  return wire;
}

void compare(FuzzedDataProvider& data) {
  OpenSslEnd client(SSL_set_connect_state), server(SSL_set_accept_state);
  server.step(client.step(server.step(client.step({}))));
  TERCET_CHECK(SSL_is_init_finished(server.ssl.get()));

  const size_t piece = 1 + data.ConsumeIntegral<uint16_t>();
  const Bytes wire = make_records(data);
  server.step(wire);

  net::RecordLayer ours(secret_of_server, secret_of_client);
  net::RecordLayer::Opened opened;
  Bytes read, room;
  for (ByteView rest = wire; !rest.empty() && !opened.ended && opened.failure.empty();) {
    // From the heap, so that the sanitizer sees any read past its end.
    const ByteView part = take_prefix(rest, piece);
    const std::vector<char> copy(part.begin(), part.end());
    opened = ours.open({copy.data(), copy.size()}, room);
    read += opened.plaintext;
  }
  TERCET_CHECK(server.read.starts_with(read));
  if (!opened.failure.empty()) return;
  const bool has_ended = SSL_get_shutdown(server.ssl.get()) & SSL_RECEIVED_SHUTDOWN;
  TERCET_CHECK(server.read == read && opened.ended == has_ended);
  TERCET_CHECK(server.status != SSL_ERROR_SSL || ours.has_part_of_a_record());

  Bytes reply;
  ours.seal("re", read, reply);
  client.step(reply);
  TERCET_CHECK(client.read == "re" + read);
}

}  // namespace
}  // namespace tercet

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider provider(data, size);
  tercet::compare(provider);
  return 0;
}
