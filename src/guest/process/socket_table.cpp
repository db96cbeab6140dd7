#include "guest/process/socket_table.h"

#include <algorithm>
#include <string>
#include <utility>

#include "common/base/check.h"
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

void SocketTable::count(Census& census, const Connection& connection, int sign) {
  const auto add = [sign](size_t& total, size_t part) { sign > 0 ? total += part : total -= part; };
  add(census.connections, 1);
  add(census.idle, connection.is_idle());
  add(census.unanswered, connection.exchange.has_value());
  if (connection.unread) add(census.request_bytes, connection.unread->text.size());
  if (connection.exchange) add(census.reply_bytes, connection.exchange->reply.size());
}

SocketTable::Census& SocketTable::running_census() const {
  if (census_) [[likely]]
    return *census_;
  Census& census = census_.emplace(Census{});
  for (const std::optional<Connection>& connection : connections_) {
    if (connection) count(census, *connection, 1);
  }
  if (unaccepted_) count(census, *unaccepted_, 1);
  for (const Delivery& delivery : overtaken_) census.request_bytes += delivery.unread.text.size();
  for (const GuestEvent& event : events_) census.event_bytes += event.input.size();
  return census;
}

size_t SocketTable::largest_request() const {
  const auto size_of = [](const std::optional<Connection>& connection) {
    return connection && connection->unread ? connection->unread->text.size() : 0;
  };
  size_t largest = size_of(unaccepted_);
  for (const auto& connection : connections_) largest = std::max(largest, size_of(connection));
  for (const Delivery& each : overtaken_) largest = std::max(largest, each.unread.text.size());
  return largest;
}

bool SocketTable::is_within_limits(size_t body_limit) const {
  const Census now = census();
  // The guest has seen nothing of such a request, so it has written nothing to it.
  const auto has_reply = [](const Delivery& each) { return each.exchange.reply.size() > 0; };
  return size() <= 2 * kHighestServerLimits.connections &&
         std::ranges::none_of(overtaken_, has_reply) &&
         events_.size() <= kHighestServerLimits.calls() &&
         now.request_bytes <= kMaxBytes + 2 * std::clamp(largest_request(), kMaxBody, body_limit) &&
         now.reply_bytes <= max_bytes(body_limit) && now.event_bytes <= max_bytes(body_limit);
}

void SocketTable::give_request(Socket socket, uint64_t number, const Request& request,
                               ByteView host) {
  deliver(socket, {{print(request, host)}, {number, ReplyParser(request.method == "HEAD")}});
}

void SocketTable::deliver(Socket socket, Delivery delivery) {
  Connection* connection = find(socket);
  if (!connection) {
    if (!unaccepted_) count(running_census(), Connection{}, 1);
    connection = unaccepted_ ? &*unaccepted_ : &unaccepted_.emplace(Connection{});
  }
  const Recount recount(*this, *connection);
  connection->unread = std::move(delivery.unread);
  connection->exchange = std::move(delivery.exchange);
}

std::optional<uint64_t> SocketTable::overtaken_request() const {
  return overtaken_.empty() ? std::nullopt : std::optional(overtaken_.front().exchange.request);
}

void SocketTable::give_overtaken_request(Socket socket) {
  if (overtaken_.empty()) return;
  running_census().request_bytes -= overtaken_.front().unread.text.size();
  deliver(socket, std::move(overtaken_.front()));
  overtaken_.pop_front();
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
  census_.reset();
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
  census_.reset();
  return false;
}

void SocketTable::give_event(GuestEvent event, size_t most, size_t body_limit) {
  // A limit that has been lowered drops no result that waits already.
  most = std::max(most, events_.size());
  Census& census = running_census();
  census.event_bytes += event.input.size();
  // A slice would keep its whole batch alive.
  events_.push_back({event.id, SharedBytes(Bytes(event.input.view()))});
  while (events_.size() > most || census.event_bytes > max_bytes(body_limit)) take_event();
}

bool SocketTable::has_word_to_save() const {
  return std::ranges::any_of(
      events_, [](const GuestEvent& event) { return event.id == 0 && event.input.empty(); });
}

std::optional<GuestEvent> SocketTable::take_event() {
  if (events_.empty()) return std::nullopt;
  running_census().event_bytes -= events_.front().input.size();
  GuestEvent event = std::move(events_.front());
  events_.pop_front();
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
  const size_t slot = free_.lowest(connections_);
  TERCET_CHECK(slot <= slots());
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
  const Recount recount(*this, *connection);
  connection->unread->offset += size;
  if (unread(socket).empty()) connection->unread.reset();
}

void SocketTable::hang_up(Socket socket) {
  Connection* connection = find(socket);
  if (!connection) return;
  const Recount recount(*this, *connection);
  connection->is_hung_up = true;
}

void SocketTable::take_back_if_overtaken(Connection& connection) {
  if (!connection.has_answered || !connection.has_unseen_request() || !is_listening_) return;
  running_census().request_bytes += connection.unread->text.size();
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
  const Recount recount(*this, *connection);
  take_back_if_overtaken(*connection);
  if (!connection->exchange) {
    // What answers no request is thrown away, and could be taken for the next one's reply.
    connection->is_hung_up = true;
    return std::nullopt;
  }
  ReplyParser& reply = connection->exchange->reply;
  const bool has_excess = !reply.feed(bytes, body_limit).empty();
  const Census others = census();
  if (!reply.has_ended() && others.reply_bytes + reply.size() > max_bytes(body_limit))
    reply.give_up_as_too_large();
  if (!reply.has_ended()) return std::nullopt;

  connection->has_answered = true;
  connection->is_writable = reply.stage() == ReplyParser::Stage::kComplete;
  if (!connection->is_writable || has_excess || !reply.keeps_alive() || others.idle >= kMaxIdle) {
    connection->is_hung_up = true;
  }
  return std::exchange(connection->exchange, std::nullopt);
}

std::optional<Exchange> SocketTable::end_writing(Socket socket) {
  Connection* connection = find(socket);
  if (!connection) return std::nullopt;
  const Recount recount(*this, *connection);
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
  if (const Connection* connection = find(socket)) {
    count(running_census(), *connection, -1);
    connections_[socket - kFirstConnection].reset();
    free_.on_freed(socket - kFirstConnection);
  }
  while (!connections_.empty() && !connections_.back()) connections_.pop_back();
  return ended;
}

}  // namespace tercet::guest
