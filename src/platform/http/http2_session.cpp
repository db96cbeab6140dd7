#include "platform/http/http2_session.h"

#include <nghttp2/nghttp2.h>

#include <algorithm>
#include <cstring>
#include <vector>

#include "common/base/check.h"

namespace tercet::http {
namespace {

// Streams are held back one by one, so the connection's window need only not be in the way.
constexpr int32_t kWideWindow = 16 << 20;
// For the tables of fields and of streams, which grow with use and do not shrink.
constexpr size_t kTableBytes = 32 << 10;

ByteView view(const uint8_t* bytes, size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

// nghttp2 copies them, and puts the names in lower case. The result lasts until the next call.
const std::vector<nghttp2_nv>& list_fields(std::initializer_list<Header> first, ByteView headers) {
  thread_local std::vector<nghttp2_nv> fields;
  const auto add = [](const Header& header) {
    const auto bytes = [](ByteView text) {
      return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));
    };
    fields.push_back({bytes(header.name), bytes(header.value), header.name.size(),
                      header.value.size(), NGHTTP2_NV_FLAG_NONE});
  };
  fields.clear();
  std::ranges::for_each(first, add);
  while (const auto header = take_header(headers)) add(*header);
  return fields;
}

void append_big_endian(Bytes& out, uint32_t number, int size) {
  while (size-- > 0) out.push_back(static_cast<char>(number >> (8 * size)));
}

bool ends_stream(const nghttp2_frame& frame) {
  return (frame.hd.type == NGHTTP2_HEADERS || frame.hd.type == NGHTTP2_DATA) &&
         (frame.hd.flags & NGHTTP2_FLAG_END_STREAM);
}

nghttp2_mem functions_of(Http2Heap& heap) {
  static constexpr auto kOf = [](void* user) { return static_cast<Http2Heap*>(user); };
  return {.mem_user_data = &heap,
          .malloc = [](size_t size, void* user) { return kOf(user)->allocate(size); },
          .free = [](void* memory, void* user) { kOf(user)->release(memory); },
          .calloc =
              [](size_t items, size_t size, void* user) {
                return std::memset(kOf(user)->allocate(items * size), 0, items * size);
              },
          .realloc = [](void* memory, size_t size,
                        void* user) { return kOf(user)->resize(memory, size); }};
}

}  // namespace

struct Http2Session::Callbacks {
  static Http2Session& self(void* user) { return *static_cast<Http2Session*>(user); }
  static int go_on_if(bool wanted) { return wanted ? 0 : NGHTTP2_ERR_CALLBACK_FAILURE; }

  static int begin_frame(nghttp2_session*, const nghttp2_frame_hd* head, void* user) {
    return go_on_if(self(user).events_.on_frame_begun(kFrameHeadSize + head->length,
                                                      head->type == NGHTTP2_WINDOW_UPDATE));
  }

  static int begin_headers(nghttp2_session*, const nghttp2_frame* frame, void* user) {
    if (frame->hd.type == NGHTTP2_HEADERS && frame->headers.cat == NGHTTP2_HCAT_REQUEST) {
      self(user).events_.on_request_begun(frame->hd.stream_id);
    }
    return 0;
  }

  static int header(nghttp2_session*, const nghttp2_frame* frame, const uint8_t* name,
                    size_t name_size, const uint8_t* value, size_t value_size, uint8_t,
                    void* user) {
    return go_on_if(self(user).events_.on_field(frame->hd.stream_id,
                                                {view(name, name_size), view(value, value_size)}));
  }

  // Left out instead, a malformed Idempotency-Key would make a repeat into a new request.
  static int invalid_header(nghttp2_session*, const nghttp2_frame*, const uint8_t*, size_t,
                            const uint8_t*, size_t, uint8_t, void*) {
    return NGHTTP2_ERR_TEMPORAL_CALLBACK_FAILURE;
  }

  static int data(nghttp2_session* session, uint8_t, int32_t stream, const uint8_t* bytes,
                  size_t size, void* user) {
    if (self(user).side_ != Side::kClient) nghttp2_session_consume_connection(session, size);
    self(user).events_.on_data(stream, view(bytes, size));
    return 0;
  }

  static int end_frame(nghttp2_session* session, const nghttp2_frame* frame, void* user) {
    Events& events = self(user).events_;
    // Windows are granted for bodies, so padding must not use them up.
    if (frame->hd.type == NGHTTP2_DATA && self(user).side_ == Side::kWaryClient) {
      nghttp2_submit_window_update(session, NGHTTP2_FLAG_NONE, frame->hd.stream_id,
                                   static_cast<int32_t>(frame->data.padlen));
    }
    if (frame->hd.type == NGHTTP2_SETTINGS) self(user).has_peers_settings_ = true;
    if (frame->hd.type == NGHTTP2_HEADERS) events.on_fields_ended(frame->hd.stream_id);
    if (frame->hd.type == NGHTTP2_RST_STREAM) events.on_reset_by_peer(frame->hd.stream_id);
    if (ends_stream(*frame)) events.on_message_ended(frame->hd.stream_id);
    return 0;
  }

