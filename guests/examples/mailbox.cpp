// Replies later, and waits with a timeout. POST /BOX leaves a message. GET /BOX takes one, and
// waits up to a second for it.
#include <algorithm>
#include <deque>
#include <map>
#include <string>

#include "tercet.h"

namespace {

constexpr int64_t kPatience = 1'000'000'000;

struct Reader {
  uint64_t request;
  std::string box;
  int64_t deadline;
};

class Mailboxes {
 public:
  void get(uint64_t request, const std::string& box) {
    const auto message = messages_.lower_bound(box);
    if (message == messages_.end() || message->first != box) {
      readers_.push_back({request, box, tercet_now() + kPatience});
      return;
    }
    reply(request, 200, message->second);
    messages_.erase(message);
  }

  void post(uint64_t request, const std::string& box, const std::string& message) {
    reply(request, 204, "");
    const auto reader = std::find_if(readers_.begin(), readers_.end(),
                                     [&](const Reader& reader) { return reader.box == box; });
    if (reader == readers_.end()) {
      messages_.emplace(box, message);
      return;
    }
    reply(reader->request, 200, message);
    readers_.erase(reader);
  }

  // Turns away the readers who have waited long enough, and says how long the next one has left.
  int64_t expire() {
    for (; !readers_.empty(); readers_.pop_front()) {
      const int64_t left = readers_.front().deadline - tercet_now();
      if (left > 0) return left;
      reply(readers_.front().request, 204, "");
    }
    return TERCET_FOREVER;
  }

 private:
  static void reply(uint64_t request, int status, const std::string& body) {
    tercet_reply(request, status, TERCET_TEXT(""), {body.data(), body.size()});
  }

  std::multimap<std::string, std::string> messages_;
  std::deque<Reader> readers_;
};

}  // namespace

int main() {
  Mailboxes mailboxes;
  tercet_ready();
  for (tercet_event event;;) {
    if (!tercet_next(&event, mailboxes.expire())) continue;
    if (tercet_equals(event.method, "POST")) {
      mailboxes.post(event.id, event.target.data, {event.body.data, event.body.size});
    } else {
      mailboxes.get(event.id, event.target.data);
    }
  }
}
