// A real Sequencer, with just enough of a gateway around it to give it inputs and take its votes.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "protocol/sequencer/sequencer.h"
#include "transcripts/runner/printer.h"

namespace tercet::transcript {

class ScriptedGateway final : protocol::Sequencer::Effects, trace::Sink {
 public:
  using Mail = std::deque<std::pair<protocol::Session, protocol::ToFollower>>;

  ScriptedGateway(const GuestSpec& spec, const Assignment& assignment, Duration checkpoint_age,
                  Printer& printer);

  protocol::Sequencer& sequencer() { return sequencer_; }
  // False if another input is still waiting: a batch here holds one.
  bool submit(const std::string& number, RealTime now);
  // Does whatever is due.
  void poll(RealTime now);
  Mail take_mail(const HostId& host) { return std::exchange(mail_[host], {}); }

 private:
  struct WaitingInput {
    std::string number;
    RealTime since;
  };

  void send(const Member& to, protocol::Session session,
            const protocol::ToFollower& message) override;
  InputId first_awaited() const override { return 0; }
  bool awaits(OutputKind, uint64_t id) const override { return awaited_.contains(id); }
  void on_voted(Output output) override;
  void on_adopted(ByteView) override {}
  protocol::CalendarVote calendar_vote(const Assignment&) const override { return {}; }
  Digest draw_entropy() override { return {}; }
  void record(GuestId, const trace::Event& event) override;

  void seal(RealTime now);
  void print_states(RealTime now);
  // Prints it unless that was the last thing said of this subject.
  void print_change(const std::string& topic, const std::string& subject, const std::string& text);
  void print(const std::string& topic, const std::string& text) {
    printer_.print(topic, "gateway", text);
  }

  const Duration tick_;
  Printer& printer_;
  std::map<HostId, Mail> mail_;
  std::optional<WaitingInput> waiting_;
  std::set<InputId> awaited_;
  Index last_sealed_ = 0;
  std::map<std::string, std::string> said_;
  protocol::Sequencer sequencer_;
};

}  // namespace tercet::transcript