  static int invalid_frame(nghttp2_session*, const nghttp2_frame*, int, void* user) {
    self(user).events_.on_malformed();
    return 0;
  }

  static int close_stream(nghttp2_session*, int32_t stream, uint32_t error, void* user) {
    self(user).events_.on_stream_closed(stream, Http2Error{error});
    return 0;
  }

  // A long head takes several frames, and cannot be taken back once the first has left.
  static int sending(nghttp2_session*, const nghttp2_frame* frame, void* user) {
    if (frame->hd.type == NGHTTP2_HEADERS) self(user).events_.on_head_sent(frame->hd.stream_id);
    return 0;
  }

  static int sent(nghttp2_session*, const nghttp2_frame* frame, void* user) {
    const StreamId stream = frame->hd.stream_id;
    if (frame->hd.type == NGHTTP2_DATA) self(user).events_.on_data_sent(stream, frame->hd.length);
    return 0;
  }

  // Otherwise the stream would stay open, with nothing more to come.
  static int not_sent(nghttp2_session*, const nghttp2_frame* frame, int error, void* user) {
    if (frame->hd.type == NGHTTP2_HEADERS && error == NGHTTP2_ERR_FRAME_SIZE_ERROR) {
      self(user).reset(frame->hd.stream_id, Http2Error::kInternal);
    }
    return 0;
  }

  static ssize_t read_body(nghttp2_session*, int32_t stream, uint8_t* into, size_t room,
                           uint32_t* flags, nghttp2_data_source*, void* user) {
    ByteView* body = self(user).events_.unsent_body(stream);
    if (!body) return NGHTTP2_ERR_TEMPORAL_CALLBACK_FAILURE;
    const size_t size = body->copy(reinterpret_cast<char*>(into), room);
    body->remove_prefix(size);
    if (body->empty()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(size);
  }

  static constexpr nghttp2_data_provider kBody{.read_callback = read_body};

  static const nghttp2_session_callbacks* table() {
    static const nghttp2_session_callbacks* const all = [] {
      nghttp2_session_callbacks* made = nullptr;
      TERCET_CHECK(nghttp2_session_callbacks_new(&made) == 0);
      nghttp2_session_callbacks_set_on_begin_frame_callback(made, begin_frame);
      nghttp2_session_callbacks_set_on_begin_headers_callback(made, begin_headers);
      nghttp2_session_callbacks_set_on_header_callback(made, header);
      nghttp2_session_callbacks_set_on_invalid_header_callback(made, invalid_header);
      nghttp2_session_callbacks_set_on_data_chunk_recv_callback(made, data);
      nghttp2_session_callbacks_set_on_frame_recv_callback(made, end_frame);
      nghttp2_session_callbacks_set_on_invalid_frame_recv_callback(made, invalid_frame);
      nghttp2_session_callbacks_set_on_stream_close_callback(made, close_stream);
      nghttp2_session_callbacks_set_before_frame_send_callback(made, sending);
      nghttp2_session_callbacks_set_on_frame_send_callback(made, sent);
      nghttp2_session_callbacks_set_on_frame_not_send_callback(made, not_sent);
      return made;
    }();
    return all;
  }
};

void Http2Session::Delete::operator()(nghttp2_session* session) const {
  nghttp2_session_del(session);
}

Http2Session::Http2Session(Side side, Events& events, size_t most_streams, size_t longest_head)
    : side_(side), events_(events) {
  const bool serves = side == Side::kServer;
  nghttp2_option* option = nullptr;
  TERCET_CHECK(nghttp2_option_new(&option) == 0);
  nghttp2_option_set_no_closed_streams(option, 1);
  if (side != Side::kClient) nghttp2_option_set_no_auto_window_update(option, 1);
  if (side == Side::kWaryClient) nghttp2_option_set_peer_max_concurrent_streams(option, 0);
  if (serves) {
    // Behind a proxy, tenants share a connection. A table would let one guess at another's headers.
    nghttp2_option_set_max_deflate_dynamic_table_size(option, 0);
    // FrameAllowance bounds resets. At its own limit nghttp2 queues a GOAWAY, and goes on taking
    // requests until that is sent. They would be carried out, and their client told that they were
    // not.
    nghttp2_option_set_stream_reset_rate_limit(option, UINT64_MAX, 0);
  }
  nghttp2_session* session = nullptr;
  const auto make = serves ? nghttp2_session_server_new3 : nghttp2_session_client_new3;
  nghttp2_mem heap = functions_of(heap_);
  TERCET_CHECK(make(&session, Callbacks::table(), this, option, &heap) == 0);
  nghttp2_option_del(option);
  session_.reset(session);

  std::vector<nghttp2_settings_entry> settings = {
      {NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, static_cast<uint32_t>(most_streams)},
      {NGHTTP2_SETTINGS_MAX_HEADER_LIST_SIZE, static_cast<uint32_t>(longest_head)}};
  if (!serves) {
    settings.push_back({NGHTTP2_SETTINGS_ENABLE_PUSH, 0});
    const size_t window = side == Side::kClient ? kWideWindow : kWaryWindow;
    settings.push_back({NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, static_cast<uint32_t>(window)});
  }
  nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, settings.data(), settings.size());
  nghttp2_session_set_local_window_size(session, NGHTTP2_FLAG_NONE, 0, kWideWindow);
  quiet_heap_bytes_ = heap_.bytes_in_use() + kTableBytes;
}

