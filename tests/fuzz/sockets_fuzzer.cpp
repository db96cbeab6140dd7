// What a listening guest does to its sockets. Each request must end at most once, the limits must
// hold, a saved table must be the same table, and no reply may depend on the pieces that it came
// in.
#include <fuzzer/FuzzedDataProvider.h>

#include <set>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "guest/process/socket_table.h"

namespace tercet::guest {
namespace {

void check_pieces(ByteView bytes, size_t piece, bool answers_head) {
  ReplyParser whole(answers_head), split(answers_head);
  const size_t excess = whole.feed(bytes, kMaxBody).size();
  size_t split_excess = 0;
  for (size_t at = 0; at < bytes.size(); at += piece) {
    split_excess += split.feed(bytes.substr(at, piece), kMaxBody).size();
    split = decode<ReplyParser>(encode(split)).value();
  }
  whole.close();
  split.close();
  TERCET_CHECK(whole.stage() == split.stage());
  if (whole.stage() != ReplyParser::Stage::kComplete) return;
  TERCET_CHECK(excess == split_excess && encode(whole.response()) == encode(split.response()));
}

class Trial {
 public:
  // A table from a backup may be in any state, and its requests may be any.
  explicit Trial(FuzzedDataProvider& script) : script_(script) {
    const auto forged = decode<SocketTable>(script.ConsumeRandomLengthString());
    is_forged_ = forged && forged->is_within_limits();
    if (is_forged_) table_ = *forged;
  }

  void step() {
    const auto socket = script_.ConsumeIntegralInRange<SocketTable::Socket>(0, 6);
    switch (script_.ConsumeIntegralInRange(0, 7)) {
      case 0:
        return give_request(socket);
      case 1:
        if (table_.is_readable(SocketTable::kListener)) table_.accept();
        return;
      case 2:
        return table_.consume(
            socket, script_.ConsumeIntegralInRange<size_t>(0, table_.unread(socket).size()));
      case 3:
        return table_.hang_up(socket);
      case 4:
        return note(table_.end_writing(socket));
      case 5:
        return note(table_.close(socket));
      case 6:
        table_ = decode<SocketTable>(encode(table_)).value();
        return;
      default:
        return note(table_.write(socket, script_.ConsumeRandomLengthString()));
    }
  }

  void check() const {
    TERCET_CHECK(table_.census() == decode<SocketTable>(encode(table_)).value().census());
    TERCET_CHECK(is_forged_ ||
                 (table_.is_within_limits() &&
                  (table_.overtaken_request() || table_.census().unanswered == open_.size())));
  }

 private:
  void give_request(SocketTable::Socket socket) {
    if (!table_.is_idle(socket)) return;
    if (const auto overtaken = table_.overtaken_request()) {
      TERCET_CHECK(is_forged_ || open_.contains(*overtaken));
      return table_.give_overtaken_request(socket);
    }
    open_.insert(++requests_);
    table_.give_request(socket, requests_, {script_.ConsumeBool() ? "HEAD" : "GET", "/"}, "host");
  }

  void note(const std::optional<SocketTable::Exchange>& ended) {
    if (ended)
      TERCET_CHECK(is_forged_ || (open_.erase(ended->request) && ended->reply.has_ended()));
  }

  FuzzedDataProvider& script_;
  SocketTable table_;
  bool is_forged_ = false;
  uint64_t requests_ = 0;
  std::set<uint64_t> open_;
};

}  // namespace
}  // namespace tercet::guest

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tercet::guest::check_pieces({reinterpret_cast<const char*>(data), size}, 1 + size % 9 + size / 64,
                              size % 16 == 0);
  FuzzedDataProvider script(data, size);
  for (tercet::guest::Trial trial(script); script.remaining_bytes() > 0; trial.check())
    trial.step();
  return 0;
}
