// nghttp2's state for one connection, at either end, with no I/O and none of its C interface.
#pragma once

#include <algorithm>
#include <cstdint>
#include <initializer_list>
#include <memory>

#include "common/base/bytes.h"
#include "platform/http/headers.h"
#include "platform/http/http2_heap.h"

struct nghttp2_session;

namespace tercet::http {

// What a client sends first.
constexpr ByteView kHttp2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

using StreamId = int32_t;

// RFC 9113, section 7.
enum class Http2Error : uint32_t {
  kNone = 0,
  kProtocol = 1,
  kInternal = 2,
  kRefusedStream = 7,
  kCancel = 8,
  kEnhanceYourCalm = 11,
};

class Http2Session {
 public:
  // A wary client sends no request until the server has shown that it speaks HTTP/2.
  enum class Side { kServer, kClient, kWaryClient };
  static constexpr size_t kFrameHeadSize = 9;
  static constexpr size_t kUsualWindow = 65'535;
  static constexpr size_t kWaryWindow = 17 << 10;

  // Called from inside receive() and take_output(), which must not be called in turn.
  class Events {
   public:
    // These two return false to make receive() fail at once.
    virtual bool on_frame_begun(size_t /*size*/, bool /*is_window_update*/) { return true; }
    virtual bool on_field(StreamId stream, const Header& field) = 0;

    virtual void on_request_begun(StreamId) {}
    // Also after trailers, and after an interim response.
    virtual void on_fields_ended(StreamId) {}
    virtual void on_data(StreamId stream, ByteView bytes) = 0;
    virtual void on_message_ended(StreamId stream) = 0;
    // By a frame for that stream alone. on_stream_closed() follows.
    virtual void on_reset_by_peer(StreamId) {}
    virtual void on_stream_closed(StreamId stream, Http2Error error) = 0;
    // The session has answered it already, by ending its stream or the connection.
    virtual void on_malformed() {}

    // What is still to be sent of that stream's body. The session takes from its front.
    virtual ByteView* unsent_body(StreamId stream) = 0;
    virtual void on_head_sent(StreamId) {}
    virtual void on_data_sent(StreamId, size_t /*bytes*/) {}

   protected:
    ~Events() = default;
  };

  // A server grants each stream kUsualWindow, a wary client kWaryWindow, and both more only through
  // grant().
  Http2Session(Side side, Events& events, size_t most_streams, size_t longest_head);

  // False if the session is broken. Only farewell() may then be used.
  bool receive(ByteView bytes);
  // Appends frames until there are no more, or `out` has `enough`.
  void take_output(Bytes& out, size_t enough);
  // Both ends have said all that they will.
  bool is_over() const;
  bool has_output() const;
  // What nghttp2 holds beyond the needs of a quiet connection: open streams, a field that has come
  // in part, and frames that are not sent yet, even those of a stream that has been reset.
  size_t buffered() const {
    return std::max(heap_.bytes_in_use(), quiet_heap_bytes_) - quiet_heap_bytes_;
  }

  // `headers` are lines, as everywhere. A request gets 0 if no more streams can be opened.
  StreamId send_request(std::initializer_list<Header> first, ByteView headers, bool has_body);
  void send_response(StreamId stream, std::initializer_list<Header> first, ByteView headers,
                     bool has_body);
  void send_continue(StreamId stream);
  void reset(StreamId stream, Http2Error error);
  // Lets the peer send at least so many more bytes on that stream.
  void grant(StreamId stream, size_t bytes);
  // Tells the peer that no stream which it opens from now on will be served.
  void go_away();
  // The frame that says why the connection ends now.
  Bytes farewell(Http2Error error, ByteView reason) const;

  bool takes_requests() const;
  // Until the peer has said, it is taken to allow 100.
  size_t peers_most_streams() const;
  bool has_peers_settings() const { return has_peers_settings_; }

 private:
  struct Callbacks;
  struct Delete {
    void operator()(nghttp2_session* session) const;
  };

  const Side side_;
  Events& events_;
  Http2Heap heap_;
  size_t quiet_heap_bytes_ = 0;
  std::unique_ptr<nghttp2_session, Delete> session_;
  bool has_peers_settings_ = false;
  bool broken_ = false;
};

}  // namespace tercet::http