bool Http2Session::receive(ByteView bytes) {
  const auto* data = reinterpret_cast<const uint8_t*>(bytes.data());
  broken_ = broken_ || nghttp2_session_mem_recv(session_.get(), data, bytes.size()) < 0;
  return !broken_;
}

void Http2Session::take_output(Bytes& out, size_t enough) {
  while (!broken_ && out.size() < enough) {
    const uint8_t* frame = nullptr;
    const ssize_t size = nghttp2_session_mem_send(session_.get(), &frame);
    broken_ = size < 0;
    if (size <= 0) return;
    out.append(view(frame, size));
  }
}

bool Http2Session::has_output() const { return nghttp2_session_want_write(session_.get()); }

bool Http2Session::is_over() const {
  return broken_ || (!nghttp2_session_want_read(session_.get()) &&
                     !nghttp2_session_want_write(session_.get()));
}

StreamId Http2Session::send_request(std::initializer_list<Header> first, ByteView headers,
                                    bool has_body) {
  const auto& fields = list_fields(first, headers);
  return std::max(0, nghttp2_submit_request(session_.get(), nullptr, fields.data(), fields.size(),
                                            has_body ? &Callbacks::kBody : nullptr, nullptr));
}

void Http2Session::send_response(StreamId stream, std::initializer_list<Header> first,
                                 ByteView headers, bool has_body) {
  const auto& fields = list_fields(first, headers);
  nghttp2_submit_response(session_.get(), stream, fields.data(), fields.size(),
                          has_body ? &Callbacks::kBody : nullptr);
}

void Http2Session::send_continue(StreamId stream) {
  const auto& fields = list_fields({{":status", "100"}}, {});
  nghttp2_submit_headers(session_.get(), NGHTTP2_FLAG_NONE, stream, nullptr, fields.data(),
                         fields.size(), nullptr);
}

void Http2Session::reset(StreamId stream, Http2Error error) {
  nghttp2_submit_rst_stream(session_.get(), NGHTTP2_FLAG_NONE, stream,
                            static_cast<uint32_t>(error));
}

void Http2Session::grant(StreamId stream, size_t bytes) {
  const int32_t window = nghttp2_session_get_stream_local_window_size(session_.get(), stream);
  if (window < 0 || static_cast<size_t>(window) >= bytes) return;
  // With some to spare, for padding and so that updates are few.
  const size_t more = bytes - window + kUsualWindow / 2;
  nghttp2_submit_window_update(session_.get(), NGHTTP2_FLAG_NONE, stream,
                               static_cast<int32_t>(more));
}

void Http2Session::go_away() {
  nghttp2_submit_goaway(session_.get(), NGHTTP2_FLAG_NONE,
                        nghttp2_session_get_last_proc_stream_id(session_.get()), NGHTTP2_NO_ERROR,
                        nullptr, 0);
}

// By hand, since nghttp2 sends nothing once it is broken.
Bytes Http2Session::farewell(Http2Error error, ByteView reason) const {
  Bytes frame;
  append_big_endian(frame, 8 + reason.size(), 3);
  append_big_endian(frame, NGHTTP2_GOAWAY, 1);
  frame.append(5, '\0');  // No flags, and no stream.
  append_big_endian(frame, nghttp2_session_get_last_proc_stream_id(session_.get()), 4);
  append_big_endian(frame, static_cast<uint32_t>(error), 4);
  return frame.append(reason);
}

bool Http2Session::takes_requests() const {
  return !broken_ && nghttp2_session_check_request_allowed(session_.get());
}

size_t Http2Session::peers_most_streams() const {
  if (!has_peers_settings_) return 100;
  return nghttp2_session_get_remote_settings(session_.get(),
                                             NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS);
}

}  // namespace tercet::http
