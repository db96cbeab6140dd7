// The far ends of a listening guest's sockets. It plays an HTTP/1.1 client that has one request at
// a time on each connection, and opens a new one only if the guest will not read from an old one.
//
// No real connection stands behind any of this, so all of it is a function of the guest's inputs.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "common/spec/server_limits.h"
#include "guest/files/free_slots.h"
#include "guest/process/guest_event.h"
#include "guest/process/reply_parser.h"

namespace tercet::guest {

class SocketTable {
 public:
  // Any number is safe to pass: one that names no connection acts as one that has been reset.
  using Socket = uint64_t;
  static constexpr Socket kListener = 0;
  static constexpr Socket kEvents = 1;  // Readable while `wait` has something to give.

  static constexpr size_t kMaxIdle = 64;  // A server polls each of them for every request.
  static constexpr size_t kMaxEvents = 256;
  // Of unread requests. Half replies and events each have as much, or room for two bodies.
  static constexpr size_t kMaxBytes = 4 << 20;
  static constexpr size_t max_bytes(size_t body_limit) {
    return std::max(kMaxBytes, 2 * body_limit);
  }

  // A request and all that the guest has written to it. Only one ends in any call.
  struct Exchange {
    uint64_t request = 0;
    ReplyParser reply;

    TERCET_FIELDS(request, reply)
  };
  struct Census {
    size_t connections = 0;
    size_t idle = 0;
    size_t unanswered = 0;
    size_t request_bytes = 0;
    size_t reply_bytes = 0;
    size_t event_bytes = 0;

    bool has_room_for_request() const { return request_bytes < kMaxBytes; }
    bool operator==(const Census&) const = default;
  };

  static bool is_connection(Socket socket) { return socket >= kFirstConnection; }

  Census census() const { return running_census(); }
  size_t size() const { return slots() + overtaken_.size(); }
  // For the largest, without dropping another.
  bool has_room_for_event() const {
    return events_.size() < kMaxEvents && running_census().event_bytes <= kMaxBytes / 2;
  }
  // For a state that came from outside.
  bool is_within_limits(size_t body_limit = kMaxBody) const;

  // `socket` is the listener with nothing to accept, or an idle connection. `host` is for a request
  // that names none.
  void give_request(Socket socket, uint64_t number, const Request& request, ByteView host);
  // A server may give up on an idle connection just as a request is put on it. Having seen nothing
  // of that request, it is to be given it again, before any other. This is the first such.
  std::optional<uint64_t> overtaken_request() const;
  void give_overtaken_request(Socket socket);

  // The request on that socket, if the guest has yet to read or peek at any of it.
  std::optional<uint64_t> unseen_request(Socket socket) const;
  void mark_as_seen(Socket socket);
  // Go's server keeps a read of one byte open while a handler works on after its reply, to notice a
  // client that leaves. If it then closes the connection, no handler has seen the next request.
  void forget_a_first_byte(Socket socket);
  // This table has been taken back to before the guest saw the request `culprit`, and `crashed` is
  // the table as it was at the crash. The culprit's client goes away. Requests that came later,
  // which the guest has not seen, are to be given again. False if there is no room for them.
  [[nodiscard]] bool recover_from(const SocketTable& crashed, uint64_t culprit,
                                  size_t body_limit = kMaxBody);

  // It leaves a place each for a timer's event and the word to save.
  bool has_room_for_result(size_t size, size_t most, size_t body_limit) const {
    return events_.empty() || (events_.size() + 2 < most &&
                               running_census().event_bytes + size <= max_bytes(body_limit));
  }
  // Beyond the limits the oldest are dropped. From format 5, results wait for room instead.
  void give_event(GuestEvent event, size_t most = kMaxEvents, size_t body_limit = kMaxBody);
  std::optional<GuestEvent> take_event();
  bool has_word_to_save() const;

  // Whether the next request could go there.
  bool is_idle(Socket socket) const;
  // Whether to accept or to read would end at once, if only with the end of the stream.
  bool is_readable(Socket socket) const;
  bool is_writable(Socket socket) const;

  // The listener must be readable.
  Socket accept();
  ByteView unread(Socket socket) const;
  void consume(Socket socket, size_t size);
  // No further request will come on it.
  void hang_up(Socket socket);
  // Of what has been written to the request on that socket.
  size_t reply_size(Socket socket) const;
  [[nodiscard]] std::optional<Exchange> write(Socket socket, ByteView bytes,
                                              size_t body_limit = kMaxBody);
  [[nodiscard]] std::optional<Exchange> end_writing(Socket socket);
  [[nodiscard]] std::optional<Exchange> close(Socket socket);

  TERCET_FIELDS(connections_, unaccepted_, overtaken_, events_, is_listening_)

 private:
  static constexpr Socket kFirstConnection = 2;

  struct Unread {
    Bytes text;
    uint64_t offset = 0;
    bool is_seen = false;

    TERCET_FIELDS(text, offset, is_seen)
  };
  struct Delivery {
    Unread unread;
    Exchange exchange;

    TERCET_FIELDS(unread, exchange)
  };
  struct Connection {
    std::optional<Unread> unread;
    std::optional<Exchange> exchange;
    bool has_answered = false;
    bool is_hung_up = false;
    bool is_writable = true;

    bool is_idle() const { return !unread && !exchange && !is_hung_up; }
    bool has_unseen_request() const { return exchange && unread && !unread->is_seen; }
    TERCET_FIELDS(unread, exchange, has_answered, is_hung_up, is_writable)
  };

  // Keeps the census right through whatever happens to one connection while it lives.
  class Recount {
   public:
    Recount(SocketTable& table, const Connection& connection)
        : census_(table.running_census()), connection_(connection) {
      count(census_, connection_, -1);
    }
    Recount(const Recount&) = delete;
    ~Recount() { count(census_, connection_, 1); }

   private:
    Census& census_;
    const Connection& connection_;
  };

  static void count(Census& census, const Connection& connection, int sign);
  // Call it before any change that it counts, since a table that was decoded has none yet.
  Census& running_census() const;
  size_t largest_request() const;
  size_t slots() const { return connections_.size(); }
  const Connection* find(Socket socket) const;
  Connection* find(Socket socket);
  void deliver(Socket socket, Delivery delivery);
  std::map<uint64_t, Delivery> unseen_requests() const;
  void take_back_if_overtaken(Connection& connection);

  std::vector<std::optional<Connection>> connections_;
  std::optional<Connection> unaccepted_;
  std::deque<Delivery> overtaken_;
  std::deque<GuestEvent> events_;
  bool is_listening_ = true;
  files::FreeSlots free_;
  mutable std::optional<Census> census_;
};

}  // namespace tercet::guest
