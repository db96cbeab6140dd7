// Clients of guests other than the tally. Each repeats its request, under one key, until it has a
// reply.
#pragma once

#include "sim/scenes.h"

namespace tercet::sim {

class Questioner {
 public:
  struct Question {
    std::string guest;
    std::string target;
    std::string body;
    uint16_t status = 0;
    Bytes reply;
  };

  explicit Questioner(Simulation& run) : run_(run) {}

  GuestId id_of(const std::string& name) const {
    for (const auto& [guest, record] : run_.census.guests()) {
      if (record.spec.name == name) return guest;
    }
    return {};
  }

  const Question& ask(Duration delay, Question question) {
    questions_.push_back(std::move(question));
    run_.world.scheduler.after(delay, [this, number = questions_.size() - 1] { attempt(number); });
    return questions_.back();
  }

  void await_answers() {
    run_.await("every answer", 60s,
               [&] { return std::ranges::count(questions_, 0, &Question::status) == 0; });
  }

 protected:
  Simulation& run_;

 private:
  void attempt(size_t number) {
    Question& question = questions_[number];
    if (question.status != 0) return;
    run_.world.scheduler.after(700ms, [this, number] { attempt(number); });
    const auto hear = [&question](const gateway::Answer& answer) {
      if (answer.verdict != gateway::Verdict::kReplied) return;
      question.status = answer.reply.response.status;
      question.reply = answer.reply.response.body;
    };
    const GuestId guest = id_of(question.guest);
    for (const Machine* machine : run_.fleet.with_role(Role::kGateway)) {
      GatewayNode* node = machine->gateway();
      if (!node || !node->agent().find(guest).local) continue;
      node->process.loop.defer([=, &question] {
        node->gateway().submit(
            guest, {std::to_string(number), {"POST", question.target, "", question.body}},
            gateway::Await::kReply, hear);
      });
    }
  }

  std::deque<Question> questions_;
};

// Only faults that ask nothing of the guest's program.
inline void strike_any_guest(Simulation& run, Nemesis& nemesis) {
  const Duration lasts = run.random.spread(10ms, 3s);
  const bool is_gateway = run.random.percent(60);
  Machine& machine = is_gateway ? nemesis.some_gateway() : nemesis.some_seat();
  const uint64_t how = run.random.below(15);
  run.narration.say("FAULT: {} is struck, in manner {}", machine.name, how);
  if (how < 3) return nemesis.kill(machine, lasts);
  if (how < 5) return nemesis.cut_power(machine, lasts);
  if (how < 8) return nemesis.pause(machine, lasts);
  if (how < 10) return nemesis.isolate(machine, lasts);
  if (how < 12) return nemesis.move_guest(machine, lasts);
  if (how < 14) return is_gateway ? nemesis.retire(machine, lasts) : nemesis.drain(machine, lasts);
  nemesis.black_out(machine, lasts);
}

}  // namespace tercet::sim
