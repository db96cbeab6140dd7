#include "guest/process/socket_table.h"

#include <algorithm>
#include <string>
#include <utility>

#include "guest/process/message_rules.h"

namespace tercet::guest {
namespace {

using Exchange = SocketTable::Exchange;

bool has_host(ByteView headers) {
  constexpr ByteView kName = "host:";
  while (!same_name(headers.substr(0, kName.size()), kName)) {
    const size_t end = headers.find('\n');
    if (end == ByteView::npos) return false;
    headers.remove_prefix(end + 1);
  }
  return true;
}

// The gateway has taken out the headers that framed it on the client's connection.
Bytes print(const Request& request, ByteView host) {
  constexpr size_t kMostAdded = 64;
  const auto& [method, target, headers, body] = request;
  Bytes text;
  text.reserve(method.size() + target.size() + host.size() + headers.size() + body.size() +
               kMostAdded);
  text.append(method).append(" ").append(target).append(" HTTP/1.1\r\n");
  if (!has_host(headers)) text.append("Host: ").append(host).append("\r\n");
  text.append(headers);
  if (!body.empty() || (method != "GET" && method != "HEAD")) {
    text.append("Content-Length: ").append(std::to_string(body.size())).append("\r\n");
  }
  text.append("\r\n").append(body);
  return text;
}

}  // namespace

const SocketTable::Connection* SocketTable::find(Socket socket) const {
  const uint64_t slot = socket - kFirstConnection;
  return slot < slots() && connections_[slot] ? &*connections_[slot] : nullptr;
}

SocketTable::Connection* SocketTable::find(Socket socket) {
  return const_cast<Connection*>(std::as_const(*this).find(socket));
}

SocketTable::Census SocketTable::census() const {
  Census census;
  const auto count = [&](const std::optional<Connection>& connection) {
    if (!connection) return;
    ++census.connections;
    census.idle += connection->is_idle();
    census.unanswered += connection->exchange.has_value();
    if (connection->unread) census.count_request(connection->unread->text.size());
    if (connection->exchange) census.reply_bytes += connection->exchange->reply.size();
  };
  std::ranges::for_each(connections_, count);
  count(unaccepted_);
  for (const Delivery& delivery : overtaken_) census.count_request(delivery.unread.text.size());
  return census;
}

size_t SocketTable::event_bytes() const {
  size_t bytes = 0;
  for (const GuestEvent& event : events_) bytes += event.input.size();
  return bytes;
}

bool SocketTable::is_within_limits(size_t body_limit) const {
  const Census now = census();
  // The guest has seen nothing of such a request, so it has written nothing to it.
  const auto has_reply = [](const Delivery& each) { return each.exchange.reply.size() > 0; };
  return size() <= 2 * kMaxConnections && std::ranges::none_of(overtaken_, has_reply) &&
         events_.size() <= kMaxEventsWithReserve &&
         now.request_bytes <=
             kMaxBytes + 2 * std::clamp(now.largest_request, kMaxBody, body_limit) &&
         now.reply_bytes <= max_bytes(body_limit) && event_bytes() <= max_bytes(body_limit);
}

void SocketTable::give_request(Socket socket, uint64_t number, const Request& request,
                               ByteView host) {
  deliver(socket, {{print(request, host)}, {number, ReplyParser(request.method == "HEAD")}});
}

void SocketTable::deliver(Socket socket, Delivery delivery) {
  Connection* connection = find(socket);
  if (!connection) connection = &unaccepted_.emplace(Connection{});
  connection->unread = std::move(delivery.unread);
  connection->exchange = std::move(delivery.exchange);
}

std::optional<uint64_t> SocketTable::overtaken_request() const {
  return overtaken_.empty() ? std::nullopt : std::optional(overtaken_.front().exchange.request);
}

void SocketTable::give_overtaken_request(Socket socket) {
  if (overtaken_.empty()) return;
  deliver(socket, std::move(overtaken_.front()));
  overtaken_.erase(overtaken_.begin());
}

std::optional<uint64_t> SocketTable::unseen_request(Socket socket) const {
  const Connection* connection = find(socket);
  if (!connection || !connection->has_unseen_request()) return std::nullopt;
  return connection->exchange->request;
}

void SocketTable::mark_as_seen(Socket socket) {
  if (unseen_request(socket)) find(socket)->unread->is_seen = true;
}

void SocketTable::forget_a_first_byte(Socket socket) {
  Connection* connection = find(socket);
  if (!connection || !connection->has_answered || !connection->exchange) return;
  std::optional<Unread>& unread = connection->unread;
  if (!unread || unread->offset != 1 || connection->exchange->reply.size() > 0) return;
  unread->offset = 0;
  unread->is_seen = false;
}

// By their numbers, which is the order in which they came.
std::map<uint64_t, SocketTable::Delivery> SocketTable::unseen_requests() const {
  std::map<uint64_t, Delivery> unseen;
  const auto add = [&](const std::optional<Connection>& connection) {
    if (!connection || !connection->has_unseen_request()) return;
    unseen.emplace(connection->exchange->request,
                   Delivery{*connection->unread, *connection->exchange});
  };
  std::ranges::for_each(connections_, add);
  add(unaccepted_);
  for (const Delivery& delivery : overtaken_) unseen.emplace(delivery.exchange.request, delivery);
  return unseen;
}

bool SocketTable::recover_from(const SocketTable& crashed, uint64_t culprit, size_t body_limit) {
  std::erase_if(overtaken_, [&](const Delivery& each) { return each.exchange.request == culprit; });
  for (std::optional<Connection>& connection : connections_) {
    if (connection && connection->exchange && connection->exchange->request == culprit) {
      connection = Connection{.is_hung_up = true, .is_writable = connection->is_writable};
    }
  }
  std::map<uint64_t, Delivery> later = crashed.unseen_requests();
  later.erase(culprit);
  if (later.empty()) return true;
  for (const auto& [number, delivery] : unseen_requests()) later.erase(number);
  const size_t earlier = overtaken_.size();
  for (auto& [number, delivery] : later) {
    delivery.exchange.reply = ReplyParser(delivery.unread.text.starts_with("HEAD "));
    overtaken_.push_back(std::move(delivery));
  }
  // Each crash brings back what the guest had read since, so it could hoard requests without end.
  if (is_within_limits(body_limit)) return true;
  overtaken_.resize(earlier);
  return false;
}

void SocketTable::give_event(GuestEvent event, size_t most, size_t body_limit) {
  // A slice would keep its whole batch alive.
  events_.push_back({event.id, SharedBytes(Bytes(event.input.view()))});
  while (events_.size() > most || event_bytes() > max_bytes(body_limit)) take_event();
}

std::optional<GuestEvent> SocketTable::take_event() {
  if (events_.empty()) return std::nullopt;
  GuestEvent event = std::move(events_.front());
  events_.erase(events_.begin());
  return event;
}

bool SocketTable::is_idle(Socket socket) const {
  if (socket == kListener) return is_listening_ && !unaccepted_;
  const Connection* connection = find(socket);
  return connection && connection->is_idle();
}

bool SocketTable::is_readable(Socket socket) const {
  if (socket == kListener) return unaccepted_.has_value();
  if (socket == kEvents) return !events_.empty();
  const Connection* connection = find(socket);
  return !connection || connection->unread || connection->is_hung_up;
}

bool SocketTable::is_writable(Socket socket) const {
  const Connection* connection = find(socket);
  return connection && connection->is_writable;
}

SocketTable::Socket SocketTable::accept() {
  const size_t slot =
      std::ranges::find(connections_, false, &std::optional<Connection>::has_value) -
      connections_.begin();
  if (slot == slots()) connections_.emplace_back();
  connections_[slot] = std::exchange(unaccepted_, std::nullopt);
  return kFirstConnection + slot;
}

ByteView SocketTable::unread(Socket socket) const {
  const Connection* connection = find(socket);
  if (!connection || !connection->unread) return {};
  const ByteView text = connection->unread->text;
  return text.substr(std::min<uint64_t>(connection->unread->offset, text.size()));
}

void SocketTable::consume(Socket socket, size_t size) {
  Connection* connection = find(socket);
  if (!connection || !connection->unread) return;
  connection->unread->offset += size;
  if (unread(socket).empty()) connection->unread.reset();
}

void SocketTable::hang_up(Socket socket) {
  if (Connection* connection = find(socket)) connection->is_hung_up = true;
}

void SocketTable::take_back_if_overtaken(Connection& connection) {
  if (!connection.has_answered || !connection.has_unseen_request() || !is_listening_) return;
  overtaken_.push_back(
      {*std::exchange(connection.unread, {}), *std::exchange(connection.exchange, {})});
}

size_t SocketTable::reply_size(Socket socket) const {
  const Connection* connection = find(socket);
  return connection && connection->exchange ? connection->exchange->reply.size() : 0;
}

std::optional<Exchange> SocketTable::write(Socket socket, ByteView bytes, size_t body_limit) {
  Connection* connection = find(socket);
  if (!connection || bytes.empty()) return std::nullopt;
  take_back_if_overtaken(*connection);
  if (!connection->exchange) {
    // What answers no request is thrown away, and could be taken for the next one's reply.
    connection->is_hung_up = true;
    return std::nullopt;
  }
  ReplyParser& reply = connection->exchange->reply;
  const bool has_excess = !reply.feed(bytes, body_limit).empty();
  const Census now = census();
  if (!reply.has_ended() && now.reply_bytes > max_bytes(body_limit)) reply.give_up_as_too_large();
  if (!reply.has_ended()) return std::nullopt;

  connection->has_answered = true;
  connection->is_writable = reply.stage() == ReplyParser::Stage::kComplete;
  if (!connection->is_writable || has_excess || !reply.keeps_alive() || now.idle >= kMaxIdle) {
    connection->is_hung_up = true;
  }
  return std::exchange(connection->exchange, std::nullopt);
}

std::optional<Exchange> SocketTable::end_writing(Socket socket) {
  Connection* connection = find(socket);
  if (!connection) return std::nullopt;
  take_back_if_overtaken(*connection);
  connection->is_hung_up = true;
  connection->is_writable = false;
  if (connection->exchange) connection->exchange->reply.close();
  return std::exchange(connection->exchange, std::nullopt);
}

std::optional<Exchange> SocketTable::close(Socket socket) {
  if (socket == kListener) {
    is_listening_ = false;
    if (!unaccepted_) return std::nullopt;
    socket = accept();
  }
  std::optional<Exchange> ended = end_writing(socket);
  if (find(socket)) connections_[socket - kFirstConnection].reset();
  while (!connections_.empty() && !connections_.back()) connections_.pop_back();
  return ended;
}

}  // namespace tercet::guest
