// Puts one question to several archivers at once.

#pragma once

#include "common/base/codec.h"
#include "common/runtime/loop.h"
#include "common/runtime/network.h"
#include "protocol/archive/messages.h"

namespace tercet::archive {

// Destroying it ends the question, also from inside the callback.
class ArchiverPoll {
 public:
  template <class Question>
  using Answers = std::vector<std::pair<ArchiverAddress, typename Question::Answer>>;

  // Calls `done` later, with the answers that have come when all have, or `patience` is over.
  template <class Question>
  static std::unique_ptr<ArchiverPoll> ask(
      Loop& loop, Network& network, const std::vector<ArchiverAddress>& archivers,
      const Question& question, Duration patience,
      std::type_identity_t<std::function<void(Answers<Question>)>> done) {
    const auto decode_all = [done = std::move(done)](const Encoded& encoded) {
      Answers<Question> answers;
      for (const auto& [archiver, bytes] : encoded) {
        if (auto answer = decode<typename Question::Answer>(bytes))
          answers.emplace_back(archiver, std::move(*answer));
      }
      done(std::move(answers));
    };
    return std::unique_ptr<ArchiverPoll>(
        new ArchiverPoll(loop, network, archivers, {.purpose = question}, patience, decode_all));
  }

 private:
  using Encoded = std::vector<std::pair<ArchiverAddress, SharedBytes>>;

  ArchiverPoll(Loop& loop, Network& network, const std::vector<ArchiverAddress>& archivers,
               ArchiverHello hello, Duration patience, std::function<void(const Encoded&)> done);
  void end_link(size_t place);
  void finish();

  std::vector<std::unique_ptr<Link>> links_;
  Encoded answers_;
  std::function<void(const Encoded&)> done_;
  const std::unique_ptr<Timer> patience_;
};

}  // namespace tercet::archive
