// A sequencer's log and its picture of hosts a, b, c and d, with the messages to them kept to be
// read.
#pragma once

#include <gmock/gmock.h>

#include <map>
#include <string>
#include <vector>

#include "protocol/replication/progress_tracker.h"
#include "support/times.h"

namespace tercet::protocol {

inline Member member(const std::string& host) { return {{host}, host + ":7000", host}; }

// Of a seat that has not restarted, and whose log is one epoch's from the first entry to `last`.
inline LogStatus intact_log(Index last, Epoch epoch = {1}) {
  LogStatus status{.stored = Checkpoint{}, .last = last, .intact = true, .whole = true};
  if (last > 0) status.runs = {{1, epoch}};
  return status;
}

class RecordingTransport : public Transport {
 public:
  virtual ~RecordingTransport() = default;

  void send(const Member& to, Session session, const ToFollower& message) override {
    sent_[to.host.value].push_back(message);
    sessions_[to.host.value] = session;
  }
  InputId first_awaited() const override { return 0; }

  // The messages of one kind that a host was sent since the last call. Other kinds are dropped.
  template <class Message>
  std::vector<Message> take(const std::string& host) {
    std::vector<Message> chosen;
    for (const ToFollower& message : std::exchange(sent_[host], {})) {
      if (const auto* wanted = std::get_if<Message>(&message)) chosen.push_back(*wanted);
    }
    return chosen;
  }
  Session last_session(const std::string& host) const { return sessions_.at(host); }

 private:
  std::map<std::string, std::vector<ToFollower>> sent_;
  std::map<std::string, Session> sessions_;
};

class WithLog : public testing::Test {
 protected:
  static constexpr Epoch kEpoch{2};

  // Appends entries of the epoch before, as if adopted or sealed now, that share one payload.
  void seal(size_t count, size_t bytes = 0) {
    const SharedBytes inputs(Bytes(bytes, 'x'));
    for (; count > 0; --count) {
      log.append({.index = log.last() + 1, .epoch = {1}, .inputs = inputs}, {now});
    }
  }

  RealTime now{100s};
  const LogAuthenticator authenticator{"the log key", GuestId{1}};
  SequencerLog log;
  RecordingTransport transport;
};

class WithThreeSeats : public WithLog {
 protected:
  WithThreeSeats() { tracker.apply(assignment); }

  Slot slot(const std::string& host) const { return tracker.find({host}).value(); }
  Replicator& follower(const std::string& host) { return tracker[slot(host)]; }

  void fence(const std::string& host, LogStatus status) {
    follower(host).fence(now);
    follower(host).on_status(std::move(status), now);
  }
  void admit(std::initializer_list<std::string> hosts) {
    for (const std::string& host : hosts) {
      fence(host, intact_log(0));
      ASSERT_TRUE(follower(host).start_following(0ns, now));
      follower(host).admit({}, now);
    }
  }
  void report(const std::string& host, const Progress& progress) {
    ASSERT_TRUE(follower(host).hears(transport.last_session(host), now));
    follower(host).on_progress(progress, {}, now);
    tracker.measure_pace(now);
  }

  Assignment assignment{.version = 1,
                        .epoch = kEpoch,
                        .seats = {member("a"), member("b"), member("c")},
                        .fresh = false};
  ProgressTracker tracker{kEpoch, log, authenticator, transport};
};

}  // namespace tercet::protocol
