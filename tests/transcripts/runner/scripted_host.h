// A real Follower, with a disk and a replica that move only when they are told to.
#pragma once

#include <deque>
#include <map>

#include "protocol/follower/follower.h"
#include "transcripts/runner/adder.h"
#include "transcripts/runner/printer.h"

namespace tercet::transcript {

class ScriptedHost final : protocol::Follower::Effects, trace::Sink {
 public:
  using Peers = std::map<HostId, ScriptedHost>;
  using Mail = std::deque<std::pair<protocol::Session, protocol::ToSequencer>>;

  ScriptedHost(HostId id, const Peers& peers, Printer& printer)
      : id_(std::move(id)), peers_(peers), printer_(printer) {}

  void start(const GuestSpec& spec, const Assignment& assignment);
  void crash();
  void wipe();
  bool is_up() const { return follower_.has_value(); }

  // What it learns from etcd.
  void reassign(const Assignment& assignment);
  void receive(protocol::Session session, protocol::ToFollower message, RealTime now);
  void lose_link();

  // Each is false if there was nothing to do.
  bool sync();
  bool run();
  bool report(RealTime now);
  Mail take_mail() { return std::exchange(mail_, {}); }

  void corrupt() { replica_.value().total ^= 64; }
  std::string describe_log() const;

 private:
  struct Snapshot {
    Checkpoint checkpoint;
    Adder state;
  };

  protocol::Ticket write(const protocol::LogRecord& record) override;
  void send(protocol::Session session, const protocol::ToSequencer& message) override;
  void discard_replica() override { replica_.reset(); }
  void restore_replica() override { restoring_ = true; }
  void install_snapshot(const protocol::Rebuild& order) override;
  void store(const Checkpoint& checkpoint) override;
  void repeat_open_outputs() override {}
  protocol::Ticket write_notice(const SwapNotice&) override;
  void record(GuestId, const trace::Event& event) override;

  void apply(const protocol::ApplyPlan& plan);
  void print(const std::string& topic, const std::string& text) {
    printer_.print(topic, id_.value, text);
  }

  const HostId id_;
  const Peers& peers_;
  Printer& printer_;

  // On the disk.
  std::vector<protocol::LogRecord> records_;
  Snapshot snapshot_;

  // Lost in a crash.
  std::optional<protocol::Follower> follower_;
  std::vector<protocol::LogRecord> unsynced_;
  std::optional<Snapshot> to_store_;
  std::optional<Snapshot> to_install_;
  std::optional<Adder> replica_;
  bool restoring_ = false;
  bool has_unsynced_notice_ = false;
  std::map<Index, Adder> taken_;  // The replica's state at each checkpoint.
  Mail mail_;

  protocol::Ticket ticket_ = 1;  // Of the next sync.
};

}  // namespace tercet::transcript
