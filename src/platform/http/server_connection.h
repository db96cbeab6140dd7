// One client of a Server that speaks HTTP/1.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>

#include "platform/http/connection.h"
#include "platform/http/paced_request.h"
#include "platform/http/parser.h"
#include "platform/http/small_queue.h"
#include "platform/http/stall_watch.h"
#include "platform/streams/stream.h"

namespace tercet::http {

class ServerConnection final : public Connection,
                               public std::enable_shared_from_this<ServerConnection>,
                               private net::Stream::Reader {
 public:
  ServerConnection(Loop& loop, ConnectionOwner& owner, const Limits& limits, uint64_t number,
                   std::unique_ptr<net::Stream> stream);

  void respond(uint64_t number, const Response& response, const SharedBytes* owner) override;
  Bytes take_body(uint64_t number) override;
  void join(net::Party party) override;
  Arrival arrival() const override { return arrival_; }
  bool has_ended(uint64_t) const override { return client_ended_ || phase_ == Phase::kClosed; }
  void prefetch_for_answer() const override;

  void wind_down() override;
  void close() override;
  bool is_overdue(RealTime now) override;

  bool awaits_answers() const override { return !exchanges_.empty(); }
  bool awaits_last_request() const override { return phase_ == Phase::kLastRequest; }
  bool is_finished() const override { return phase_ >= Phase::kLingering; }
  RealTime waiting_since() const override { return waiting_since_; }
  size_t buffered() const override { return buffered_; }
  RealTime buffering_since() const override { return buffering_since_; }

 private:
  enum class Phase {
    kOpen,
    kLastRequest,  // It winds down, and no answer is due that could tell the client so.
    kClosing,      // No more requests are taken, and answers are still due.
    kLingering,    // All is said. Closing with bytes unread could destroy the last reply in flight.
    kClosed,
  };
  struct Exchange {
    bool head_only = false;
    bool keep_alive = false;
    bool version_1_0 = false;
    std::optional<Bytes> reply;  // If it came out of turn.
  };

  void on_bytes(ByteView bytes) override;
  void prefetch() const override;
  void on_drained() override;
  void on_held_changed() override;
  void on_end() override;
  void on_error(ByteView reason) override;

  bool switches_to_http2(ByteView bytes);
  // Leaves in `input` what must wait for room.
  void take_requests(ByteView& input);
  // False if the rest of this request must wait for its turn, or has been refused.
  bool may_read_on(size_t in_hand);
  Request request_in_hand() const;
  void take_request();
  void arrive_at(RealTime time) { arrival_.time = std::max(arrival_.time, time); }
  void ask_for_body();
  void say_too_slow();
  // The views must last.
  void refuse(const Parser::Fault& fault, ByteView headers = {});
  uint64_t requests_taken() const { return first_number_ + exchanges_.size(); }
  bool takes_requests() const { return phase_ <= Phase::kLastRequest; }
  bool has_room() const;
  bool has_request_begun() const;
  void limit_last_request(RealTime now);
  void finish_exchange();
  void write_gathered(ByteView body = {});
  void settle_soon();
  // Writes what was gathered, and brings the stream and the owner up to date.
  void settle();
  void count_buffered();

  Loop& loop_;
  ConnectionOwner& owner_;
  const Limits& limits_;
  std::unique_ptr<net::Stream> stream_;
  Parser parser_;
  Arrival arrival_;  // Of the bytes that are being parsed.
  Phase phase_ = Phase::kOpen;

  SmallQueue<Exchange> exchanges_;
  uint64_t first_number_ = 0;  // Of `exchanges_`.
  Bytes unparsed_;
  Bytes gathered_;  // Replies that will share one write.
  size_t out_of_turn_bytes_ = 0;
  size_t buffered_ = 0;  // As last told to the owner.
  uint64_t written_ = 0;

  bool awaits_large_ = false;    // Until all are answered, no later request is read.
  PacedRequest paced_;           // The request that is being read.
  std::unique_ptr<Timer> turn_;  // While that waits.
  Task on_turn_wasted_;          // From then until the next answer.

  RealTime waiting_since_;  // For the client: to begin a request, to end it, or to go.
  RealTime buffering_since_;
  RealTime winding_down_since_;
  StallWatch stall_;

  std::optional<uint8_t> preface_heard_ = 0;  // How much of it, while this may yet be HTTP/2.
  bool reading_ = true;
  bool parsing_ = false;
  bool settling_soon_ = false;
  bool client_ended_ = false;
  bool owes_continue_ = false;
};

}  // namespace tercet::http
