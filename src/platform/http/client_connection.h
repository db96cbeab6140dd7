// One connection of a Client: requests out, responses in, in order.
#pragma once

#include <memory>

#include "common/base/result.h"
#include "common/exchange/exchange.h"
#include "common/runtime/lifetime.h"
#include "platform/http/parser.h"
#include "platform/streams/stream.h"

namespace tercet::http {

// Appends the request's head. Its target is a whole URL.
void append_request_head(Bytes& out, const Request& request);

// Reads responses off a stream. Destroying it is allowed inside its callbacks, and the views that
// the parser has given stay valid until the callback returns.
class ClientConnection : private net::Stream::Reader {
 public:
  ClientConnection(std::unique_ptr<net::Stream> stream, size_t body_limit, bool is_lenient = false);
  virtual ~ClientConnection() = default;

  // Whether the server has sent anything, or closed, since its last response.
  bool has_unread() const {
    return !stream_ || stream_->has_unread() || !parser_->is_between_messages();
  }
  // As the Stream's, also after a failure.
  bool has_never_opened() const { return stream_ ? stream_->has_never_opened() : failed_to_open_; }

 protected:
  // What had to wait, for the connection to open or for room, has now been written.
  void on_drained() override {}
  // If not, any byte but a blank line fails the connection (RFC 9112, section 6.3).
  virtual bool awaits_response() const { return true; }
  // None is called for an interim (1xx) response.
  virtual void on_head() {}
  // More of the body has come, but not all.
  virtual void on_part() {}
  virtual void on_response() = 0;
  // Nothing follows.
  virtual void on_failure(ByteView reason) = 0;

  void write(ByteView head, ByteView body = {});
  void set_reading(bool reading);
  void limit_each_read(size_t bytes) {
    if (stream_) stream_->limit_each_read(bytes);
  }
  // From on_response(): more than blank lines came behind that response.
  bool has_surplus() const { return has_surplus_; }
  Parser& parser() { return *parser_; }
  const Lifetime& lifetime() const { return lifetime_; }

 private:
  void on_bytes(ByteView bytes) override;
  void on_end() override;
  void on_error(ByteView reason) override;

  std::unique_ptr<net::Stream> stream_;
  const std::shared_ptr<Parser> parser_;  // It owns the response, so each delivery shares it.
  bool failed_to_open_ = false;
  bool has_surplus_ = false;
  Lifetime lifetime_;
};

}  // namespace tercet::http
