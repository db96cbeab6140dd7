// One client of a Server that speaks HTTP/2. It has the limits of HTTP/1.1, with a stream where
// that has a pipelined request, and a FrameAllowance beside.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "platform/http/connection.h"
#include "platform/http/frame_allowance.h"
#include "platform/http/http2_request.h"
#include "platform/http/http2_session.h"
#include "platform/http/paced_request.h"
#include "platform/http/spares.h"
#include "platform/http/stall_watch.h"

namespace tercet::http {

// No handler runs inside nghttp2: its events only change exchanges, and settle() then acts on them.
class Http2Connection final : public Connection,
                              public std::enable_shared_from_this<Http2Connection>,
                              private net::Stream::Reader,
                              private Http2Session::Events {
 public:
  Http2Connection(Loop& loop, ConnectionOwner& owner, const Limits& limits, uint64_t number,
                  std::unique_ptr<net::Stream> stream);

  // Also for the bytes by which the client was recognised.
  void on_bytes(ByteView bytes) override;

  void respond(uint64_t number, const Response& response, const SharedBytes* owner) override;
  Bytes take_body(uint64_t number) override;
  void join(net::Party party) override;
  Arrival arrival() const override { return arrival_; }
  bool has_ended(uint64_t number) const override;

  void wind_down() override;
  void close() override;
  bool is_overdue(RealTime now) override;

  bool awaits_answers() const override { return unanswered_ > 0; }
  bool is_finished() const override { return phase_ >= Phase::kLingering; }
  RealTime waiting_since() const override { return waiting_since_; }
  size_t buffered() const override { return buffered_; }
  RealTime buffering_since() const override { return buffering_since_; }

 private:
  enum class Phase { kOpen, kClosing, kLingering, kClosed };
  enum class Stage { kReading, kUnanswered, kAnswered };

  // What an exchange needs only until its request has been handled.
  struct Incoming {
    Http2Request request;
    RealTime arrived = RealTime::min();
    PacedRequest paced;
    std::unique_ptr<Timer> turn;  // While it waits for that.
    bool owes_continue = false;
    bool is_merged = false;   // See Arrival.
    bool is_changed = false;  // It is in `changed_`.

    void clear();
  };
  struct Exchange {
    std::unique_ptr<Incoming> incoming;  // One that is refused keeps it, to count what follows.
    Stage stage = Stage::kReading;
    bool head_only = false;
    bool is_whole = false;
    // It still counts until it is answered, or resets would get round the limit on streams.
    bool is_cancelled = false;
    RealTime since;       // It began, or its reply last moved.
    Task on_turn_wasted;  // From the wait for its turn until it is answered.
    Bytes reply;
    SharedBytes shared_reply;  // In place of `reply`.
    ByteView unsent;           // Of either.

    void clear();
  };
  struct OpenStream {
    StreamId id;
    std::unique_ptr<Exchange> exchange;
  };
  // In the order of their ids, which is that in which a client must open them.
  using Exchanges = std::deque<OpenStream>;
  // About what one read brings, and what one tick does.
  static thread_local Spares<Incoming, 128> spare_requests;
  static thread_local Spares<Exchange, 1024> spare_exchanges;

  void on_drained() override { settle_soon(); }
  void on_held_changed() override { shared_from_this()->count_buffered(); }
  void on_end() override;
  void on_error(ByteView) override { close(); }

  bool on_frame_begun(size_t size, bool is_window_update) override;
  void on_request_begun(StreamId stream) override;
  bool on_field(StreamId stream, const Header& field) override;
  void on_fields_ended(StreamId stream) override;
  void on_data(StreamId stream, ByteView bytes) override;
  void on_message_ended(StreamId stream) override;
  void on_stream_closed(StreamId stream, Http2Error error) override;
  void on_malformed() override { owner_.note_malformed(); }
  ByteView* unsent_body(StreamId stream) override;
  void on_data_sent(StreamId stream, size_t bytes) override;

  Exchanges::const_iterator place_of(StreamId stream) const;
  Exchange* find(StreamId stream) const;
  // Null also if its request has been handled.
  Exchange* find_incoming(StreamId stream) const;
  // Calls `change`, and counts what that does to the request's memory.
  void change_request(Exchange& exchange, auto change);
  void note_change(StreamId stream, Exchange& exchange);
  void let_go_of_request(Exchange& exchange);
  void erase(StreamId stream);

  // False if the request is whole, but must wait until the client has taken some replies.
  bool attend_to(StreamId stream, Exchange& exchange);
  bool has_its_turn(StreamId stream, Exchange& exchange);
  Responder await_answer(StreamId stream, Exchange& exchange);
  void refuse(StreamId stream, Exchange& exchange, Parser::Fault fault, ByteView headers = {});
  size_t unsent_bytes() const;
  bool has_room() const;

  void settle_soon();
  void settle();
  void attend_to_changes();
  void count_buffered();
  void hold_output();
  void write_frames();
  void take_no_more_streams();
  void say_farewell(Http2Error error, ByteView reason);
  void linger();
  // Why the client is too slow, or empty.
  ByteView find_slowness(RealTime now);

  Loop& loop_;
  ConnectionOwner& owner_;
  const Limits& limits_;
  std::unique_ptr<net::Stream> stream_;
  Http2Session session_;
  FrameAllowance allowance_;
  Arrival arrival_;  // Of the request that is being handled.
  Phase phase_ = Phase::kOpen;

  Exchanges exchanges_;
  mutable std::pair<StreamId, Exchange*> last_found_;
  std::vector<StreamId> changed_;  // Requests that settle() has yet to look at.
  size_t unanswered_ = 0;
  size_t cancelled_ = 0;  // Of those.
  size_t request_bytes_ = 0;
  size_t reply_bytes_ = 0;
  size_t buffered_ = 0;  // As last told to the owner.
  // Bytes received beyond the frames that nghttp2 has told of. It tells of none that it ignores.
  int64_t unaccounted_ = -std::ssize(kHttp2Preface);
  StreamId just_ended_ = 0;  // By the last frame, while the bytes of one read are taken in.
  uint64_t written_ = 0;

  RealTime now_;  // When the present read or settle() began, to save looks at the clock.
  RealTime waiting_since_;
  RealTime buffering_since_;
  StallWatch stall_;

  bool holds_output_ = false;
  bool settling_ = false;
  bool settling_soon_ = false;
  bool client_ended_ = false;
  bool had_request_ = false;
};

}  // namespace tercet::http
